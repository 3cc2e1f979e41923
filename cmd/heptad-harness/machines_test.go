package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const sharedWorkload = `{
	"name": "machines", "seed": 1, "replica_count": 4, "session_count": 8, "host_count": 2, "namespace_count": 4, "key_count": 200,
	"key_length": {"min": 32, "max": 40}, "value_sizes": [{"bytes": 64, "weight": 1}], "rotation_interval": "1m",
	"phases": [{"name": "steady", "duration": "3s", "rate": 100, "mix": {"get": 4, "put": 1, "cas": 1, "delete": 0.5},
		"read_keys": {"distribution": "zipf", "theta": 0.99}, "write_keys": {"distribution": "zipf", "theta": 0.99}}],
	"faults": [{"at": "500ms", "action": "rotate_all"}, {"at": "1s", "action": "kill", "target": 2, "duration": "1s"},
		{"at": "200ms", "action": "pause", "target": "primary", "duration": "20ms"}, {"at": "2s", "action": "rolling_restart", "target": 2}]
}`

func loadMachineReport(t *testing.T, path string) (result report.Report) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &result))
	return result
}

func TestSeparateMachinesShareOneRun(t *testing.T) {
	directory := t.TempDir()
	getPath := func(format string, arguments ...any) string {
		return filepath.Join(directory, fmt.Sprintf(format, arguments...))
	}
	workloadPath, binary, clusterDirectory := getPath("workload.json"), getPath("heptad"), getPath("cluster")
	require.NoError(t, os.WriteFile(workloadPath, []byte(sharedWorkload), 0o600))
	buildOutput, err := exec.Command("go", "build", "-o", binary, "../heptad").CombinedOutput()
	require.NoError(t, err, string(buildOutput))
	basePort, err := devcluster.FindFreeBasePort(4)
	require.NoError(t, err)
	provision := []string{"provision", workloadPath, "--cluster", clusterDirectory, "--base-port", strconv.Itoa(basePort), "--hosts", "localhost,127.0.0.1,127.0.0.1,127.0.0.1"}
	_, err = executeCommand(t, provision...)
	require.NoError(t, err)
	_, err = executeCommand(t, provision...)
	require.ErrorContains(t, err, "already holds a cluster")

	commonArguments := []string{workloadPath, "--cluster", clusterDirectory, "--start-time", time.Now().Add(15 * time.Second).Format(time.RFC3339)}
	startMachine := func(ctx context.Context, group *errgroup.Group, name string, arguments ...string) {
		root := newRootCommand()
		root.SetArgs(append(append(arguments, commonArguments...), "--report", getPath("%s.json", name), "--directory", getPath("%s", name)))
		root.SetOut(t.Output())
		root.SetErr(t.Output())
		group.Go(func() error { return root.ExecuteContext(ctx) })
	}
	var servers, generators errgroup.Group
	serverContext, stopServers := context.WithCancel(t.Context())
	for replica := range 4 {
		startMachine(serverContext, &servers, fmt.Sprint("replica", replica), "serve", "--replica", strconv.Itoa(replica), "--heptad-binary", binary)
	}
	for machine := range 2 {
		startMachine(t.Context(), &generators, fmt.Sprint("generator", machine),
			"run", "--machine", strconv.Itoa(machine), "--machine-count", "2", "--history", getPath("%d.history", machine))
	}
	generatorErr := generators.Wait()
	stopServers()
	require.NoError(t, servers.Wait())
	require.NoError(t, generatorErr)

	for name, expectedFaultCount := range map[string]int{"generator0": 1, "generator1": 0} {
		require.Len(t, loadMachineReport(t, getPath("%s.json", name)).Faults, expectedFaultCount, name)
	}
	targets := map[workload.Action][]int{}
	for replica := range 4 {
		for _, record := range loadMachineReport(t, getPath("replica%d.json", replica)).Faults {
			require.Equal(t, []int{replica}, record.Targets)
			targets[record.Action] = append(targets[record.Action], replica)
		}
	}
	require.Equal(t, []int{2}, targets[workload.Kill])
	require.Equal(t, []int{2}, targets[workload.RollingRestart])
	require.Len(t, targets[workload.Pause], 1)
	result := loadMachineReport(t, getPath("generator1.json"))
	require.InEpsilon(t, 150, result.Read.Count+result.Write.Count, 0.25)
	require.True(t, result.Coverage.IsHistoryUnchecked)
	statusLog, err := os.ReadFile(getPath("generator1/%s", heptadtarget.StatusLogFile))
	require.NoError(t, err)
	require.Contains(t, string(statusLog), `"company":"org3"`)

	output, err := executeCommand(t, "merge", getPath("generator0.json"), getPath("generator1.json"), "--report", getPath("merged.json"))
	require.NoError(t, err, output)
	first, merged := loadMachineReport(t, getPath("generator0.json")), loadMachineReport(t, getPath("merged.json"))
	require.Equal(t, first.Read.Count+result.Read.Count, merged.Read.Count)
	require.Equal(t, first.Timeline[1].Write.Count+result.Timeline[1].Write.Count, merged.Timeline[1].Write.Count)
	require.Equal(t, merged.Write, merged.Phases[0].Write)
	require.GreaterOrEqual(t, *merged.Read.P50Ms, min(*first.Read.P50Ms, *result.Read.P50Ms))
	require.LessOrEqual(t, *merged.Read.P50Ms, max(*first.Read.P50Ms, *result.Read.P50Ms))
	require.Len(t, merged.Faults, 1)
	_, err = executeCommand(t, "merge", getPath("generator0.json"), "--report", getPath("merged.json"))
	require.ErrorContains(t, err, "2 generators, but 1 reports")
	_, err = executeCommand(t, "merge", getPath("generator0.json"), getPath("generator0.json"), "--report", getPath("merged.json"))
	require.ErrorContains(t, err, "both from machine 0")

	output, err = executeCommand(t, "check", getPath("0.history"), getPath("1.history"), "--clock-error", "5ms", "--min-operations", "800")
	require.NoError(t, err, output)
	output, err = executeCommand(t, "check", getPath("0.history"))
	require.ErrorIs(t, err, command.ErrViolation)
	require.Contains(t, output, "phantom_value")
}

func TestInvalidMachineArgumentsFailBeforeSetup(t *testing.T) {
	directory := t.TempDir()
	workloadPath, outputPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(workloadPath, []byte(sharedWorkload), 0o600))
	startTime := time.Now().Add(time.Hour).Format(time.RFC3339)
	for expectedError, arguments := range map[string][]string{
		"2 hosts, expected 4":        {"provision", workloadPath, "--cluster", outputPath, "--hosts", "localhost,localhost"},
		"or replica indexes":         {"provision", "../../workloads/crash-faults.json", "--cluster", outputPath, "--hosts", "localhost"},
		"has one target":             {"provision", "../../workloads/rolling-restart.json", "--cluster", outputPath, "--hosts", "localhost"},
		"--machine is 2":             {"run", workloadPath, "--report", outputPath, "--machine", "2", "--machine-count", "2"},
		"--start-time in the future": {"run", workloadPath, "--report", outputPath, "--machine-count", "2"},
		"requires --history":         {"run", workloadPath, "--report", outputPath, "--machine-count", "2", "--start-time", startTime},
		"require each other":         {"run", workloadPath, "--report", outputPath, "--cluster", directory},
	} {
		_, err := executeCommand(t, arguments...)
		require.ErrorContains(t, err, expectedError)
	}
	require.NoFileExists(t, outputPath)
}
