package replica_test

import (
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

// failingNode fails once mustFail is set, as a node does that meets damage outside a block or a read.
type failingNode struct {
	replica.Node
	mustFail *atomic.Bool
}

func (n failingNode) TakeEffects(now time.Time) node.Effects {
	if n.mustFail.CompareAndSwap(true, false) {
		return node.Effects{Failure: mvcc.ErrCorrupt}
	}
	return n.Node.TakeEffects(now)
}

// reopenWithDamagedIndex makes a running replica rebuild its state, and returns once it serves again. It returns the
// Config of each node that the process has opened.
func (c *testCluster) reopenWithDamagedIndex(member int, beforeDamage func()) (configs []node.Config) {
	var mustFail atomic.Bool
	openedConfigs := make(chan node.Config, 100)
	dependencies := replica.NewDependencies()
	dependencies.OpenNode = func(config node.Config, now time.Time) (replica.Node, error) {
		opened, err := node.Open(config, now)
		openedConfigs <- config
		return failingNode{Node: opened, mustFail: &mustFail}, err
	}
	require.NoError(c.t, c.replicas[member].stop())
	c.startReplica(member, dependencies)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	c.requireRoundTrip("saved")
	_, err := c.session.RequestCheckpoint(c.ctx)
	require.NoError(c.t, err)
	c.waitForMember(member, func(status client.MemberStatus) bool {
		return status.Counters["notice.checkpoint_saved"] > 0
	})

	beforeDamage()
	paths, err := filepath.Glob(filepath.Join(c.Companies[member].Replica.DataDirectory, "current/state/*.index"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		disktest.FlipBit(c.t, vfs.Default, path, 20)
	}
	mustFail.Store(true)
	for len(configs) < 3 { // The first node, the one that rebuilds the state, and the one that serves again.
		select {
		case opened := <-openedConfigs:
			configs = append(configs, opened)
		case <-c.ctx.Done():
			require.FailNow(c.t, "the replica has not opened its disk again", "node_count=%d", len(configs))
		}
	}
	c.waitForMember(member, func(status client.MemberStatus) bool { return status.IsServing })
	return configs
}

func TestReopeningAfterDamageNeedsNoIssuer(t *testing.T) {
	const member = 3
	c := startCluster(t, time.Hour)
	configs := c.reopenWithDamagedIndex(member, func() { require.NoError(t, c.issuers[member].stop()) })
	require.True(t, configs[0].IssuerPosition.IsBefore(configs[2].IssuerPosition),
		"the disk must be compared with the last position of this process")
	require.NoError(t, c.replicas[2].stop())
	c.requireRoundTrip("needs the vote of the reopened replica")
}

func TestDamageCountersOutlastReopening(t *testing.T) {
	const member = 3
	c := startCluster(t, time.Hour)
	c.reopenWithDamagedIndex(member, func() {})
	settings, err := config.LoadReplica(c.Companies[member].Replica.ConfigPath)
	require.NoError(t, err)
	response, err := http.Get("http://" + settings.MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `heptad_replica_state_damage_total [1-9]`, string(metrics))
	require.Regexp(t, `heptad_replica_index_repairs_total [1-9]`, string(metrics))
}
