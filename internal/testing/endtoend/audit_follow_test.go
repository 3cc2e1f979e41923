package endtoend_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestAuditFollowContinuesWithoutGapAfterRestart(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	session, cursorPath := cluster.OpenSession(0), filepath.Join(t.TempDir(), "cursor")
	arguments := []string{"audit", "--follow", "--json", "--cursor-file", cursorPath, "--config", cluster.Companies[0].ClientConfigPath}
	var lastIndex uint64
	for range 3 {
		endtoend.PutValue(t, session, "org1/default/while-stopped", []byte("value"))
		follower := exec.CommandContext(endtoend.NewContext(t), "heptad", arguments...)
		output, err := follower.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, follower.Start())
		decoder := json.NewDecoder(output)
		readThrough := func(target string) {
			for entry := (client.AuditEntry{}); entry.Target != target; lastIndex++ {
				require.NoError(t, decoder.Decode(&entry))
				require.Equal(t, lastIndex+1, entry.Index)
			}
		}
		readThrough("org1/default/while-stopped")
		endtoend.PutValue(t, session, "org1/default/while-running", []byte("value"))
		readThrough("org1/default/while-running")
		require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
		require.NoError(t, follower.Wait())
	}

	require.NoError(t, os.WriteFile(cursorPath, []byte(`{"company":"org2","last_index":1}`), 0o600))
	require.Contains(t, cluster.RunCommand(0, arguments...).Stderr, "is not an audit cursor of org1")
}
