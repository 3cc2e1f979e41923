package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// undeleteAfterExpiry sends the undelete of a rollback, which executes after the version's explicit expiry.
func undeleteAfterExpiry(t *testing.T, revision rules.Revision) (f *fixture, expiresAtNs int64) {
	options := pkitest.Options{MemberCount: 4, HasBaseRules: revision == rules.Base}
	f = newEmptyFixture(t, pkitest.NewCluster(options), mvcc.NewMemoryStore())
	f.rules = revision
	f.installDataKey(f.owner, testNamespace)
	put, undelete := f.buildExpiringPut(testKey, time.Minute), buildUndelete(testKey)
	f.applyOperations(put, buildDelete(testKey))
	f.advanceTime(time.Minute + time.Second)
	undelete.GetUndelete().KeepsExplicitExpiry = true
	f.applyOperations(undelete)
	return f, put.GetPut().ExpiresAtNs
}

func TestUndeleteCanKeepExplicitExpiryThatHasPassed(t *testing.T) {
	f, expiresAtNs := undeleteAfterExpiry(t, rules.Current)
	for range 2 { // Before and after its timer.
		version := f.readVersion(1)
		require.True(t, version.IsDeleted)
		require.False(t, version.HasDefaultExpiry)
		require.Equal(t, expiresAtNs, version.DeletionTimeNs)
		f.advanceTime(time.Second)
	}
	f, _ = undeleteAfterExpiry(t, rules.Base)
	require.Zero(t, f.readVersion(1).DeletionTimeNs)
}
