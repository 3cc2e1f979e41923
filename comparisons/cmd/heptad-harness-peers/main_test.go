package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// TestMain lets a run start the test binary as heptad-harness-peers.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	m.Run()
}

func executeCommand(t *testing.T, arguments ...string) (output string, err error) {
	var buffer strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&buffer)
	root.SetErr(t.Output())
	err = root.ExecuteContext(t.Context())
	return buffer.String(), err
}

func writeWorkload(t *testing.T, duration, mix, faults string) string {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{
		"name": "small", "seed": 1, "replica_count": 4, "session_count": 8, "namespace_count": 4, "key_count": 100,
		"key_length": {"min": 32, "max": 40}, "value_sizes": [{"bytes": 8, "weight": 1}, {"bytes": 512, "weight": 1}], "rotation_interval": "15m",
		"phases": [{"name": "steady", "duration": %q, "rate": 100, "mix": {%s},
			"read_keys": {"distribution": "zipf", "theta": 0.99}, "write_keys": {"distribution": "uniform"}}],
		"faults": [%s]}`, duration, mix, faults), 0o600))
	return path
}

func loadReport(t *testing.T, path string) (result report.Report) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &result))
	require.Empty(t, result.Violations)
	return result
}

func TestTargets(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "heptad")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "github.com/rivenmoor/heptad/cmd/heptad").CombinedOutput()
	require.NoError(t, err, string(output))

	for name, mix := range map[string]string{"agent": `"get": 4, "put": 1`, "vault": `"get": 4, "put": 1`, "etcd": `"get": 4, "put": 1, "txn": 1`} {
		t.Run(name+" with a restarted backup", func(t *testing.T) {
			reportPath := filepath.Join(t.TempDir(), "report.json")
			workloadPath := writeWorkload(t, "2s", mix, `{"at": "500ms", "action": "kill", "target": "backup", "duration": "500ms"}`)
			summary, err := executeCommand(t, "run", workloadPath, "--target", name, "--report", reportPath, "--heptad-binary", binary)
			require.NoError(t, err, summary)
			result := loadReport(t, reportPath)
			require.Greater(t, result.Write.Count, result.Write.ErrorCount)
			require.Equal(t, 100, result.Coverage.ReadBackWrittenKeyCount+result.Coverage.ReadBackSampledKeyCount)
			require.Greater(t, result.Coverage.HistoryOperationCount, 200)
			require.Equal(t, 1, result.Faults[0].EffectCount)
		})
	}

	t.Run("capacity search", func(t *testing.T) {
		directory := t.TempDir()
		table, err := executeCommand(t, "bench", writeWorkload(t, "200ms", `"get": 4, "put": 1`, ""), "--output-directory", directory, "--", "--search-capacity", "--heptad-binary", binary)
		require.NoError(t, err, table)
		for _, name := range []string{"heptad", "etcd", "floor"} {
			require.Contains(t, table, "\n"+name)
			require.Greater(t, len(loadReport(t, filepath.Join(directory, name+"-1.json")).Capacity.Steps), 1)
		}
	})

	t.Run("closed loop", func(t *testing.T) {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		arguments := []string{"run", writeWorkload(t, "500ms", `"get": 1`, ""), "--report", reportPath, "--heptad-binary", binary, "--closed-loop", "2"}
		summary, err := executeCommand(t, append(arguments, "--rate-scale", "2000")...)
		require.NoError(t, err, summary)
		result := loadReport(t, reportPath)
		require.Positive(t, result.Read.Count)
		require.Zero(t, result.Read.ErrorCount)
	})
}

func TestUnsupportedArgumentsFailBeforeSetup(t *testing.T) {
	reportPath, reads := filepath.Join(t.TempDir(), "report.json"), `"get": 1`
	wipeWorkloadPath := writeWorkload(t, "1s", reads, `{"at": "100ms", "action": "wipe", "target": 0}`)
	for expectedError, arguments := range map[string][]string{
		"is unknown":         {writeWorkload(t, "1s", reads, ""), "--target", "consul"},
		"--etcd-clients":     {writeWorkload(t, "1s", reads, ""), "--target", "etcd", "--etcd-clients", "0"},
		"mutually exclusive": {writeWorkload(t, "1s", reads, ""), "--closed-loop", "1", "--search-capacity"},
		"only get and put":   {writeWorkload(t, "1s", `"txn": 1`, ""), "--target", "agent"},
		"the action wipe":    {wipeWorkloadPath, "--target", "etcd"},
		"without faults":     {wipeWorkloadPath, "--search-capacity"},
	} {
		_, err := executeCommand(t, append([]string{"run", "--report", reportPath}, arguments...)...)
		require.ErrorContains(t, err, expectedError)
	}
	require.NoFileExists(t, reportPath)
}
