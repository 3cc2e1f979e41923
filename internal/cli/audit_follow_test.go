package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestAuditFollowerSkipsEntriesOnlyAfterTimeout(t *testing.T) {
	var output strings.Builder
	follower := auditFollower{stream: &auditStream{encoder: json.NewEncoder(&output)}, cursor: auditCursor{Company: "org1"}}
	gap := client.AuditGap{FirstIndex: 3, LastIndex: 5}
	require.ErrorIs(t, follower.printGap(gap), errAuditGap)
	require.Empty(t, output.String())
	follower.gapStartTime = follower.gapStartTime.Add(-auditGapTimeout)
	require.NoError(t, follower.printGap(gap))
	require.JSONEq(t, `{"company":"org1","action":"gap","first_index":3,"last_index":5}`, output.String())
}

func TestAuditFollowerRetriesRefusalsForLoad(t *testing.T) {
	require.True(t, isTemporaryAuditError(client.ErrRateLimited))
	require.True(t, isTemporaryAuditError(client.ErrOverloaded))
	require.False(t, isTemporaryAuditError(client.ErrDenied))
}
