package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/audit"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPlanNamesEveryEarlierCluster(t *testing.T) {
	c := newTestCluster(t)
	restore, expected := c.planEarlierSource(nil, nil), []wire.Digest{c.genesis.ClusterID}
	for range 3 {
		c.now = c.now.Add(time.Second)
		restore.approveByMembers(quorumMembers...)
		for _, member := range quorumMembers {
			require.NoError(t, restore.applyRestore(member, ApplyOptions{SourcePath: restore.source.GetPath()}))
		}
		genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.approvals)
		require.NoError(t, err)
		restore, expected = c.planRestore(0, c.exportDisk(0, mvcc.Latest)), append(expected, genesis.ClusterID)
		require.Equal(t, expected, restore.plan.ListEarlierClusterIDs())
		require.Greater(t, restore.plan.GetNumberFloor(), genesis.Restore.GetNumberFloor()+audit.AnchorInterval)
	}
}
