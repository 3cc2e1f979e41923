package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restoreAfter restores the head with a plan that is delay later. It keeps the cluster ID, and has no approvers.
func (f *fixture) restoreAfter(delay time.Duration) {
	require.NoError(f, f.machine.PersistHead(nil))
	source := f.machine.database.OpenDurableSnapshot()
	digest, genesis := source.Digest, *f.Genesis
	source.Release()
	f.machine.database.Close()
	f.now = f.now.Add(delay)
	plan := &wire.RestorePlan{RulesRevision: uint32(rules.Current), StateDigest: digest[:], TimeNs: f.now.UnixNano()}
	genesis.Restore = &membership.Restore{Plan: &membership.RestorePlan{RestorePlan: plan, Members: genesis.Epoch.MemberList, OriginID: genesis.ClusterID}}
	genesis.Restore.Keys = genesis.Epoch.Keys
	for _, keys := range genesis.Message.Members {
		approval := &wire.RestoreApprovalBody{Keys: keys, Statement: &wire.TrustStatement{IsConfirmation: true}}
		genesis.Restore.Approvals = append(genesis.Restore.Approvals, approval)
	}
	require.NoError(f, ApplyRestore(f.store, &genesis))
	var err error
	f.machine, err = Open(f.store, &genesis)
	require.NoError(f, err)
}

func TestAgeOfRestoredSourceIsNoRunningTime(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildExpiringPut(testKey, time.Hour), f.buildExpiringPut(testKey+"2", time.Hour))
	f.restoreAfter(2 * expiredKeyRetention)
	f.advanceTime(time.Second)
	f.applyOperations(buildUndelete(testKey + "2"))
	f.readAsOwner(buildGet(testKey+"2", 0))
	f.advanceTime(time.Hour + expiredKeyRetention - time.Second - 1)
	f.readAsOwner(buildMetadataQuery(testKey))
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildMetadataQuery(testKey))
}
