package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestAuditFollowerSkipsEntriesOnlyAfterTimeout(t *testing.T) {
	var output strings.Builder
	stream := &auditStream{output: bufio.NewWriter(&output), encoder: json.NewEncoder(&output)}
	follower := auditFollower{stream: stream, cursor: auditCursor{Company: "org1"}}
	gap := client.AuditGap{FirstIndex: 3, LastIndex: 5}
	require.ErrorIs(t, follower.printGap(gap), errAuditGap)
	require.Empty(t, output.String())
	follower.gapStartTime = follower.gapStartTime.Add(-auditGapTimeout)
	require.NoError(t, follower.printGap(gap))
	require.JSONEq(t, `{"company":"org1","action":"gap","first_index":3,"last_index":5}`, output.String())
}

func TestAuditStreamWritesOnlyCompleteLines(t *testing.T) {
	var output strings.Builder
	stream := &auditStream{output: bufio.NewWriterSize(&output, auditOutputBufferBytes)}
	stream.encoder = json.NewEncoder(stream.output)
	for output.Len() == 0 {
		require.NoError(t, stream.printLine(strings.Repeat("a", 1000)))
	}
	require.True(t, strings.HasSuffix(output.String(), "\n"))
}

func TestRestartedAuditFollowerKeepsFirstSelection(t *testing.T) {
	cursorPath, firstSince := filepath.Join(t.TempDir(), "cursor"), time.Unix(1000, 0).UTC()
	stream := &auditStream{call: &invocation{command: &cobra.Command{}}, output: bufio.NewWriter(io.Discard)}
	for _, options := range []client.AuditOptions{{Since: firstSince}, {Since: time.Now(), LastCount: 1}} {
		follower := auditFollower{stream: stream, cursorPath: cursorPath, options: options}
		require.NoError(t, follower.loadCursor("org1"))
		require.Equal(t, client.AuditOptions{Since: firstSince}, follower.options)
		require.Equal(t, firstSince, follower.cursor.Reads.Since)
	}
}

func TestAuditFollowerRetriesRefusalsForLoad(t *testing.T) {
	require.True(t, isTemporaryAuditError(client.ErrRateLimited))
	require.True(t, isTemporaryAuditError(client.ErrOverloaded))
	require.False(t, isTemporaryAuditError(client.ErrDenied))
}
