package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// bindThief stops member's replica, and gives receiver a binding and a status in its name.
func bindThief(t *testing.T, s *Simulation, member, receiver int, binding *membership.Binding) {
	t.Helper()
	s.Kill(member)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	running := s.machines[receiver].process
	running.handleEvent(node.PeerBound{Member: member, Binding: binding, IsNewConnection: true})
	status := &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{}}}
	event, err := running.node.DecodeMessage(member, status)
	require.NoError(t, err)
	running.handleEvent(event)
}

func TestK3PeerBindingAndItsStatementsEnd(t *testing.T) {
	t.Parallel()
	const receiver, stolen = 1, 6
	for _, cause := range []string{"expiry", "revocation", "retirement", "revocation in a snapshot"} {
		t.Run(cause, func(t *testing.T) {
			s := startCluster(t, 7)
			owner, binding := s.companies[stolen], *s.machines[stolen].process.binding
			binding.Signing = owner.ActiveKey.Identity
			if cause == "expiry" {
				binding.NotAfter = s.GetTime().Add(100 * time.Millisecond)
			}
			bindThief(t, s, stolen, receiver, &binding)
			require.NotNil(t, s.GetStatus(receiver).Peers[stolen].Status)
			switch cause {
			case "revocation":
				waitForCode(t, s, s.revokeCertificate(owner, binding.Channel), wire.Code_CODE_OK)
			case "retirement":
				waitForCode(t, s, s.RevokeKey(0, stolen, binding.Signing.PublicKey), wire.Code_CODE_OK)
			case "revocation in a snapshot":
				dropMessages(s, func(packet Packet) bool {
					return packet.To == receiver && isMessageKind(packet, "commit", "log_response")
				})
				waitForCode(t, s, s.revokeCertificate(owner, binding.Channel), wire.Code_CODE_OK)
				writeUntilCheckpoint(t, s, 0)
				waitUntil(t, s, func() bool { return hasNotice(s, receiver, node.NoticeSnapshotInstalled, "C2") })
			}
			require.NoError(t, s.RunFor(400*time.Millisecond))
			require.False(t, s.GetStatus(receiver).Peers[stolen].IsBound, "K3 violated: the binding has not ended")
			require.Nil(t, s.GetStatus(receiver).Peers[stolen].Status, "K6 violated: the status outlives its binding")
			bindThief(t, s, stolen, receiver, &binding)
			require.Nil(t, s.GetStatus(receiver).Peers[stolen].Status, "K3 violated: the binding is accepted again")
		})
	}
}

func TestK3PeerCannotBindAsAnotherMember(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	bindThief(t, s, 3, 1, s.machines[2].process.binding)
	require.Nil(t, s.GetStatus(1).Peers[3].Status, "K3 violated: member 2 speaks for member 3")
}
