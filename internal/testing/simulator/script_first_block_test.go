package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Members 0 and 3 execute the first block, and member 2 hears of that. Without member 0, f+1 members confirm only
// sequence number 0, so member 2 must fetch the block as the tip of the next view.
func TestReplicaFetchesFirstBlockThatIsNoLongerConfirmed(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(4))
	_, heal := dropMessages(s, func(packet Packet) bool {
		isStatus := isMessageKind(packet, "status")
		isLaterBlock := packet.Message.GetProposal().GetVote().GetBallot().GetSequence() > 1
		return isLaterBlock || (packet.To == 2 && !isStatus) ||
			(packet.To == 1 && (isMessageKind(packet, "commit") || isMessageKind(packet, "log_response")))
	})
	waitUntil(t, s, func() bool { return s.GetStatus(0).ExecutedSequence > 0 && s.GetStatus(3).ExecutedSequence > 0 })
	require.NoError(t, s.RunFor(60*time.Millisecond))
	s.Kill(0)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	require.Zero(t, s.GetStatus(1).ExecutedSequence)
	heal()
	requireSavedPut(t, s, 0)
}
