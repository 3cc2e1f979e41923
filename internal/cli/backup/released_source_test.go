package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// approveWithoutRoots returns the genesis of a restore of source. A fixture has only one root, so nothing is signed.
func (f releasedFixture) approveWithoutRoots(t *testing.T, source *File) *membership.Genesis {
	plan, err := membership.DecodeRestorePlan(wire.Encode(f.buildPlan(source, source.Time.Add(time.Second))))
	require.NoError(t, err)
	genesis, epoch := *f.genesis, *f.genesis.Epoch
	epoch.MemberList, epoch.Keys = plan.Members, nil
	genesis.Epoch, genesis.Restore = &epoch, &membership.Restore{Plan: plan, Keys: f.genesis.Epoch.Keys}
	for member := range plan.Members.Members {
		var approval *wire.RestoreApprovalBody
		if plan.Members.IsVoter(member) && member < len(genesis.Message.Members) {
			statement := &wire.TrustStatement{TimeS: plan.TimeNs / int64(time.Second)}
			approval = &wire.RestoreApprovalBody{Keys: genesis.Message.Members[member], Statement: statement}
		}
		epoch.Keys, genesis.Restore.Approvals = append(
			epoch.Keys,
			&wire.MemberKeys{},
		), append(
			genesis.Restore.Approvals,
			approval,
		)
	}
	return &genesis
}

// readOwnersView returns org1's keys in org1/default with their ciphertexts, and its scopes that have grants.
func readOwnersView(t *testing.T, machine *state.Machine) (values map[string]string, scopes []*wire.ScopeGrants) {
	operator := &membership.Identity{
		Identity: pki.Identity{ID: "spiffe://org1.example/heptad/operator/admin", Role: pki.RoleOperator},
	}
	readQuery := func(query *wire.Query) *wire.QueryResult {
		answer, err := machine.Read(operator, query, mvcc.Latest)
		require.NoError(t, err)
		result := &wire.QueryResult{}
		require.NoError(t, result.UnmarshalVT(answer.Result))
		return result
	}
	values = map[string]string{}
	list := &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}}
	for _, name := range readQuery(list).List.Names {
		if value := readQuery(
			wire.NewGetQuery("org1/default/"+strings.TrimPrefix(name, "org1/default/"), 0),
		).Value; value.GetVersion().GetDeletionTimeNs() == 0 {
			values[name] = string(value.GetCiphertext())
		}
	}
	view, err := machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(t, err)
	defer view.Release()
	_, scopes, err = state.ListOwnedAccess(view, "org1", time.Unix(0, 0))
	require.NoError(t, err)
	return values, scopes
}

func TestReleasedBackupRestoresItsDataAndNoGrant(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f releasedFixture) {
		source, err := f.OpenSource(f.buildPath("certified.backup"))
		require.NoError(t, err)
		defer source.Close()
		content, err := f.ExportAccess(t.Context(), source.GetPath(), "", source.Time)
		require.NoError(t, err)
		require.Contains(t, string(content), "[[grant]]")

		genesis := f.approveWithoutRoots(t, source)
		require.NoError(t, f.useStore(f.buildPath("copy"), f.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
			require.NoError(t, source.copyInto(t.Context(), store, f.genesis, nil))
			machine, err := state.Open(store, f.genesis)
			require.NoError(t, err)
			expected, scopes := readOwnersView(t, machine)
			require.NotEmpty(t, strings.Join(slices.Collect(maps.Values(expected)), ""))
			require.NotEmpty(t, scopes)
			machine.GetDatabase().Close()

			require.NoError(t, state.ApplyRestore(store, genesis))
			machine, err = state.Open(store, genesis)
			require.NoError(t, err)
			defer machine.GetDatabase().Close()
			head := machine.GetHead()
			execution, err := machine.Execute(operation.NewBlock(operation.BlockHeader{ // It upgrades the records.
				Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time,
			}, nil))
			require.NoError(t, err)
			actual, scopes := readOwnersView(t, machine)
			require.Equal(t, expected, actual)
			require.Empty(t, scopes)
			if execution.Checkpoint != nil {
				return machine.PersistHead([]*mvcc.PendingCheckpoint{execution.Checkpoint})
			}
			return nil
		}))
	})
}
