package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
)

func TestPeersOnSeparateMachines(t *testing.T) {
	for _, name := range []string{"etcd", "floor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			getPath := func(format string, arguments ...any) string {
				return filepath.Join(directory, fmt.Sprintf(format, arguments...))
			}
			basePort, releasePorts, err := devcluster.ReserveFreePorts(4)
			require.NoError(t, err)
			defer releasePorts()
			workloadPath := writeWorkload(t, "2s", `"get": 4, "put": 1`, `{"at": "1s", "action": "rotate_all"}`)
			_, err = executeCommand(t, "provision", workloadPath, "--cluster", getPath("cluster"), "--base-port", strconv.Itoa(basePort),
				"--hosts", "localhost,127.0.0.1,127.0.0.1,127.0.0.1", "--listen-host", "127.0.0.1")
			require.NoError(t, err)

			startMachine := func(ctx context.Context, group *errgroup.Group, arguments ...string) {
				root := newRootCommand()
				root.SetArgs(append(arguments, workloadPath, "--target", name, "--cluster", getPath("cluster")))
				root.SetOut(t.Output())
				root.SetErr(t.Output())
				group.Go(func() error { return root.ExecuteContext(ctx) })
			}
			var servers, generators errgroup.Group
			serverContext, stopServers := context.WithCancel(t.Context())
			for replica := range 4 {
				startMachine(serverContext, &servers, "serve", "--replica", strconv.Itoa(replica), "--directory", getPath("logs"))
			}
			startTime := time.Now().Add(15 * time.Second).Format(time.RFC3339)
			for machine := range 2 {
				startMachine(t.Context(), &generators, "run", "--machine", strconv.Itoa(machine), "--machine-count", "2", "--start-time", startTime,
					"--history", getPath("%d.history", machine), "--report", getPath("%d.json", machine))
			}
			generatorErr := generators.Wait()
			stopServers()
			require.NoError(t, servers.Wait())
			require.NoError(t, generatorErr)

			output, err := executeCommand(t, "merge", getPath("0.json"), getPath("1.json"), "--report", getPath("merged.json"))
			require.NoError(t, err, output)
			merged := loadReport(t, getPath("merged.json"))
			require.InEpsilon(t, 200, merged.Read.Count+merged.Write.Count, 0.25)
			require.Zero(t, merged.Read.ErrorCount+merged.Write.ErrorCount)
			if name == "etcd" {
				output, err = executeCommand(t, "check", "--target", name, getPath("0.history"), getPath("1.history"), "--clock-error", "5ms", "--min-operations", "300")
				require.NoError(t, err, output)
			}
		})
	}
}

func TestInvalidMachineArgumentsAreRefused(t *testing.T) {
	directory, workloadPath := t.TempDir(), writeWorkload(t, "1s", `"get": 1`, "")
	killWorkloadPath := writeWorkload(t, "1s", `"get": 1`, `{"at": "100ms", "action": "kill", "target": 0}`)
	serve := []string{"serve", "--cluster", directory, "--directory", directory, "--replica", "0", "--target"}
	for expectedError, arguments := range map[string][]string{
		"1 hosts, expected 4":    {"provision", workloadPath, "--cluster", filepath.Join(directory, "new"), "--hosts", "localhost"},
		"expected etcd or floor": append(serve, "vault", workloadPath),
		"the action kill":        append(serve, "etcd", killWorkloadPath),
		"cluster.json":           append(serve, "etcd", workloadPath),
		"require each other":     {"run", workloadPath, "--target", "etcd", "--cluster", directory, "--report", filepath.Join(directory, "report.json")},
	} {
		_, err := executeCommand(t, arguments...)
		require.ErrorContains(t, err, expectedError)
	}
}
