package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// DecodeMessage runs on the sender's goroutine, so an invalid step yields no event for the node's.
func TestMemberListStepIsVerifiedBeforeItReachesNode(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	replica, err := openNode(cluster, nil, nil)
	require.NoError(t, err)
	step := &wire.MemberListStep{Change: []byte{1}, Approvals: []*wire.SignedApproval{{Chain: cluster.Companies[0].Operator.Chain}}}
	decodeStep := func(baseVersion uint64) error {
		_, err := replica.DecodeMessage(0, &wire.PeerMessage{Body: &wire.PeerMessage_NextMemberList{NextMemberList: &wire.NextMemberList{BaseVersion: baseVersion, Step: step}}})
		return err
	}
	require.ErrorIs(t, decodeStep(0), node.ErrInvalidMessage)
	require.ErrorIs(t, decodeStep(0), membership.ErrInvalidApproval)
	require.NoError(t, decodeStep(1), "a step from another list is not verified")
}
