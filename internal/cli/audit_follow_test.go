package cli

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"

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

func TestAuditFollowerRetriesRefusalsForLoad(t *testing.T) {
	require.True(t, isTemporaryAuditError(client.ErrRateLimited))
	require.True(t, isTemporaryAuditError(client.ErrOverloaded))
	require.False(t, isTemporaryAuditError(client.ErrDenied))
}
