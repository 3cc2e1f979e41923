package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The roots have signed the keys of a restore, so those name no CA. The others then revoke some other certificate.
func TestRebuildingReplicaOfRestoredClusterAcceptsCorrectPeers(t *testing.T) {
	t.Parallel()
	s, absentMember := restoreWithAbsentMember(t)
	s.Kill(absentMember) // Its later keys would name a CA.
	waitUntil(t, s, func() bool { return s.grants.publishedCount == len(s.companies) })
	requireSavedPut(t, s, 0)
	for member := 1; member < 4; member++ { // Member 0 owns the clients' data keys.
		if member != absentMember {
			unrelated := &membership.Identity{Member: member}
			unrelated.Fingerprints = []wire.Digest{{1}}
			waitForCode(t, s, s.revokeCertificate(s.companies[member], unrelated), wire.Code_CODE_OK)
		}
	}
	require.NoError(t, s.RunFor(time.Second))
	s.Kill(0)
	s.machines[0].disk.store = mvcc.NewMemoryStore()
	s.Start(0)
	waitUntil(t, s, func() bool { return s.GetStatus(0).IsVoting })
}
