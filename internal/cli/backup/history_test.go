package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	savedPrincipal = "spiffe://org1.example/saved"
	stalePrincipal = "spiffe://org1.example/stale"
)

func (r *testRestore) requireOnlySavedGrant() { r.requireRestoredGrants(savedPrincipal + " read") }

func TestRestorePrefersLaterViewToLongerLock(t *testing.T) {
	for name, isDecided := range map[string]bool{"decided": true, "locked": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.buildBlock(nil)
			stale, saved := c.buildBlock(first, c.signGrant(stalePrincipal, true, false)), c.buildBlock(first, c.signGrant(savedPrincipal, true, false))
			laterView := c.buildLockRecords(1, saved)
			if isDecided {
				laterView = c.buildDecisionRecords(1, saved)
			}
			c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, stale), c.buildLockRecords(0, c.buildBlock(stale)))
			c.writeWAL(1, c.buildDecisionRecords(0, first), laterView)
			stalePath, currentPath := c.exportDisk(0, mvcc.Latest), c.exportDisk(1, mvcc.Latest)

			_, err := c.loadCompany(0).Export(t.Context(), filepath.Join(t.TempDir(), "export"), stale.Sequence, nil)
			require.ErrorContains(t, err, "its last decision at 1", "a lock must not confirm a state")
			require.ErrorContains(t, c.planRestore(0, stalePath).approvePlan(1, ApprovalOptions{}), "does not hold that block")
			require.Equal(t, currentPath, c.planRestore(0, currentPath, stalePath).source.GetPath())
			if isDecided {
				pathWithoutView := c.exportDisk(1, saved.Sequence)
				require.Equal(t, pathWithoutView, c.planRestore(0, stalePath, pathWithoutView).source.GetPath())
			}
			c.planRestore(0, stalePath, currentPath).approveByMembers(quorumMembers...).requireOnlySavedGrant()
		})
	}
}

func TestLockedBlockThatAnotherDiskDecidedIsRestored(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	saved := c.buildBlock(first, c.signGrant(savedPrincipal, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, saved))
	c.writeWAL(1, c.buildDecisionRecords(0, first, saved), c.buildDecisionRecords(1, c.buildBlock(saved)))
	c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...).requireOnlySavedGrant()
}

func TestExportKeepsEarlierLockIfLastLockedBlockWasNotLogged(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	saved := c.buildBlock(first, c.signGrant(savedPrincipal, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, saved), c.buildLockRecords(0, c.buildBlock(saved))[1:])
	c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...).requireOnlySavedGrant()
}

func TestLockedBlocksNeedTheirCertificate(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	locked, other := c.buildBlock(first), c.buildBlock(first, c.signGrant(stalePrincipal, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	summary := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).source.history.Summary
	for name, alter := range map[string]func(*wire.LogTail){
		"":              func(*wire.LogTail) {},
		"view":          func(tail *wire.LogTail) { tail.Certificate.Ballot.View++ },
		"other block":   func(tail *wire.LogTail) { tail.Blocks[0] = other.Encoded },
		"further block": func(tail *wire.LogTail) { tail.Blocks = append(tail.Blocks, c.buildBlock(locked).Encoded) },
		"no block":      func(tail *wire.LogTail) { tail.Blocks = nil },
		"no lock":       func(tail *wire.LogTail) { tail.Certificate = nil },
	} {
		tail := &wire.LogTail{Certificate: c.buildCertificate(wire.Phase_PHASE_PREPARE, 0, locked), Blocks: [][]byte{locked.Encoded}}
		alter(tail)
		_, err := verifyHistory(summary, tail)
		require.Equal(t, name == "", err == nil, "%s: %v", name, err)
	}
}
