package issuer

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSlowClusterLosesNoWithdrawalOfAdministrator(t *testing.T) {
	t.Parallel()
	const otherNamespace = "org1/other"
	f := newFixture(t)
	f.stopService()
	f.settings.DataDirectory = t.TempDir()
	journal := NewJournal(f.settings.DataDirectory, f.cluster.Genesis.ClusterID)
	f.readCluster = func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
		time.Sleep(journalAdmissionTimeout)
		result := &wire.QueryResult{Code: wire.Code_CODE_OK, Permissions: restore.PermissionWrite}
		if query.GetPermissions().GetName() != otherNamespace {
			result.Permissions |= restore.PermissionAdmin
		}
		return result, ctx.Err()
	}
	f.startService(maxConnectionCount)
	var changes []*wire.TrustChange
	for index := range issuerapi.MaxBatchSize {
		changes = append(changes, &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Namespace: fmt.Sprint("org1/", index)})
	}

	administrator := f.issueCredential(pki.RoleWorkload, "lead")
	require.NoError(t, f.caller.JournalWithdrawals(t.Context(), administrator, 1, changes))
	changes[0].Namespace = otherNamespace
	require.ErrorIs(t, f.caller.JournalWithdrawals(t.Context(), administrator, 2, changes[:2]), issuerapi.ErrDenied)
	entries, _, err := journal.ReadEntries(time.Unix(0, 0))
	require.NoError(t, err)
	require.Len(t, entries, 2) // The first marks the start of the journal.
	require.Len(t, entries[1].Changes, len(changes))
}

func TestJournalIsIncompleteAfterItMayHaveMissedWithdrawal(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.stopService()
	f.settings.DataDirectory = t.TempDir()
	f.readCluster = func(context.Context, *wire.Query) (*wire.QueryResult, error) {
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	}
	f.startService(maxConnectionCount)
	isCompleteSince := func(since time.Time) bool {
		_, isComplete, err := NewJournal(f.settings.DataDirectory, f.cluster.Genesis.ClusterID).ReadEntries(since)
		require.NoError(t, err)
		return isComplete
	}
	for name, missWithdrawal := range map[string]func(){
		"restart": func() {
			stopTime := time.Now()
			f.stopService()
			f.startService(maxConnectionCount)
			require.True(t, isCompleteSince(stopTime), "the cluster may have stopped before the issuer")
			_, err := f.service.readOwnWrappingKeys(t.Context())
			require.NoError(t, err)
		},
		"refusal": func() {
			changes := []*wire.TrustChange{{Kind: wire.TrustKind_TRUST_KIND_BLOCK, Namespace: "org1/default"}}
			err := f.caller.JournalWithdrawals(t.Context(), f.issueCredential(pki.RoleWorkload, "lead"), 1, changes)
			require.ErrorIs(t, err, issuerapi.ErrDenied)
		},
	} {
		sourceTime := time.Now()
		require.True(t, isCompleteSince(sourceTime), name)
		missWithdrawal()
		require.False(t, isCompleteSince(sourceTime), name)
	}
}
