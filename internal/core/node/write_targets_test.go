package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestW7CoversAllThatACommandChanges(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 4, SpareCount: 1})
	excluded, other, candidate := cluster.Companies[3], cluster.Companies[0], cluster.Companies[4]
	entry := candidate.BuildEntry(cluster.Time)
	entry.Member.ReplacedCompany = "org4"
	addition := wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}})
	members, err := cluster.Genesis.Epoch.ApplyStep(&wire.MemberListStep{Sequence: 1, Change: addition})
	require.NoError(t, err)

	buildApproval := func(change *wire.ClusterChange) *wire.RequestBody {
		approve := &wire.MembershipCommand_Approve{Approve: &wire.Approve{Change: wire.Encode(change)}}
		return &wire.RequestBody{MembershipCommand: wire.Encode(&wire.MembershipCommand{Kind: approve})}
	}
	buildInstall := func(owner *pkitest.Company) *wire.RequestBody {
		install := &wire.MembershipCommand_InstallKeys{InstallKeys: &wire.InstallKeys{}}
		return &wire.RequestBody{
			SignerChain:       owner.IssueSigningKey(cluster.Genesis.Epoch.BuildClaim(), cluster.Time, time.Hour).Chain,
			MembershipCommand: wire.Encode(&wire.MembershipCommand{Kind: install}),
		}
	}
	removal := &wire.ClusterChange_RemoveMember{RemoveMember: "org4"}
	newRoot := &wire.ClusterChange_ReplaceRoot{ReplaceRoot: excluded.BuildEntry(cluster.Time)}
	quota := &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org4"}}
	confirm := &wire.Operation{Kind: &wire.Operation_ConfirmTrust{ConfirmTrust: &wire.ConfirmTrust{}}}
	exclusionReads := []string{"own get", "grants", "members"}
	for name, testCase := range map[string]struct {
		body         *wire.RequestBody
		refusedReads []string
	}{
		"removal":     {buildApproval(&wire.ClusterChange{Kind: removal}), exclusionReads},
		"new root":    {buildApproval(&wire.ClusterChange{Kind: newRoot}), exclusionReads},
		"replacement": {buildInstall(candidate), exclusionReads},
		"quota":       {buildApproval(&wire.ClusterChange{Kind: quota}), []string{"members"}},
		"rotation":    {buildInstall(excluded), nil},
		"confirmation": {
			&wire.RequestBody{Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{confirm}})},
			[]string{"own get", "other get", "grants", "members"},
		},
	} {
		testCase.body.DeadlineNs = cluster.Time.UnixNano()
		writes := &PreparedWrites{maxClockSkew: time.Second}
		writes.AddBlock(&operation.Block{
			BlockHeader: operation.BlockHeader{Sequence: 2, Time: cluster.Time.Add(-time.Minute).UnixNano()},
			Requests:    []*operation.Request{{Body: testCase.body, Writes: []operation.Write{{Body: testCase.body}}}},
		}, members, time.Time{})
		var refusedReads []string
		checkRead := func(readName string, reader *pkitest.Company, query *wire.Query) {
			if writes.CheckRead(reader.Operator.Identity, query, 1, cluster.Time.Add(2*time.Second)) != nil {
				refusedReads = append(refusedReads, readName)
			}
		}
		get := &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: "org1/shared/key"}}}
		namespace := &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: "org1/shared"}}
		checkRead("own get", excluded, get)
		checkRead("other get", other, get)
		checkRead("grants", other, &wire.Query{Kind: namespace})
		checkRead("members", other, &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}})
		require.Equal(t, testCase.refusedReads, refusedReads, name)
	}
}
