package report

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestStreamMatchesAddMeasurements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var requests []generator.Request
	for intendedMs := range 8000 {
		request := buildRead(intendedMs, intendedMs+1+random.IntN(50), intendedMs%400 != 0)
		if intendedMs >= 3800 && intendedMs < 4300 { // This stall spans two segments.
			request.EndTime = 4400 * time.Millisecond
		}
		request.IsWrite = intendedMs%3 == 0
		requests = append(requests, request)
	}
	phases := []workload.Phase{{Duration: workload.Duration{Duration: 2 * time.Second}}, {Duration: workload.Duration{Duration: 6 * time.Second}}}
	usage := monitor.Measurement{Seconds: make([]monitor.Interval, 8)}
	expected, actual := New(&workload.Workload{}), New(&workload.Workload{})
	expected.AddMeasurements(phases, requests, usage)
	stream := NewStream(actual, phases)
	for segment := range slices.Chunk(requests, 2000) {
		stream.AddSegment(segment, segment[0].IntendedTime+2*time.Second)
	}
	stream.Finish(usage)

	require.Equal(t, expected.Timeline, actual.Timeline)
	for _, pair := range [][2]Latency{{expected.Read, actual.Read}, {expected.Write, actual.Write}, {expected.Phases[1].Read, actual.Phases[1].Read}} {
		require.InEpsilon(t, *pair[0].P50Ms, *pair[1].P50Ms, 0.002)
		require.InEpsilon(t, *pair[0].P99Ms, *pair[1].P99Ms, 0.002)
		pair[1].P50Ms, pair[1].P99Ms = pair[0].P50Ms, pair[0].P99Ms
		require.Equal(t, pair[0], pair[1])
	}
}

func TestFlatnessIgnoresEarlyGrowthAndSpikes(t *testing.T) {
	built := &Report{}
	for second := range 60 {
		resources := monitor.Resources{MemoryBytes: int64(min(second, 40)) << 20, DiskBytes: int64(second) << 20, FileDescriptorCount: 100}
		latency := Latency{P50Ms: new(1.0), P99Ms: new(2.0)}
		if second == 55 {
			resources.FileDescriptorCount, latency.P99Ms = 1000, nil
		}
		sample := ResourceSample{Second: float64(120 * second), Replicas: []monitor.Resources{{}, resources}}
		built.Resources = append(built.Resources, sample)
		built.Timeline = append(built.Timeline, Second{Classes: Classes{Read: latency, Write: latency}})
	}
	built.AddFlatness()
	require.False(t, built.Flatness.IsFlat)
	require.Equal(t, []Trend{{Measure: "replica_disk_mib", Earlier: new(45.0), Later: new(55.0)}},
		slices.DeleteFunc(built.Flatness.Trends, func(trend Trend) bool { return trend.IsFlat }))
}

// listGrowingMeasures samples one replica once a minute. It marks each unchecked measure with a question mark.
func listGrowingMeasures(minuteCount int, getResources func(minute int) monitor.Resources) (measures []string) {
	built, latency := &Report{}, Latency{P50Ms: new(1.0), P99Ms: new(2.0)}
	for minute := range minuteCount + 1 {
		sample := ResourceSample{Second: float64(60 * minute), Replicas: []monitor.Resources{getResources(minute)}}
		built.Resources = append(built.Resources, sample)
		built.Timeline = append(built.Timeline, Second{Classes: Classes{Read: latency, Write: latency}})
	}
	built.AddFlatness()
	for _, trend := range built.Flatness.Trends {
		if slices.Contains(built.Flatness.UncheckedMeasures, trend.Measure) {
			measures = append(measures, trend.Measure+"?")
		} else if !trend.IsFlat {
			measures = append(measures, trend.Measure)
		}
	}
	return measures
}

func TestFlatnessTellsLeakFromGrowthTowardBudget(t *testing.T) {
	// The rates are per minute. The state loses its dead bytes every 20 minutes.
	type rates struct{ stateMiB, socketCount, auditMiB, auditFileCount int }
	for name, test := range map[string]struct {
		minuteCount      int
		growth           rates
		expectedMeasures []string
	}{
		"audit logs below their budgets": {60, rates{auditMiB: 6, auditFileCount: 1},
			[]string{"audit_disk_mib?", "audit_file_descriptors?"}},
		"the same in 90 minutes":  {90, rates{auditMiB: 6}, []string{"audit_disk_mib?"}},
		"fewer than three passes": {50, rates{}, []string{"replica_disk_mib"}},
		"leak in the state": {60, rates{stateMiB: 1, auditMiB: 6},
			[]string{"replica_disk_mib", "audit_disk_mib?"}},
		"leak of sockets":                {60, rates{socketCount: 1}, []string{"replica_file_descriptors"}},
		"audit logs above their budgets": {60, rates{auditMiB: 40}, []string{"audit_disk_mib"}},
		"leak of audit files":            {60, rates{auditFileCount: 2}, []string{"audit_file_descriptors"}},
	} {
		require.Equal(t, test.expectedMeasures, listGrowingMeasures(test.minuteCount, func(minute int) monitor.Resources {
			auditBytes, auditFileCount := int64(minute*test.growth.auditMiB)<<20, minute*test.growth.auditFileCount
			return monitor.Resources{
				DiskBytes:           int64(50+5*(minute%20)+minute*test.growth.stateMiB)<<20 + auditBytes,
				FileDescriptorCount: 60 + minute*test.growth.socketCount + auditFileCount,
				AuditDiskBytes:      auditBytes, AuditFileDescriptorCount: auditFileCount,
			}
		}), name)
	}
}
