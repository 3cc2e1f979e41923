package gateways

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

const (
	fleetCommand = "fleet"
	burstKey     = "org1/default/burst"
	// hostsPerProcess keeps a process within a limit of 20,000 open files.
	hostsPerProcess = 2500
	hostTimeout     = 2 * time.Minute
)

var (
	burstHostCount   = flag.Int("hosts", 10_000, "number of hosts in BenchmarkLoginBurst")
	hostCPUs         = flag.String("host-cpus", "", "`list` of CPUs, as for taskset, on which the hosts of BenchmarkLoginBurst run")
	profileDirectory = flag.String("heap-profiles", "", "`directory` for the servers' heap profiles after BenchmarkLoginBurst")
)

// fleetRequest starts one host for each token, Concurrency at a time.
type fleetRequest struct {
	ClientConfigPath string
	Tokens           []string
	Concurrency      int
}

// runFleet answers a fleetRequest with the counts of its errors, and keeps the hosts connected until standard input ends.
func runFleet() error {
	var request fleetRequest
	if err := json.NewDecoder(os.Stdin).Decode(&request); err != nil {
		return err
	}
	settings, err := config.LoadClient(request.ClientConfigPath)
	if err != nil {
		return err
	}
	trust, err := client.LoadTrust(settings.TrustFile)
	if err != nil {
		return err
	}
	var hosts errgroup.Group
	hosts.SetLimit(request.Concurrency)
	var mutex sync.Mutex
	errorCounts := map[string]int{}
	for _, token := range request.Tokens {
		hosts.Go(func() error {
			if err := startHost(settings, trust, token); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				errorCounts[fmt.Sprintf("%.100s", err)]++
			}
			return nil
		})
	}
	err = errors.Join(hosts.Wait(), json.NewEncoder(os.Stdout).Encode(errorCounts))
	_, inputErr := io.Copy(io.Discard, os.Stdin)
	return errors.Join(err, inputErr)
}

// startHost logs in on a new client, and reads a secret whose data key it lacks.
func startHost(settings *config.Client, trust *client.Trust, token string) error {
	ctx, cancel := context.WithTimeout(context.Background(), hostTimeout)
	defer cancel()
	host, err := client.New(trust, client.Options{GatewayAddresses: settings.GatewayAddress})
	if err != nil {
		return err
	}
	session, err := host.LogIn(ctx, client.LoginConfig{
		IssuerAddress: settings.IssuerAddress.String(), GetJWT: func() (string, error) { return token, nil },
	})
	if err != nil {
		return err
	}
	secret, err := session.Get(ctx, burstKey)
	if err == nil && string(secret.Value) != burstKey {
		err = fmt.Errorf("value is %q, expected %q", secret.Value, burstKey)
	}
	return err
}

// readLiveHeapBytes collects the garbage of the server at pprofAddress, and saves its profile under name.
func readLiveHeapBytes(b *testing.B, name, pprofAddress string) float64 {
	fetchProfile := func(query string) []byte {
		response, err := http.Get("http://" + pprofAddress + "/debug/pprof/heap?" + query)
		require.NoError(b, err)
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		return profile
	}
	if profile := fetchProfile("gc=1"); *profileDirectory != "" {
		require.NoError(b, os.WriteFile(filepath.Join(*profileDirectory, name+".heap"), profile, config.PublicFileMode))
	}
	match := regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(fetchProfile("gc=1&debug=1"))
	require.NotNil(b, match)
	byteCount, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return byteCount
}

// BenchmarkLoginBurst measures new hosts that log in and read a secret, and what each then costs the servers.
// Run it with -benchtime 1x.
func BenchmarkLoginBurst(b *testing.B) {
	b.Run("paced", func(b *testing.B) { measureLogins(b, 32) })
	b.Run("at_once", func(b *testing.B) { measureLogins(b, hostsPerProcess) })
}

func measureLogins(b *testing.B, concurrency int) {
	provider := jwtlogintest.NewProvider(b)
	cluster := endtoend.StartCluster(b, endtoend.Options{GatewayCount: 2, JWTLogins: []config.JWTLogin{provider.BuildRule("{sub}")}})
	company := cluster.Companies[0]
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1")
	cluster.RequireCommand(0, "kv", "put", burstKey, burstKey)
	gateway, err := config.LoadGateway(company.Gateways[0].ConfigPath)
	require.NoError(b, err)
	requests := make([]fleetRequest, (*burstHostCount+hostsPerProcess-1)/hostsPerProcess)
	var signers sync.WaitGroup
	for index := range requests {
		signers.Go(func() {
			requests[index] = fleetRequest{ClientConfigPath: company.ClientConfigPath, Concurrency: concurrency}
			for host := index; host < *burstHostCount; host += len(requests) {
				requests[index].Tokens = append(requests[index].Tokens, provider.SignToken(map[string]any{"sub": fmt.Sprint("job", host)}))
			}
		})
	}
	signers.Wait()
	observed := cluster.Companies[3]
	sampleUsage := func() map[string]float64 {
		return map[string]float64{
			"replica-B/host":   readLiveHeapBytes(b, "replica", observed.MetricsAddress),
			"gateway-B/host":   readLiveHeapBytes(b, "gateway", gateway.PprofAddress),
			"handshakes/host":  float64(cluster.GetStatus().Members[observed.Index].HandshakeCount),
			"replica-fds/host": float64(monitor.SampleResources(observed.Replica.GetPID(), "").FileDescriptorCount),
		}
	}
	initialUsage := sampleUsage()

	b.ResetTimer()
	var outputs []*json.Decoder
	for _, request := range requests {
		outputs = append(outputs, startFleet(b, request))
	}
	failureCount := 0
	for _, output := range outputs {
		var errorCounts map[string]int
		require.NoError(b, output.Decode(&errorCounts))
		for message, count := range errorCounts {
			failureCount += count
			b.Logf("%d times: %s", count, message)
		}
	}
	b.StopTimer()
	b.ReportMetric(float64(*burstHostCount-failureCount)/b.Elapsed().Seconds(), "hosts/s")
	b.ReportMetric(float64(failureCount), "failures")
	time.Sleep(5 * time.Second) // The hosts acknowledge their last replies.
	for unit, value := range sampleUsage() {
		b.ReportMetric((value-initialUsage[unit])/float64(*burstHostCount), unit)
	}
}

func startFleet(b *testing.B, request fleetRequest) *json.Decoder {
	executable, err := os.Executable()
	require.NoError(b, err)
	process := exec.Command(executable, fleetCommand)
	if *hostCPUs != "" {
		process = exec.Command("taskset", "-c", *hostCPUs, executable, fleetCommand)
	}
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, process.Start()))
	b.Cleanup(func() { require.NoError(b, errors.Join(input.Close(), process.Wait())) })
	require.NoError(b, json.NewEncoder(input).Encode(request))
	return json.NewDecoder(output)
}
