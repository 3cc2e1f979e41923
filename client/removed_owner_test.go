package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRewrapOmitsUnconfirmedKeyOfRemovedOwner(t *testing.T) {
	removal := &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}
	members, err := pkitest.NewCluster(pkitest.Options{MemberCount: 5}).Genesis.Epoch.ApplyStep(&wire.MemberListStep{Sequence: 1, Change: wire.Encode(removal)})
	require.NoError(t, err)
	wrapper := &versionWrapper{
		session:    &Session{client: &Client{trust: &Trust{getMembers: func() *membership.MemberList { return members }}}},
		isSelected: func(*wire.Recipient) bool { return true },
	}
	recipients := []*wire.Recipient{{Company: "org5", IsUnconfirmed: true}, {Company: "org1", IsUnconfirmed: true}, {Company: "org5", IsRecovery: true}}
	require.Equal(t, recipients[1:], wrapper.selectRecipients(&wire.Namespace{Recipients: recipients}))
}
