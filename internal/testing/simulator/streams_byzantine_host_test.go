//go:build streams

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR5RevokedReaderCannotReuseFloorOfEarlierFrame(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	first := h.buildReadFrame(0, revokedSession)
	require.NotNil(t, callMember(t, h, first, "").GetReadReply())
	requireRevokedSession(t, h)

	other := h.buildReadFrame(1, revokedSession)
	other.GetRead().Number = first.GetRead().Number
	require.Equal(
		t,
		wire.RefusalReason_REFUSAL_REASON_INVALID,
		callMember(t, h, other, "").GetRefusal().GetReason(),
		"R5 violated: other reads got the floor of an earlier frame",
	)

	for range wire.MaxFrameUseCount - 1 {
		require.NotNil(t, callMember(t, h, first, "").GetReadReply())
	}
	require.Equal(
		t,
		wire.RefusalReason_REFUSAL_REASON_INVALID,
		callMember(t, h, first, "").GetRefusal().GetReason(),
		"R5 violated: a frame has no limit of uses",
	)
}
