package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
)

const fleetSmokePath = "../../workloads/consortium-smoke.json"

func requireCheckedFleet(t *testing.T, reportPath string) *report.Report {
	result, err := report.Load(reportPath)
	require.NoError(t, err)
	require.Len(t, result.DeadlineShare.ByCompany, 4)
	for class := range history.ClassCount {
		latency := result.LatencyByClass[class.String()]
		require.Greater(t, latency.Count, latency.ErrorCount, class)
	}
	require.Positive(t, result.Fleet.RevokedWorkloadCount)
	require.Positive(t, result.Coverage.ReceiptCount)
	return result
}

func TestFleetOnEmulatedSites(t *testing.T) {
	directory := t.TempDir()
	reportPath, chartPath := filepath.Join(directory, "report.json"), filepath.Join(directory, "chart.svg")
	output, err := executeCommand(t, "run", fleetSmokePath, "--report", reportPath, "--chart", chartPath,
		"--directory", filepath.Join(directory, "run"))
	if wan.CheckAvailable() != nil {
		require.ErrorIs(t, err, wan.ErrUnavailable)
		t.Skip(err)
	}
	require.NoError(t, err, output)
	result := requireCheckedFleet(t, reportPath)
	require.FileExists(t, chartPath)
	require.Positive(t, result.ViewChangeCount)
	require.Positive(t, result.Faults[0].Details["dropped_packets"])
	for company, floorMs := range map[string]float64{"org1": 14, "org2": 10, "org3": 14, "org4": 20} {
		read := result.Phases[0].LatencyByCompany[company]["read"]
		require.Equal(t, floorMs, read.FloorMs)
		require.GreaterOrEqual(t, *read.P50Ms, floorMs)
		require.Positive(t, result.EgressMbitPerSecond[company])
		require.Positive(t, result.CPUCores[company])
		// The hosts of the lost site have moved by then.
		require.Contains(t, result.Timeline[7].DeadlineShare.ByCompany[company], "read")
	}
}

// writeFleetVariant saves the smoke workload without its network, and with the fields of the JSON object replacements.
func writeFleetVariant(t *testing.T, replacements string) (path string) {
	content, err := os.ReadFile(fleetSmokePath)
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &fields))
	require.NoError(t, json.Unmarshal([]byte(replacements), &fields))
	delete(fields, "network")
	content, err = json.Marshal(fields)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestEachCheckOfAFleetCanFail(t *testing.T) {
	workloadPath := writeFleetVariant(t, `{
		"faults": [{"at": "1s", "action": "resume", "target": 1}],
		"deadlines_ms": {"read": 1, "write": 1, "first_secret": 1, "watch": 1},
		"expect": {"min_deadline_share": 0.999, "max_cpu_cores": 1000}}`)
	reportPath, runDirectory := filepath.Join(t.TempDir(), "report.json"), filepath.Join(t.TempDir(), "run")
	output, err := executeCommand(t, "run", workloadPath, "--phases", "steady", "--report", reportPath,
		"--directory", runDirectory)
	require.ErrorIs(t, err, command.ErrUnmetExpectation, output)
	require.Contains(t, output, "FAIL worst deadline share")
	require.Contains(t, output, "PASS cores of a company")
	violations := requireCheckedFleet(t, reportPath).Violations
	require.Len(t, violations, 1)
	require.Equal(t, checker.FailedFault, violations[0].Kind)

	findChange := func(segment *history.Segment) int {
		return slices.IndexFunc(segment.WatchEvents, func(event history.WatchEvent) bool {
			return event.Kind == history.WatchChanged
		})
	}
	grantAccess := func(kind history.AccessKind) func(*history.Segment) {
		return func(segment *history.Segment) {
			index := slices.IndexFunc(segment.AccessEvents, func(event history.AccessEvent) bool {
				return event.Kind == kind && event.Outcome == history.Denied
			})
			segment.AccessEvents[index].Outcome = history.Granted
		}
	}
	segmentPath, originalPath := filepath.Join(runDirectory, "a.org1.generator-0.segments"), reportPath+".segments"
	require.NoError(t, os.Rename(segmentPath, originalPath))
	for _, test := range []struct {
		expected checker.ViolationKind
		falsify  func(*history.Segment)
	}{
		{checker.WrongWatchValue, func(segment *history.Segment) { segment.WatchEvents[findChange(segment)].ValueWriteID++ }},
		{checker.WatchOrder, func(segment *history.Segment) {
			// The broadcast key, whose index is the key count, changes twice.
			index := slices.IndexFunc(segment.WatchEvents, func(event history.WatchEvent) bool {
				return event.Kind == history.WatchChanged && event.Key == 400
			})
			segment.WatchEvents = slices.Delete(segment.WatchEvents, index, index+1)
		}},
		{checker.StaleRead, func(segment *history.Segment) {
			last := &segment.Operations[len(segment.Operations)-1]
			last.Outcome, last.Version, last.LastChange = history.NotFound, 0, 0
		}},
		{checker.RevokedAccess, grantAccess(history.ReadAccess)},
		{checker.RevokedAccess, grantAccess(history.WriteAccess)},
		{checker.UnauthorizedAccess, grantAccess(history.ForgedLoginAccess)},
		{checker.UnauthorizedAccess, grantAccess(history.UngrantedReadAccess)},
	} {
		writer, err := history.CreateSegmentFile(segmentPath)
		require.NoError(t, err)
		for whole, err := range history.MergeSegmentFiles([]string{originalPath}, history.FinalHorizonNs) {
			require.NoError(t, err)
			test.falsify(whole)
			require.NoError(t, writer.WriteSegment(whole))
		}
		require.NoError(t, writer.Close())
		output, err := executeCommand(t, "fleet", "merge", runDirectory, "--report", reportPath)
		require.ErrorIs(t, err, command.ErrViolation)
		require.Contains(t, output, "VIOLATION "+test.expected)
	}
	require.NoError(t, os.Truncate(segmentPath, 1000))
	_, err = executeCommand(t, "fleet", "merge", runDirectory, "--report", reportPath)
	require.ErrorContains(t, err, "is incomplete")
}

func TestFleetOnSeparateMachines(t *testing.T) {
	directory := t.TempDir()
	binary, reportPath := filepath.Join(directory, "heptad"), filepath.Join(directory, "report.json")
	buildOutput, err := exec.Command("go", "build", "-o", binary, "../heptad").CombinedOutput()
	require.NoError(t, err, string(buildOutput))
	basePort, releasePorts, err := devcluster.ReserveFreePorts(4)
	require.NoError(t, err)
	defer releasePorts()
	provisioned := filepath.Join(directory, "cluster")
	_, err = executeCommand(t, "provision", fleetSmokePath, "--cluster", provisioned, "--base-port", fmt.Sprint(basePort),
		"--hosts", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1")
	require.NoError(t, err)

	ctx, stopMachines := context.WithCancel(t.Context())
	defer stopMachines()
	machines, ctx := errgroup.WithContext(ctx)
	var outputDirectories []string
	for index, pattern := range []string{"^a/", "^[bcd]/.*/(replica|issuer)", "^[bcd]/.*/generator"} {
		outputDirectory := filepath.Join(directory, fmt.Sprint("machine", index))
		outputDirectories = append(outputDirectories, outputDirectory)
		require.NoError(t, exec.Command("cp", "-Rp", provisioned, outputDirectory+"-cluster").Run())
		root := newRootCommand()
		root.SetErr(t.Output())
		root.SetArgs([]string{
			"fleet", "serve", fleetSmokePath, "--cluster", outputDirectory + "-cluster", "--processes", pattern,
			"--heptad-binary", binary, "--directory", outputDirectory,
		})
		machines.Go(func() error { return root.ExecuteContext(ctx) })
	}
	waitForFiles := func(name string) (paths []string) {
		require.Eventually(t, func() bool {
			paths, _ = filepath.Glob(filepath.Join(directory, "*", name))
			return len(paths) == len(outputDirectories) || ctx.Err() != nil
		}, 5*time.Minute, 100*time.Millisecond)
		return paths
	}
	startTimePaths := waitForFiles("start-time")
	startTime := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	for _, path := range startTimePaths {
		require.NoError(t, os.WriteFile(path, []byte(startTime+"\n"), 0o644))
	}
	waitForFiles("machine.json")
	stopMachines()
	require.NoError(t, machines.Wait())

	arguments := append([]string{"fleet", "merge", "--report", reportPath}, outputDirectories...)
	output, err := executeCommand(t, arguments...)
	require.NoError(t, err, output)
	result := requireCheckedFleet(t, reportPath)
	require.Positive(t, result.Faults[0].Details["suspended_servers"])
	require.True(t, result.Faults[1].IsExternal)
	_, err = executeCommand(t, arguments[:len(arguments)-1]...)
	require.ErrorContains(t, err, "0 of the directories ran b/org1/generator-0")
}

func TestFleetWithFaultyGateways(t *testing.T) {
	workloadPath := writeFleetVariant(t, `{"gateway_count": 2, "faults": [
		{"at": "1s", "action": "kill_gateway", "target": 1, "duration": "1s"},
		{"at": "2s", "action": "byzantine_gateway", "target": 0, "duration": "3s"},
		{"at": "6s", "action": "site_loss", "target": 3, "move_duration": "1s", "duration": "3s"}]}`)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, err := executeCommand(t, "run", workloadPath, "--report", reportPath)
	require.NoError(t, err, output)
	result := requireCheckedFleet(t, reportPath)
	require.Equal(t, 1, result.Faults[0].EffectCount)
	for _, kind := range []string{"dropped", "delayed", "replayed", "reordered", "forged"} {
		require.Positive(t, result.Faults[1].Details[kind+"_packets"], kind)
	}
	require.GreaterOrEqual(t, result.Faults[2].Details["suspended_servers"], 3, "a replica, an issuer and a gateway")
	require.Positive(t, result.GatewayCPUCores["org1"])
	require.Less(t, result.GatewayCPUCores["org1"], result.CPUCores["org1"])
}
