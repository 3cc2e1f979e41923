package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A thief of the issuer can journal the revocation of any CA, so that of the one in service stays unverified.
func TestJournaledRevocationOfReplacedAuthorityIsAttested(t *testing.T) {
	c := newTestCluster(t)
	journalRevocation := func() *wire.TrustChange {
		authorities, err := c.loadCompany(0).listAuthorities(nil)
		require.NoError(t, err)
		change := authorities[0]
		change.Kind = wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE
		require.NoError(t, c.openJournal(0).AppendEntry(&wire.JournalEntry{Changes: authorities, Sequence: 2}))
		return change
	}
	planned, replaced := c.planEarlierSource(nil, nil), journalRevocation()
	directory, rootPath := c.getPath(0), c.getPath(0, provisioning.RootFile)
	_, err := provisioning.ScheduleRevocations(directory, rootPath, provisioning.RevokeReplaced, c.now)
	require.NoError(t, err)
	require.NoError(t, provisioning.ReissueCredentials(directory, rootPath, c.now))
	current := journalRevocation()

	requireBases := func(changes []*wire.TrustChange) {
		bases := map[string]wire.TrustBasis{}
		for _, change := range changes {
			bases[FormatRevocation(change)] = change.Basis
		}
		require.Equal(t, wire.TrustBasis_TRUST_BASIS_ATTESTED, bases[FormatRevocation(replaced)])
		require.Equal(t, wire.TrustBasis_TRUST_BASIS_UNVERIFIED, bases[FormatRevocation(current)])
	}
	statement, err := c.loadCompany(0).buildStatement(planned.plan, planned.source, nil, ApprovalOptions{}, c.now)
	require.NoError(t, err)
	requireBases(statement.Changes)

	require.NoError(t, planned.approveByMembers(1, 2, 3, 4).applyRestore(0, ApplyOptions{}))
	confirmer, err := c.loadCompany(0).NewConfirmer(rootPath, c.now)
	require.NoError(t, err)
	changes, err := confirmer.ConfirmTrust(t.Context(), &recordingCluster{}, ConfirmOptions{})
	require.NoError(t, err)
	requireBases(changes)
}
