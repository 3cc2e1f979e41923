package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sendUnsignedWrite returns once receivers have the write, and before they would forward it.
func sendUnsignedWrite(t *testing.T, s *Simulation, session int, receivers ...int) *operation.Request {
	t.Helper()
	h := s.newByzantineHost(s.companies[byzantineCompany])
	request := h.buildUnsignedWrite(session)
	sendWrite(t, h, request, receivers...)
	return request
}

// proposeAsLiar has member 0 propose request in view 0, and send nothing else but statuses.
func proposeAsLiar(s *Simulation, request *operation.Request) *operation.Block {
	dropMessages(s, func(packet Packet) bool { return packet.From == 0 && !isMessageKind(packet, "status") })
	head := s.GetCommittedBlock(s.GetCommittedSequence())
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: head.Sequence + 1, Parent: head.Digest, Time: s.GetTime().UnixNano()}, []*operation.Request{request})
	for backup := 1; backup < len(s.companies); backup++ {
		s.Inject(Packet{From: 0, To: backup, Message: wrapProposal(s.SignBallot(0, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), block)})
	}
	return block
}

func TestW6InvalidSignatureRaisesNoSuspicion(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	sendUnsignedWrite(t, s, ownSession, 0, 1, 2, 3)
	require.Zero(t, s.GetStatus(1).QueuedRequestCount, "W6 violated")
	require.NoError(t, s.RunFor(2*time.Second))
	for member := range 4 {
		require.False(t, hasNotice(s, member, node.NoticePrimarySuspected, "V5"), "W6 violated: member=%d", member)
		require.Zero(t, s.GetStatus(member).QueuedRequestCount)
	}
}

func TestW6NewPrimaryProposesNoInvalidSignature(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	request := sendUnsignedWrite(t, s, ownSession, 1)
	require.Zero(t, s.GetStatus(1).QueuedRequestCount, "W6 violated")
	observeMessages(s, func(packet Packet) {
		require.NotContains(t, string(packet.Message.GetProposal().GetBlock()), string(request.Encoded), "W6 violated")
	})
	s.Kill(0)
	requireSavedPut(t, s, 0)
	require.EqualValues(t, 1, s.GetStatus(1).View)
}

func TestW6SessionDoesNotStandInForSignature(t *testing.T) {
	t.Parallel()
	for _, session := range []int{ownSession, foreignSession} {
		s := startCluster(t, 4, 0)
		block := proposeAsLiar(s, sendUnsignedWrite(t, s, session, 1, 2, 3))
		requireRejectedBlock(t, s, block)
		require.True(t, hasNotice(s, 1, node.NoticePrimarySuspected, "O3"))
	}
}
