package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

const smokePath = "../../workloads/smoke.json"

// TestMain lets a run start the test binary as heptad-harness, for its replicas and proxies.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	m.Run()
}

func executeCommand(t *testing.T, arguments ...string) (output string, err error) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&buffer)
	root.SetErr(t.Output())
	err = root.ExecuteContext(t.Context())
	return buffer.String(), err
}

func TestSmokeWorkloadPasses(t *testing.T) {
	directory := t.TempDir()
	reportPath, historyPath := filepath.Join(directory, "report.json"), filepath.Join(directory, "history")
	output, err := executeCommand(t, "run", smokePath, "--report", reportPath, "--history", historyPath,
		"--rate-scale", "0.05", "--read-back-sample", "1000", "--directory", filepath.Join(directory, "run"))
	require.NoError(t, err, output)

	content, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(content, &result))
	require.Empty(t, result.Violations)
	require.Zero(t, result.Read.ErrorCount+result.Write.ErrorCount, output)
	require.InEpsilon(t, 1500, result.CheckedOperationCount, 0.1)
	require.Greater(t, result.Coverage.ReceiptCount, result.Write.Count)
	require.Positive(t, result.ViewChangeCount)
	require.Positive(t, result.EpochCount)
	require.Len(t, result.Faults, 2)
	require.Len(t, result.Timeline, 15)

	output, err = executeCommand(t, "check", historyPath)
	require.NoError(t, err, output)

	// The last operation is a read of the read-back. Replace its answer with the key's initial state.
	recorded, err := history.Load(historyPath)
	require.NoError(t, err)
	last := &recorded.Operations[len(recorded.Operations)-1]
	last.Outcome, last.Version, last.LastChange = history.NotFound, 0, 0
	require.NoError(t, recorded.Save(historyPath))
	output, err = executeCommand(t, "check", historyPath)
	require.ErrorIs(t, err, command.ErrViolation)
	require.Contains(t, output, "stale_read")
}

func TestInvalidArgumentsFailBeforeSetup(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	for expectedError, arguments := range map[string][]string{
		"--report is required": {"run", smokePath},
		"no such file":         {"run", "absent.json", "--report", reportPath},
		"does not exist":       {"run", smokePath, "--report", filepath.Join(reportPath, "report.json")},
		"--rate-scale":         {"run", smokePath, "--report", reportPath, "--rate-scale", "0"},
		"--heptad-binary":      {"run", smokePath, "--report", reportPath, "--heptad-binary", reportPath},
		"--replica-cores":      {"run", smokePath, "--report", reportPath, "--replica-cores", "-1"},
		"invalid history file": {"check", smokePath},
	} {
		_, err := executeCommand(t, arguments...)
		require.ErrorContains(t, err, expectedError)
	}
	require.NoFileExists(t, reportPath)
}
