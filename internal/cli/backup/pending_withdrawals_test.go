package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestEnterKeepsJournaledRevocationForConfirmation(t *testing.T) {
	c := newTestCluster(t)
	revocation := newRevocation("spiffe://org5.example/revoked")
	revocation.Company = "org5"
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{revocation}, Sequence: 2}
	require.NoError(t, c.openJournal(lastMember).AppendEntry(entry))
	genesis, trustPath := c.restoreAndReadmitLastMember()
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	pending, err := c.loadCompany(lastMember).loadPendingWithdrawals()
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Len(t, pending, 1) })
}

func TestPendingWithdrawalFromOwnDiskIsValidInConfirmation(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, []*operation.Request{c.signRevocation(stalePrincipal)})
	restore.approveByMembers(1, 2, 3, 4)
	require.NoError(t, restore.applyRestore(0, ApplyOptions{SourcePath: restore.source.GetPath()}))
	pending, err := c.loadCompany(0).loadPendingWithdrawals()
	require.NoError(t, err)
	require.Len(t, pending, 1)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, restore.plan.Members.IsValidChange(pending[0]), "basis=%s", pending[0].Basis)
	})
}
