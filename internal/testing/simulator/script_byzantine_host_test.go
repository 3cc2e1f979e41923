package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func requireRevokedSession(t *testing.T, h *byzantineHost) {
	t.Helper()
	h.revokeSession()
	waitForCode(t, h.simulation, h.revocation, wire.Code_CODE_OK)
	waitUntil(t, h.simulation, func() bool { return h.simulation.GetStatus(0).ExecutedSequence >= h.revocation.Result.Sequence })
}

func TestR1SessionNeedsPrivateKeyOfItsCertificate(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	reason := fetchReadRefusals(t, h, 0, foreignSession)[0]
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED, reason, "R1 violated: a foreign session read")
}

func TestW1FrameNeedsDelegationOfEachSigner(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[0])
	const violation = "W1 violated: a write without its signer's delegation"
	refusal := fetchWriteRefusal(t, h, h.signWriteFrame(ownSession, foreignSession), violation)
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, refusal.GetReason(), violation)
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
	refusal := fetchWriteRefusal(t, h, &operation.Request{Encoded: wire.Encode(stolen)}, violation)
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, refusal.GetReason(), violation)
}

func TestW1EachWriteOfFrameIsAdmitted(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, byzantineMember)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	requireRevokedSession(t, h)
	request := h.signWriteFrame(ownSession, revokedSession)
	refusal := fetchWriteRefusal(t, h, request, "")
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
	refusal := fetchWriteRefusal(t, h, h.signWriteFrame(ownSession, revokedSession), "")
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, refusal.GetReason(),
		"V5 violated: one company was charged for another's write")
}
