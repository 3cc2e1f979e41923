package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzApplyStep(f *testing.F) {
	genesis := pkitest.NewCluster(pkitest.Options{MemberCount: 5}).Genesis
	members := genesis.Epoch.MemberList
	for _, change := range []*wire.ClusterChange{
		{},
		{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org2"}},
		{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: &wire.Member{Name: "org1", ClientAddress: "127.0.0.1:1", PeerAddress: "127.0.0.1:2"}}},
		{Kind: &wire.ClusterChange_AddMember{AddMember: &wire.CompanyEntry{Member: members.Members[0]}}},
		{Kind: &wire.ClusterChange_ReplaceRoot{ReplaceRoot: &wire.CompanyEntry{Member: members.Members[0]}}},
	} {
		f.Add(wire.Encode(change), uint32(1))
	}
	f.Fuzz(func(t *testing.T, change []byte, promotedMember uint32) {
		step := &wire.MemberListStep{Sequence: 9, Change: change, PromotedMember: promotedMember}
		_, err := members.VerifyStep(genesis.ClusterID, step)
		require.Error(t, err, "the step has no approval, and the list has no candidate")
		next, err := members.ApplyStep(step)
		if err != nil {
			return
		}
		require.Equal(t, members.Version+1, next.Version)
		decoded, err := membership.DecodeMemberList(next.Encoded)
		require.NoError(t, err)
		require.Equal(t, next.Digest, decoded.Digest)
	})
}
