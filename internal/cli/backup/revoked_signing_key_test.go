package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRestoreReinstatesNoSigningKeyOfItsSource(t *testing.T) {
	for name, member := range map[string]int{"approver": 1, "other company": lastMember} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			revoke := &wire.RevokeKey{Member: uint32(member), PublicKey: c.signers[member].GetPublicKey()}
			lostRequests := []*operation.Request{c.signCommand(0, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: revoke}})}
			c.planEarlierSource(nil, lostRequests).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
				identity, err := machine.VerifyChain(c.genesis.Message.Members[member].ActiveKey, c.now, pki.RoleReplicaSigning)
				require.NoError(t, err)
				require.ErrorIs(t, machine.CheckBinding(&membership.Binding{Member: member, Channel: identity, Signing: identity}), state.ErrKeyRetired)
			})
		})
	}
}
