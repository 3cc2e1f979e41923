package report

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func buildRead(intendedMs, endMs int, isAnswered bool) generator.Request {
	intendedTime := time.Duration(intendedMs) * time.Millisecond
	return generator.Request{IntendedTime: intendedTime, SendTime: intendedTime + time.Millisecond, EndTime: time.Duration(endMs) * time.Millisecond, IsAnswered: isAnswered}
}

func buildReport(requests ...generator.Request) *Report {
	built := New(&workload.Workload{})
	second := workload.Duration{Duration: time.Second}
	built.AddMeasurements([]workload.Phase{{Name: "first", Duration: second}, {Name: "second", Duration: second}}, requests, monitor.Measurement{
		Total:   monitor.Interval{Replicas: []monitor.Usage{{CPUCores: 2, RSSBytes: 1}, {CPUCores: 1, RSSBytes: 5}}},
		Seconds: make([]monitor.Interval, 2),
	})
	return built
}

func TestLongestStall(t *testing.T) {
	for name, testCase := range map[string]struct {
		expectedMs float64
		requests   []generator.Request
	}{
		"idle time is no stall":       {3, []generator.Request{buildRead(0, 2, true), buildRead(900, 903, true)}},
		"any answer ends a stall":     {300, []generator.Request{buildRead(0, 500, true), buildRead(100, 200, true)}},
		"an error does not end it":    {700, []generator.Request{buildRead(0, 500, false), buildRead(400, 700, true)}},
		"idle time after error does":  {500, []generator.Request{buildRead(0, 500, false), buildRead(600, 700, true)}},
		"last request ends in errors": {900, []generator.Request{buildRead(0, 1, true), buildRead(100, 800, false), buildRead(200, 1000, false)}},
	} {
		require.Equal(t, testCase.expectedMs, buildReport(testCase.requests...).Read.LongestStallMs, name)
	}
}

func TestFailedRequestsHaveInfiniteLatency(t *testing.T) {
	var requests []generator.Request
	for index := range 200 {
		requests = append(requests, buildRead(index*10, index*10+index+1, index > 0))
	}
	built := buildReport(requests...)
	require.Equal(t, []int{200, 1, 101}, []int{built.Read.Count, built.Read.ErrorCount, built.Read.LateCount})
	require.Equal(t, []float64{101, 199}, []float64{*built.Read.P50Ms, *built.Read.P99Ms})
	require.Nil(t, built.Read.P999Ms)
	require.Equal(t, []int{1, 0}, []int{built.Phases[0].Read.ErrorCount, built.Phases[1].Read.ErrorCount})
	require.Equal(t, 100, built.Timeline[1].Read.Count)
	require.Zero(t, built.Write.Count)
	require.Equal(t, 1.0, built.GeneratorLagP99Ms)
}

func TestReportHasFixedFields(t *testing.T) {
	content, err := json.Marshal(buildReport(buildRead(0, 5, false)))
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &fields))
	for name, expected := range map[string]string{
		"violations": "[]", "faults": "[]", "checked_operation_count": "0", "generator_lag_p99_ms": "1",
		"replica_cpu_cores_max": "2", "replica_rss_bytes_max": "5", "view_change_count": "0", "epoch_count": "0", "tls_handshake_count": "0",
		"read": `{"count": 1, "error_count": 1, "late_count": 1, "p50_ms": null, "p99_ms": null, "p999_ms": null, "longest_stall_ms": 5}`,
	} {
		require.JSONEq(t, expected, string(fields[name]), name)
	}
}

func TestRecoveryTimesFollowAnOutage(t *testing.T) {
	// Reads from 1 s to 2.5 s are answered at 2.5 s. Company 1 has every tenth read, and its last one fails.
	var requests []generator.Request
	for intendedMs := range 5000 {
		request := buildRead(intendedMs, intendedMs+1, intendedMs != 4999)
		if intendedMs >= 1000 && intendedMs < 2500 {
			request.EndTime = 2500 * time.Millisecond
		}
		request.Session, request.Company = uint32(intendedMs%10), uint8(intendedMs%10/9)
		requests = append(requests, request)
	}
	built := New(&workload.Workload{})
	built.AddMeasurements([]workload.Phase{
		{Duration: workload.Duration{Duration: time.Second}}, {Duration: workload.Duration{Duration: 4 * time.Second}, ReconnectFraction: 1},
	}, requests, monitor.Measurement{})
	built.AddFaults([]fault.Record{{AtMs: 1000, EndMs: new(2000.0)}, {AtMs: 3000, EndMs: new(4500.0)}})

	require.Equal(t, new(1500.0), built.Faults[0].RecoveryFromStartMs)
	require.Equal(t, new(500.0), built.Faults[0].RecoveryFromEndMs)
	require.Equal(t, new(0.0), built.Faults[1].RecoveryFromStartMs)
	require.Nil(t, built.Faults[1].RecoveryFromEndMs, "less than a second remains")
	phase := built.Phases[1]
	require.Equal(t, &Reconnect{SessionCount: 10, AllAnsweredMs: new(1500.0), RecoveryMs: new(1500.0)}, phase.Reconnect)
	require.Equal(t, []Company{{3600, 3600, 2340}, {400, 399, 259}}, phase.Companies)
	require.InDeltaSlice(t, []float64{1000, 999.75, 649.75, 1}, []float64{phase.Rate, phase.Goodput, phase.OnTimeRate, phase.ErrorP99Ms}, 0.001)
}

func TestEachPhaseHasItsOwnCost(t *testing.T) {
	built, second := New(&workload.Workload{}), workload.Duration{Duration: time.Second}
	usage := monitor.Measurement{Total: monitor.Interval{Replicas: make([]monitor.Usage, 2)}, Seconds: []monitor.Interval{
		{Replicas: []monitor.Usage{{CPUCores: 1}, {CPUCores: 3}}, Generator: monitor.Usage{CPUCores: 2}},
		{Replicas: []monitor.Usage{{CPUCores: 1}, {CPUCores: 1}}, Generator: monitor.Usage{CPUCores: 1}, StealCores: 4},
	}}
	usage.AddSpinTimes([]time.Duration{time.Second}, 2*time.Second)
	built.AddMeasurements([]workload.Phase{{Duration: second}, {Duration: second}},
		[]generator.Request{buildRead(0, 1, true), buildRead(1, 2, true), buildRead(1000, 1001, true), buildRead(1001, 1002, false)}, usage)
	require.Equal(t, Cost{ReplicaCPUMicroseconds: 1e6, ReplicaCPUMicrosecondsMax: 1.5e6, GeneratorCPUMicroseconds: 0.5e6}, built.Phases[0].Cost)
	require.Equal(t, Cost{ReplicaCPUMicroseconds: 1e6, ReplicaCPUMicrosecondsMax: 1e6, GeneratorCPUMicroseconds: 1e6, StealCores: 4}, built.Phases[1].Cost)
}
