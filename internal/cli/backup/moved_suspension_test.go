package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The moved data holds the genesis keys, of generation 0.
func TestSuspendedMemberHasRecoveredIfItInstalledKeysAfterMove(t *testing.T) {
	c := newTestCluster(t)
	movedPath, company := c.moveDataAside(false), c.loadCompany(0)
	hasRecoveredAt := func(generation uint64) bool {
		keys := company.genesis.Epoch.GetMemberKeys(0)
		keys.ActiveKey, keys.StandbyKey, keys.IsSuspended, keys.Generation = nil, nil, true, generation
		current := &history{}
		current.Epoch = company.genesis.Epoch
		return company.hasRecovered(current, filepath.Base(movedPath))
	}
	require.False(t, hasRecoveredAt(1), "a suspension without an installation")
	require.True(t, hasRecoveredAt(2))

	require.NoError(t, os.WriteFile(filepath.Join(movedPath, "keys", "damaged.key"), nil, 0o600))
	require.False(t, hasRecoveredAt(2), "an unreadable key may be of a later generation")
	require.NoError(t, os.RemoveAll(filepath.Join(movedPath, "keys")))
	require.False(t, hasRecoveredAt(2), "the move may have followed the suspension")
}
