package gateways

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// BenchmarkLoginBurst measures new hosts that log in and read a secret, and what each then costs the servers.
// Run the benchmarks of a fleet with -benchtime 1x.
func BenchmarkLoginBurst(b *testing.B) {
	comparePacedWithBurst(b, func(f *fleet, concurrency int) {
		initialUsage := f.sampleUsage()
		f.measureStep(fleetStep{Action: actionLogIn, Concurrency: concurrency, Key: fleetKey, ExpectedValue: fleetKey})
		time.Sleep(5 * time.Second) // The hosts acknowledge their last replies.
		for unit, value := range f.sampleUsage() {
			f.b.ReportMetric((value-initialUsage[unit])/float64(*fleetHostCount), unit)
		}
	})
}

// BenchmarkConnectionBurst is BenchmarkLoginBurst for hosts that have a certificate.
func BenchmarkConnectionBurst(b *testing.B) {
	comparePacedWithBurst(b, func(f *fleet, concurrency int) {
		f.measureStep(fleetStep{Action: actionConnect, Concurrency: concurrency, Key: fleetKey, ExpectedValue: fleetKey})
		f.b.ReportMetric(f.sampleUsage()["handshakes/host"]/float64(*fleetHostCount), "handshakes/host")
	})
}

// BenchmarkDataKeyBurst measures connected hosts that read a secret whose data key they lack.
func BenchmarkDataKeyBurst(b *testing.B) {
	const key = "org1/second/fleet"
	comparePacedWithBurst(b, func(f *fleet, concurrency int) {
		f.prepareHosts(actionLogIn, 0)
		f.RequireCommand(0, "namespace", "create", "org1/second")
		f.RequireCommand(0, "namespace", "grant", "org1/second", "org1")
		f.RequireCommand(0, "kv", "put", key, key)
		time.Sleep(3 * time.Second) // Spare connections to the issuer end.
		f.measureStep(fleetStep{Action: actionRead, Concurrency: concurrency, Key: key, ExpectedValue: key})
	})
}

func comparePacedWithBurst(b *testing.B, measure func(f *fleet, concurrency int)) {
	b.Run("paced", func(b *testing.B) { measure(startFleet(b), pacedConcurrency) })
	b.Run("at_once", func(b *testing.B) { measure(startFleet(b), hostsPerProcess) })
}

func (f *fleet) measureStep(step fleetStep) {
	initialSeconds := f.sampleCPUSeconds()
	f.b.ResetTimer()
	f.startStep(step)
	successCount := len(f.waitForStep())
	f.b.StopTimer()
	f.b.ReportMetric(float64(successCount)/f.b.Elapsed().Seconds(), "hosts/s")
	f.b.ReportMetric(float64(*fleetHostCount-successCount), "failures")
	f.reportCPUTime(initialSeconds, 1e6/float64(*fleetHostCount), "µs/host")
}

func (f *fleet) sampleUsage() map[string]float64 {
	gateway, err := config.LoadGateway(f.Companies[0].Gateways[0].ConfigPath)
	require.NoError(f.b, err)
	observed := f.getObservedCompany()
	return map[string]float64{
		"replica-B/host":   readLiveHeapBytes(f.b, "replica", observed.MetricsAddress),
		"gateway-B/host":   readLiveHeapBytes(f.b, "gateway", gateway.PprofAddress),
		"handshakes/host":  float64(f.GetStatus().Members[observed.Index].HandshakeCount),
		"replica-fds/host": float64(monitor.SampleResources(observed.Replica.GetPID(), "").FileDescriptorCount),
	}
}
