package agent_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const backlogRequestCount = 300

// sendConcurrently requires status 200 for each request.
func sendConcurrently(requestCount int, sendRequest func(index int) (agenttest.Response, error)) error {
	var group errgroup.Group
	for index := range requestCount {
		group.Go(func() error {
			response, err := sendRequest(index)
			if err == nil && response.Status != http.StatusOK {
				err = fmt.Errorf("request %d: status=%d body=%s", index, response.Status, response.Body)
			}
			return err
		})
	}
	return group.Wait()
}

func (f *fixture) testConcurrentPatches(t *testing.T) {
	// With this size, a round of failed compare-and-swaps for each saved patch would outlast any timeout.
	f.Require(t, 200, "PUT", dataPath+"merged", `{"data":{"padding":"`+strings.Repeat("x", 64<<10)+`"}}`)
	callers := []agenttest.Caller{f.Caller, agenttest.StartAgent(t, f.config)}
	require.NoError(t, sendConcurrently(backlogRequestCount, func(index int) (agenttest.Response, error) {
		return callers[index%10/9].Send(t.Context(), "PATCH", dataPath+"merged", fmt.Sprintf(`{"data":{"%d":true}}`, index))
	}))
	var members map[string]any
	require.NoError(t, json.Unmarshal([]byte(f.readObject(t, "merged")), &members))
	require.Len(t, members, backlogRequestCount+1)
	require.Equal(t, strconv.Itoa(backlogRequestCount+1), f.Require(t, 200, "GET", metadataPath+"merged", "").GetJSON(t, "data.current_version"))
}

// testLargeReadBacklog has one workload request 300 values of 1 MiB, and read no response until the end.
// A Unix socket buffers only a fraction of one, so each response that the agent has built stays in its heap.
func (f *fixture) testLargeReadBacklog(t *testing.T) {
	agentConfig, socketPath := f.config, filepath.Join(t.TempDir(), "s")
	agentConfig.ListenAddress, agentConfig.CredentialsDirectory, agentConfig.TokenDirectory = "unix:"+socketPath, t.TempDir(), t.TempDir()
	h := &workloadHost{config: agentConfig, authority: agenttest.NewExternalAuthority(t, f.cluster.Companies[0].Directory)}
	h.installCertificate(t, "neighbor", time.Hour)
	h.Caller = agenttest.StartAgent(t, agentConfig)
	_, err := f.session.Grant(endtoend.NewContext(t), "org1/default", client.Grant{Grantee: idPrefix + "neighbor", Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	neighbor := h.waitForWorkload(t, "neighbor")
	endtoend.PutValue(t, f.session, nativePrefix+"large", []byte(strings.Repeat("x", client.MaxValueBytes)))
	neighbor.Require(t, 200, "PUT", dataPath+"neighbor", smallWrite)
	h.Require(t, 200, "GET", dataPath+"neighbor", "") // The agent now expects small values.

	initialHeapBytes := agent.MeasureLiveHeapBytes()
	connections := make([]net.Conn, backlogRequestCount)
	for index := range connections {
		connections[index], err = net.Dial("unix", socketPath)
		require.NoError(t, err)
		defer connections[index].Close()
		_, err = fmt.Fprintf(connections[index], "GET /v1/%slarge HTTP/1.1\r\nHost: agent\r\nX-Vault-Token: %s\r\n\r\n", dataPath, h.Token)
		require.NoError(t, err)
	}
	for range 100 {
		neighbor.Require(t, 200, "GET", dataPath+"neighbor", "")
	}
	neighbor.Require(t, 200, "GET", dataPath+"large", "")
	neighbor.Require(t, 200, "PUT", dataPath+"neighbor", smallWrite)
	h.Require(t, 200, "GET", "sys/internal/ui/mounts/org1", "")
	endtoend.WaitUntil(t, func() error {
		if growth := agent.MeasureLiveHeapBytes() - initialHeapBytes; growth > 64<<20 {
			return fmt.Errorf("the live heap grew by %d bytes, expected at most 64 MiB", growth)
		}
		return nil
	})

	var group errgroup.Group
	for _, connection := range connections {
		group.Go(func() error {
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if byteCount, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK || byteCount < client.MaxValueBytes {
				return fmt.Errorf("status=%d byte_count=%d error=%w", response.StatusCode, byteCount, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func (f *fixture) testChunkedBodies(t *testing.T) {
	for _, valueBytes := range []int{1, 32<<10 - len(`{"data":{"value":""}}`), 100 << 10} {
		value := strings.Repeat("x", valueBytes)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, f.URL+"/v1/"+dataPath+"chunked", io.MultiReader(strings.NewReader(`{"data":{"value":"`+value+`"}}`)))
		require.NoError(t, err)
		request.Header.Set("X-Vault-Token", f.Token)
		response, err := f.Transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		endtoend.RequireValue(t, f.session, nativePrefix+"chunked", []byte(value))
	}
}

// The merge would refuse this patch with 400, so the status shows that it has not begun.
func (f *fixture) testReaderCannotPatch(t *testing.T) {
	reader, id := f.logInSubscriber(t, "patcher")
	f.createReadableNamespace(t, "org1/patched", id)
	f.Require(t, 200, "PUT", "org1/data/patched/key", smallWrite)
	patch := `{"data":` + strings.Repeat(`{"a":`, 40) + "0" + strings.Repeat("}", 41)
	reader.Require(t, 403, "PATCH", "org1/data/patched/key", patch)
}
