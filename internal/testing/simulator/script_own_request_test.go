package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// A backup that no longer holds a command does not time it, so a Byzantine primary could censor it (V5).
func TestM8PeerCannotCancelCommandOfAnother(t *testing.T) {
	t.Parallel()
	const backup, rotated, liar = 1, 2, 3
	for name, isReplicaCommand := range map[string]bool{"operator": false, "replica": true} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 4, liar)
			var command []byte
			dropMessages(s, func(packet Packet) bool {
				if command == nil {
					command = packet.Message.GetOwnRequest()
				}
				return command != nil && !isMessageKind(packet, "status")
			})
			write := s.RequestRotation(rotated)
			waitUntil(t, s, func() bool { return write.Request != nil })
			if !isReplicaCommand {
				command = write.Request.Encoded
			}
			waitUntil(t, s, func() bool { return command != nil })

			message := &wire.PeerMessage{Body: &wire.PeerMessage_OwnRequest{OwnRequest: command}}
			receiver := s.companies[backup].machine.process
			s.deliverMessage(receiver.inbound[liar], wire.Encode(message))
			if isReplicaCommand {
				s.Inject(Packet{From: rotated, To: backup, Message: message})
			}
			require.NoError(t, s.RunFor(50*time.Millisecond))
			require.Equal(t, 1, s.GetStatus(backup).QueuedRequestCount)
			s.closeConnection(receiver.inbound[liar])
			require.Equal(t, 1, s.GetStatus(backup).QueuedRequestCount, "M8 violated: the liar has cancelled the command")
		})
	}
}
