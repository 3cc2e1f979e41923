package endtoend

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

// measureLatency reports the median and the maximum of run, which do not depend on the iteration count.
func measureLatency(b *testing.B, name string, run func() error) {
	b.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			startTime := time.Now()
			require.NoError(b, run())
			latencies = append(latencies, time.Since(startTime))
		}
		slices.Sort(latencies)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
	})
}

// buildCommandRunner builds the product, because the test binary starts more slowly. The function that
// it returns runs one command as org1's operator and returns the size of its output.
func buildCommandRunner(b *testing.B, cluster *Cluster) func(input []byte, arguments ...string) (int, error) {
	binary := filepath.Join(b.TempDir(), commandName)
	output, err := exec.Command("go", "build", "-o", binary, "../../../cmd/heptad").CombinedOutput()
	require.NoError(b, err, string(output))
	return func(input []byte, arguments ...string) (int, error) {
		command := exec.Command(binary, arguments...)
		command.Env, command.Stdin = append(os.Environ(), "HEPTAD_CONFIG="+cluster.Companies[0].ClientConfigPath), bytes.NewReader(input)
		output, err := command.Output()
		return len(output), err
	}
}

// buildAgentCaller starts an agent. The function that it returns sends one request as org1's operator,
// to the route of a key or prefix in org1.
func buildAgentCaller(b *testing.B, cluster *Cluster) func(method, route, key, body string) ([]byte, error) {
	caller := agenttest.StartAgent(b, agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath})
	return func(method, route, key, body string) ([]byte, error) {
		response, err := caller.Send(b.Context(), method, "org1/"+route+strings.TrimPrefix(key, "org1"), body)
		if err == nil && response.Status >= http.StatusMultipleChoices {
			err = fmt.Errorf("HTTP status %d: %.200s", response.Status, response.Body)
		}
		return response.Body, err
	}
}

func getError(_ any, err error) error { return err }

func buildPuts(prefix string, first, count int, value []byte) (keys []string, operations []client.Operation) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%04d/%07d", prefix, (first+index)/1000, first+index))
		operations = append(operations, client.NewPut(keys[index], value))
	}
	return keys, operations
}

func BenchmarkLifecycle(b *testing.B) {
	cluster := StartCluster(b, Options{})
	session, runCommand, ctx := cluster.OpenSession(0), buildCommandRunner(b, cluster), b.Context()
	callAgent := buildAgentCaller(b, cluster)
	for _, valueBytes := range []int{64, client.MaxValueBytes} {
		key, value := fmt.Sprint("org1/default/", valueBytes), generateRandomBytes(valueBytes)
		latest, err := session.Put(ctx, key, value)
		require.NoError(b, err)
		measure := func(name string, run func() error) { measureLatency(b, fmt.Sprintf("%s/%dB", name, valueBytes), run) }
		measure("client/get", func() error { return getError(session.Get(ctx, key)) })
		measure("cli/get", func() error { return getError(runCommand(nil, "kv", "get", key)) })
		measure("agent/get", func() error { return getError(callAgent("GET", "data", key, "")) })
		measure("client/rollback", func() (err error) {
			latest, err = session.Rollback(ctx, key, latest.Version)
			return err
		})
		measure("client/put", func() error { return getError(session.Put(ctx, key, value)) })
		measure("cli/put", func() error { return getError(runCommand(value, "kv", "put", key, "-")) })
		body := fmt.Sprintf(`{"data":%s}`, vaultdata.AppendObject(nil, value))
		measure("agent/put", func() error { return getError(callAgent("PUT", "data", key, body)) })
		measure("client/metadata", func() error { return getError(session.GetMetadata(ctx, key)) })
		measure("cli/metadata", func() error { return getError(runCommand(nil, "kv", "metadata", "get", key)) })
		measure("agent/metadata", func() error { return getError(callAgent("GET", "metadata", key, "")) })
		measure("client/delete+undelete", func() error { return getError(session.Commit(ctx, client.NewDelete(key), client.NewUndelete(key))) })
		measure("cli/delete", func() error { return getError(runCommand(nil, "kv", "delete", key)) })
		measure("agent/delete", func() error { return getError(callAgent("DELETE", "data", key, "")) })
	}
	for _, keyCount := range []int{2, client.MaxGetManyKeys} {
		keys, operations := buildPuts("org1/default/many/", 0, keyCount, generateRandomBytes(64))
		require.NoError(b, getError(session.Commit(ctx, operations...)))
		input := fmt.Appendf(nil, `[{"op": "put", "value": "value", "key": "%s"}]`, strings.Join(keys, `"}, {"op": "put", "value": "value", "key": "`))
		measure := func(name string, run func() error) { measureLatency(b, fmt.Sprintf("%s/%dkeys", name, keyCount), run) }
		measure("client/txn", func() error { return getError(session.Commit(ctx, operations...)) })
		measure("cli/txn", func() error { return getError(runCommand(input, "kv", "txn", "-")) })
		measure("client/multi-get", func() error { return getError(session.GetMany(ctx, keys...)) })
		measure("cli/multi-get", func() error { return getError(runCommand(nil, append([]string{"kv", "get"}, keys...)...)) })
	}

	// Each iteration is one change on a quiet host, as a new Client's pacing starts with a burst.
	b.Run("client/put+watch", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			watching := cluster.OpenSession(0)
			watcher, err := watching.Watch(ctx, "org1/default/watched", client.WatchOptions{})
			require.NoError(b, err)
			time.Sleep(100 * time.Millisecond) // The first hints pass.
			b.StartTimer()
			require.NoError(b, getError(session.Put(ctx, "org1/default/watched", nil)))
			require.NoError(b, getError(watcher.Next(ctx)))
			require.NoError(b, watching.Close())
		}
	})
}

func BenchmarkList(b *testing.B) {
	const prefix, keyCount, batchSize = "org1/default/list/", 1_000_000, 500
	cluster := StartCluster(b, Options{})
	session, runCommand, ctx := cluster.OpenSession(0), buildCommandRunner(b, cluster), b.Context()
	callAgent := buildAgentCaller(b, cluster)
	var group errgroup.Group
	group.SetLimit(8)
	for first := 0; first < keyCount; first += batchSize {
		group.Go(func() error {
			_, operations := buildPuts(prefix, first, batchSize, generateRandomBytes(64))
			return getError(session.Commit(ctx, operations...))
		})
	}
	require.NoError(b, group.Wait())
	for _, testCase := range []struct {
		name, prefix  string
		isOneLevel    bool
		expectedCount int
	}{
		{"1000names", prefix + "0000/", false, 1000}, {"1000prefixes", prefix, true, 1000}, {"1Mnames", prefix, false, keyCount},
	} {
		measureLatency(b, "client/"+testCase.name, func() error {
			nameCount := 0
			for _, err := range session.List(ctx, testCase.prefix, client.ListOptions{IsRecursive: !testCase.isOneLevel}) {
				if nameCount++; err != nil {
					return err
				}
			}
			if nameCount != testCase.expectedCount {
				return fmt.Errorf("%d names, expected %d", nameCount, testCase.expectedCount)
			}
			return nil
		})
		measureLatency(b, "cli/"+testCase.name, func() error {
			return getError(runCommand(nil, "kv", "list", testCase.prefix, fmt.Sprint("--one-level=", testCase.isOneLevel)))
		})
		measureLatency(b, "agent/"+testCase.name, func() error {
			body, err := callAgent(map[bool]string{true: "LIST", false: "SCAN"}[testCase.isOneLevel], "metadata", testCase.prefix, "")
			if commaCount := bytes.Count(body, []byte(`","`)); err == nil && commaCount < testCase.expectedCount {
				return fmt.Errorf("%d separators, expected %d names", commaCount, testCase.expectedCount)
			}
			return err
		})
	}
}

// BenchmarkBulk times the commands that process a whole prefix. Each import and sync has a new destination.
func BenchmarkBulk(b *testing.B) {
	runCommand, runCount := buildCommandRunner(b, StartCluster(b, Options{})), 0
	for _, size := range []struct{ keyCount, valueBytes int }{{10, 64}, {10_000, 64}, {100_000, 64}, {32, client.MaxValueBytes}} {
		var content []byte
		for index := range size.keyCount {
			content = fmt.Appendf(content, "NAME_%d=%x\n", index, generateRandomBytes(size.valueBytes/2))
		}
		path, prefix := filepath.Join(b.TempDir(), "input.env"), ""
		require.NoError(b, os.WriteFile(path, content, 0o600))
		measure := func(name string, buildArguments func() []string) {
			measureLatency(b, fmt.Sprintf("%s/%dx%dB", name, size.keyCount, size.valueBytes), func() error {
				return getError(runCommand(nil, buildArguments()...))
			})
		}
		measure("import", func() []string {
			runCount++
			prefix = fmt.Sprint("org1/default/bulk-", runCount)
			return []string{"kv", "import", prefix, path}
		})
		measure("export", func() []string { return []string{"kv", "export", "--trust-writers", prefix} })
		if size.keyCount <= 10_000 {
			measure("sync", func() []string { return []string{"sync", prefix, b.TempDir(), "--once"} })
		}
		if len(content) < 1<<20 { // The kernel limits the size of an environment.
			measure("exec", func() []string { return []string{"exec", "--trust-writers", prefix, "--", "true"} })
		}
	}
}
