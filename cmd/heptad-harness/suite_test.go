package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// The bounds are ones that no run can meet or miss, so the verdicts do not depend on the machine's speed.
const smallFloodPatch = `{"replica_count": 4, "session_count": 8, "host_count": 4, "key_count": 100, "namespace_count": 4,
	"phases": [
		{"duration": "2s", "rate": 50, "expect": {"max_error_count": null, "max_write_p99_ms": null, "max_read_p99_ms": 0}},
		{"duration": "200ms", "rate": 50, "expect": null}],
	"faults": [
		{"target": 3, "duration": "2s", "client_count": 4, "workload_count": 2},
		{"at": "0s", "action": "throttle", "target": 2, "duration": "1s"}],
	"expect": {"max_revocation_ms": 60000}}`

func TestSuiteJudgesFloodAndThrottle(t *testing.T) {
	directory := t.TempDir()
	output, err := executeCommand(t, "suite", "../../workloads/suites/isolation.json", "--cases", "^lists.one-client$", "--patch", smallFloodPatch,
		"--output-directory", directory, "--", "--heptad-binary", buildProduct(t))
	require.ErrorIs(t, err, command.ErrUnmetExpectation)
	require.Contains(t, output, "lists.one-client: FAIL flood reads p99 ms")
	require.Contains(t, output, "lists.one-client: PASS revocation ms")

	result, err := report.Load(filepath.Join(directory, "lists.one-client.json"))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Contains(t, result.Faults[0].Details, fault.RevocationMsDetail)
	require.Positive(t, result.Faults[0].Details["answered"])
	require.Positive(t, result.Faults[1].Details["stopped_ms"])
}

// A flood without an answer is a violation.
func TestRawFloodIsAnsweredAndRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := executeCommand(t, "suite", "../../workloads/suites/isolation.json", "--cases", "^raw-marked-reads", "--patch", smallFloodPatch,
		"--output-directory", directory, "--", "--heptad-binary", buildProduct(t))
	require.ErrorIs(t, err, command.ErrUnmetExpectation)
	result, err := report.Load(filepath.Join(directory, "raw-marked-reads.many-clients.json"))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Positive(t, result.Faults[0].Details["refusal_reason_invalid"])
}
