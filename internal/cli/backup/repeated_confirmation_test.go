package backup

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/wire"
)

// recordingCluster has no holds, and records the principals of the withdrawals that it receives.
type recordingCluster struct {
	sequence   uint64
	principals []string
	grants     []client.ScopedGrant
}

func (r *recordingCluster) ListGrants(context.Context, client.GrantFilter) ([]client.ScopedGrant, error) {
	return r.grants, nil
}

func (r *recordingCluster) ReadHoldPage(context.Context, []byte) ([]byte, error) { return nil, nil }

func (r *recordingCluster) RevokeUnconfirmedKeys(context.Context, []byte) error { return nil }

func (r *recordingCluster) ConfirmTrust(_ context.Context, encoded, _ []byte) (client.WriteResult, error) {
	statement := &wire.TrustStatement{}
	err := statement.UnmarshalVT(encoded)
	for _, change := range statement.Changes {
		if change.Principal != "" && change.Basis != wire.TrustBasis_TRUST_BASIS_CLEARED {
			r.principals = append(r.principals, change.Principal)
		}
	}
	r.sequence++
	return client.WriteResult{Sequence: r.sequence}, err
}

func TestConfirmationSendsEachJournaledWithdrawalOnce(t *testing.T) {
	c := newTestCluster(t)
	const held, redundant = "spiffe://org1.example/held", "spiffe://org1.example/redundant"
	const forgotten, omitted = "spiffe://org1.example/forgotten", "spiffe://org1.example/omitted"
	buildLimit := func(principal string) *wire.TrustChange {
		return &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Company: "org1", Namespace: "org1/default", Principal: principal,
		}
	}
	writeJournal := func(principals ...string) string {
		directory := t.TempDir()
		for _, principal := range principals {
			entry := &wire.JournalEntry{Changes: []*wire.TrustChange{buildLimit(principal)}, Sequence: 2}
			require.NoError(t, issuer.NewJournal(directory, c.genesis.ClusterID).AppendEntry(entry))
		}
		return directory
	}
	directories := []string{writeJournal(held, redundant), writeJournal(forgotten, omitted)}
	planned := c.planEarlierSource([]*operation.Request{c.signGrant(held, true, false)}, nil).approveByMembers(1, 2, 3)
	approval := ApprovalOptions{StatementOptions: StatementOptions{JournalDirectories: directories[:1]}}
	require.NoError(t, planned.approvePlan(0, approval))
	require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))

	confirmer, err := c.loadCompany(0).NewConfirmer(c.getPath(0, provisioning.RootFile), c.now)
	require.NoError(t, err)
	cluster, omittedIDs := &recordingCluster{}, []string{restore.ComputeHoldID(buildLimit(omitted))}
	for _, clearedIDs := range [][]string{omittedIDs, omittedIDs, nil} {
		options := ConfirmOptions{StatementOptions: StatementOptions{JournalDirectories: directories}, ClearedIDs: clearedIDs}
		_, err := confirmer.ConfirmTrust(t.Context(), cluster, options)
		require.NoError(t, err)
		require.Equal(t, []string{forgotten}, cluster.principals)
	}

	// A further restore keeps what was sent, but not what was left out.
	nextPlan := *planned.plan
	nextPlan.PreviousID, nextPlan.RestorePlan = confirmer.genesis.ClusterID, &wire.RestorePlan{}
	confirmed, _, err := confirmer.readJournals(&nextPlan, nil, nil)
	require.NoError(t, err)
	require.Len(t, confirmed, 1)
	require.Equal(t, forgotten, confirmed[0].Principal)
}

func TestConfirmationSendsJournalOfUnusedApproval(t *testing.T) {
	c := newTestCluster(t)
	directory := t.TempDir()
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{newRevocation(stalePrincipal)}, Sequence: 2}
	require.NoError(t, issuer.NewJournal(directory, c.genesis.ClusterID).AppendEntry(entry))
	options := StatementOptions{JournalDirectories: []string{directory}}
	planned := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	require.NoError(t, planned.approvePlan(0, ApprovalOptions{StatementOptions: options}))
	planned.approvals = planned.approvals[:len(quorumMembers)]
	require.NoError(t, os.Remove(provisioning.BuildRestoreApprovalPath(c.loadCompany(0).directory, planned.plan)))
	require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))

	confirmer, err := c.loadCompany(0).NewConfirmer(c.getPath(0, provisioning.RootFile), c.now)
	require.NoError(t, err)
	cluster := &recordingCluster{}
	_, err = confirmer.ConfirmTrust(t.Context(), cluster, ConfirmOptions{StatementOptions: options})
	require.NoError(t, err)
	require.Equal(t, []string{stalePrincipal}, cluster.principals)
}
