package endtoend_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// followedLines summarizes the output of successive runs of `audit --follow`.
type followedLines struct {
	lastIndex uint64
	// recordCounts is by "action operation target". A change counts once, and a read once per replica.
	recordCounts map[string]int
}

func (l *followedLines) decodeLine(t *testing.T, decoder *json.Decoder) {
	var line struct {
		client.MergedAuditRead
		Log   string
		Index uint64
	}
	require.NoError(t, decoder.Decode(&line), "records so far: %v", l.recordCounts)
	if line.Log == "" {
		l.lastIndex++
		require.Equal(t, l.lastIndex, line.Index)
	}
	l.recordCounts[fmt.Sprintf("%s %s %s", line.Action, line.Operation, line.Target)] += max(line.ReplicaCount, 1)
}

// sendAuditedRequests returns the lowest recordCounts that its requests cause.
func sendAuditedRequests(t *testing.T, session *client.Session, name string) map[string]int {
	ownKey, foreignKey := "org1/default/"+name, "org2/default/"+name
	endtoend.PutValue(t, session, ownKey, []byte("value"))
	endtoend.RequireValue(t, session, ownKey, []byte("value"))
	_, err := session.Put(endtoend.NewContext(t), foreignKey, []byte("value"))
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = session.Delete(endtoend.NewContext(t), foreignKey)
	require.ErrorIs(t, err, client.ErrDenied)
	const quorumSize = 5
	return map[string]int{
		"put  " + ownKey: 1, "get  " + ownKey: quorumSize,
		"write put " + foreignKey: quorumSize, "write delete " + foreignKey: quorumSize,
	}
}

func TestAuditFollowContinuesWithoutGapAfterRestart(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	session, cursorPath := cluster.OpenSession(0), filepath.Join(t.TempDir(), "cursor")
	arguments := []string{"audit", "--follow", "--json", "--cursor-file", cursorPath, "--config", cluster.Companies[0].ClientConfigPath}
	lines := followedLines{recordCounts: map[string]int{}}
	for run := range 3 {
		expectedCounts := sendAuditedRequests(t, session, fmt.Sprint("while-stopped-", run))
		follower := exec.CommandContext(endtoend.NewContext(t), "heptad", arguments...)
		output, err := follower.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, follower.Start())
		decoder := json.NewDecoder(output)
		readUntil := func(expectedCounts map[string]int) {
			for record, count := range expectedCounts {
				for lines.recordCounts[record] < count {
					lines.decodeLine(t, decoder)
				}
			}
		}
		lines.decodeLine(t, decoder)
		readUntil(sendAuditedRequests(t, session, fmt.Sprint("while-running-", run)))
		readUntil(expectedCounts)
		require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
		for decoder.More() {
			lines.decodeLine(t, decoder)
		}
		require.NoError(t, follower.Wait())
	}
	require.LessOrEqual(t, lines.recordCounts["write delete org2/default/while-stopped-0"], endtoend.ReplicaCount)

	require.NoError(t, os.WriteFile(cursorPath, []byte(`{"company":"org2","last_index":1}`), 0o600))
	require.Contains(t, cluster.RunCommand(0, arguments...).Stderr, "is not an audit cursor of org1")
}
