package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPrimariesThatDelayCensorAndEquivocateInTurnAreEachReplaced(t *testing.T) {
	t.Parallel()
	const delayer, censor, equivocator = 0, 1, 2
	s := startClusterWithOptions(t, buildLocalOptions(censor, equivocator))
	s.BlockClients(censor)
	s.AddFilter(func(packet Packet) bool {
		switch proposal := packet.Message.GetProposal(); {
		case packet.From == delayer && proposal != nil:
			s.scheduleAfter(150*time.Millisecond, func() { s.Inject(packet) })
		case packet.To == censor && isMessageKind(packet, "forward"):
		case packet.From == equivocator && proposal != nil && packet.To > 3:
			compact, err := operation.DecodeCompactBlock(proposal.Block, s.genesis.ClusterID, s.verifier, nil)
			require.NoError(t, err)
			compact.Time++
			block := operation.NewBlock(compact.BlockHeader, slices.DeleteFunc(compact.Requests, func(request *operation.Request) bool { return request == nil }))
			packet.Message = wrapProposal(s.SignBallot(equivocator, buildBallot(wire.Phase_PHASE_PREPARE, proposal.Vote.Ballot.View, block)), block)
			s.Inject(packet)
		default:
			return true
		}
		return false
	})
	require.Less(t, measureLongestWrite(t, s, 500*time.Millisecond), 3*150*time.Millisecond)
	require.EqualValues(t, 3, s.GetStatus(6).View)
	require.NotEmpty(t, s.GetNotices(node.NoticeEquivocation))
	require.Less(t, measureLongestWrite(t, s, 200*time.Millisecond), 25*time.Millisecond)
}
