package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestMemberRemovedDuringHandOverHasNoOverdueKey(t *testing.T) {
	f := startFixture(t, testFileLimit)
	genesis := f.genesis.Message
	status := node.Status{
		Epoch: f.genesis.Epoch, LogTime: time.Unix(0, genesis.TimeNs+3*genesis.Parameters.RotationIntervalNs),
		MemberStates: []*wire.MemberState{{KeysInstalledAtNs: genesis.TimeNs}, {}},
	}
	var overdue, removed wire.MemberReport
	f.addKeyHealth(&overdue, status, 0)
	f.addKeyHealth(&removed, status, 1)
	require.True(t, overdue.IsKeyOverdue)
	require.False(t, removed.IsKeyOverdue)
}
