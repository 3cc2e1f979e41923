package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// callMember returns the reply of member 0 to a Byzantine host's message.
func callMember(t *testing.T, h *byzantineHost, message *wire.ClientMessage, violation string) (reply *wire.ReplicaMessage) {
	t.Helper()
	h.handleReply = func(received *wire.ReplicaMessage) {
		if received.RequestId == message.RequestId {
			reply = received
		}
	}
	h.sendMessage(0, message)
	require.NoError(t, h.simulation.RunUntil(stepTimeout, func() bool { return reply != nil }), violation)
	return reply
}

func wrapWrite(request *operation.Request) *wire.ClientMessage {
	return &wire.ClientMessage{RequestId: 1, Body: &wire.ClientMessage_Write{Write: request.Encoded}}
}

func requireRevokedSession(t *testing.T, h *byzantineHost) {
	t.Helper()
	h.revokeSession()
	waitForCode(t, h.simulation, h.revocation, wire.Code_CODE_OK)
	waitUntil(t, h.simulation, func() bool { return h.simulation.GetStatus(0).ExecutedSequence >= h.revocation.Result.Sequence })
}

func TestR5RevokedReaderCannotReuseFloorOfEarlierFrame(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	first := h.buildReadFrame(0, revokedSession)
	require.NotNil(t, callMember(t, h, first, "").GetReadReply())
	requireRevokedSession(t, h)

	other := h.buildReadFrame(1, revokedSession)
	other.GetRead().Number = first.GetRead().Number
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, callMember(t, h, other, "").GetRefusal().GetReason(), "R5 violated: other reads got the floor of an earlier frame")

	for range wire.MaxFrameUseCount - 1 {
		require.NotNil(t, callMember(t, h, first, "").GetReadReply())
	}
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, callMember(t, h, first, "").GetRefusal().GetReason(), "R5 violated: a frame has no limit of uses")
}

func TestR1SessionNeedsPrivateKeyOfItsCertificate(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	answer := callMember(t, h, h.buildReadFrame(0, foreignSession), "").GetReadReply().GetAnswers()[0]
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED, answer.GetStatement(0).GetRefusal(), "R1 violated: a foreign session read")
}

func TestW1FrameNeedsDelegationOfEachSigner(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[0])
	const violation = "W1 violated: a write without its signer's delegation"
	reply := callMember(t, h, wrapWrite(h.signWriteFrame(ownSession, foreignSession)), violation)
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, reply.GetRefusal().GetReason(), violation)
}

// The delegations in a committed frame are public.
func TestW1FrameNeedsSignatureOfItsHost(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	s.queueWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	write := s.Put(0)
	waitForCode(t, s, write, wire.Code_CODE_OK)
	stolen := &wire.Request{}
	require.NoError(t, stolen.UnmarshalVT(write.Request.Encoded))
	require.Len(t, stolen.Writes, 2)
	body := write.Request.Writes[1].Body.CloneVT()
	body.SessionId[0]++
	body.Transaction = wire.Encode(s.buildTransaction(buildDelete(0)))
	stolen.Writes[1] = wire.Encode(body)

	const violation = "W1 violated: a frame without its host's signature"
	reply := callMember(t, h, wrapWrite(&operation.Request{Encoded: wire.Encode(stolen)}), violation)
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, reply.GetRefusal().GetReason(), violation)
}

func TestW1EachWriteOfFrameIsAdmitted(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, byzantineMember)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	requireRevokedSession(t, h)
	request := h.signWriteFrame(ownSession, revokedSession)
	refusal := callMember(t, h, wrapWrite(request), "").GetRefusal()
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED, refusal.GetReason(), "W1 violated: a revoked signer's write was queued")
	require.EqualValues(t, 1, refusal.WriteIndex)

	// The primary orders a forwarded request without admitting it.
	sequence := s.GetCommittedSequence()
	s.Inject(Packet{From: byzantineMember, To: 0, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: &wire.Forward{Requests: [][]byte{request.Encoded}}}}})
	require.NoError(t, s.RunUntil(time.Second, func() bool {
		return s.GetCommittedSequence() > sequence && s.GetCommittedBlock(s.GetCommittedSequence()).GetWriteCount() == 2
	}), "W2 violated: a revoked signer's write was executed")
}

func TestW1FrameHoldsWritesOfOneCompany(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	h.keys[revokedSession] = s.newByzantineHost(s.companies[2]).keys[ownSession]
	reply := callMember(t, h, wrapWrite(h.signWriteFrame(ownSession, revokedSession)), "")
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, reply.GetRefusal().GetReason(), "V5 violated: one company was charged for another's write")
}
