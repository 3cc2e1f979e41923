package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// editUnsignedWrite returns a request of ownSession with an invalid signature, after edit has changed its body.
func editUnsignedWrite(h *byzantineHost, edit func(body *wire.RequestBody)) *operation.Request {
	body := h.buildUnsignedWrite(ownSession).Body
	edit(body)
	return operation.SignRequest(h.simulation.genesis.ClusterID, impostorSigner{Signer: h.hostKey, publicKey: body.SignerKey}, body)
}

func requireRejectedBlock(t *testing.T, s *Simulation, block *operation.Block) {
	t.Helper()
	write := s.Put(0)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }), "W6 violated")
	require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
	require.NotEqual(t, block.Digest, s.GetCommittedBlock(block.Sequence).Digest, "W6 violated")
	require.True(t, hasNotice(s, 1, node.NoticeMessageRejected, "O3"), "expected a rejection for the invalid signature")
}

func TestW6ChannelAuthenticatesOnlyTransactionOfAdmittedOpenSession(t *testing.T) {
	t.Parallel()
	for name, buildRequest := range map[string]func(t *testing.T, h *byzantineHost) *operation.Request{
		"frame with a forged second delegation": func(_ *testing.T, h *byzantineHost) *operation.Request {
			h.keys[ownSession] = h.simulation.newByzantineHost(h.simulation.companies[0]).keys[ownSession] // A frame is of one company.
			return h.signWriteFrame(ownSession, foreignSession)
		},
		"membership command": func(_ *testing.T, h *byzantineHost) *operation.Request {
			return editUnsignedWrite(h, func(body *wire.RequestBody) {
				command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestRotation{RequestRotation: &wire.RequestRotation{}}}
				body.Transaction, body.MembershipCommand = nil, wire.Encode(command)
			})
		},
		"own chain and foreign signer_key": func(_ *testing.T, h *byzantineHost) *operation.Request {
			return editUnsignedWrite(h, func(body *wire.RequestBody) { body.SignerKey = h.keys[foreignSession].Identity.PublicKey })
		},
		"no chain and foreign signer_key": func(t *testing.T, h *byzantineHost) *operation.Request {
			saved := h.simulation.Put(0) // The log then holds its signer's certificate.
			waitForCode(t, h.simulation, saved, wire.Code_CODE_OK)
			require.NoError(t, h.simulation.RunFor(20*time.Millisecond))
			return editUnsignedWrite(h, func(body *wire.RequestBody) { body.SignerKey, body.SignerChain = saved.Request.Body.SignerKey, nil })
		},
		"closed session": func(t *testing.T, h *byzantineHost) *operation.Request {
			closeSessionAtBackups(t, h, ownSession)
			return h.buildUnsignedWrite(ownSession)
		},
		"revoked session": func(t *testing.T, h *byzantineHost) *operation.Request {
			readAtBackups(t, h, revokedSession)
			requireRevokedSession(t, h)
			require.NoError(t, h.simulation.RunFor(20*time.Millisecond))
			return h.buildUnsignedWrite(revokedSession)
		},
		"expired session": func(t *testing.T, h *byzantineHost) *operation.Request {
			s := h.simulation
			h.keys[ownSession] = s.companies[byzantineCompany].IssueFor(pki.RoleWorkload, "expiring", s.GetTime(), 2*time.Second)
			readAtBackups(t, h, ownSession)
			require.NoError(t, s.RunFor(3*time.Second))
			requireSavedPut(t, s, 0) // No empty block is then in flight.
			return h.buildUnsignedWrite(ownSession)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 4, 0)
			h := s.newByzantineHost(s.companies[byzantineCompany])
			request := buildRequest(t, h)
			sendWrite(t, h, request, 1, 2, 3)
			requireRejectedBlock(t, s, proposeAsLiar(s, request))
		})
	}
}

// The host holds what a thief takes from a process: its host key and a session's signature on that key. The
// workload's key then gets a later certificate, which any member can show to the thief.
func TestW6HostKeyEndsWithTheCertificateThatEndorsedIt(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 0)
	owner := s.companies[byzantineCompany]
	h, first := s.newByzantineHost(owner), owner.IssueFor(pki.RoleWorkload, "victim", s.GetTime().Add(-time.Minute), time.Second)
	h.keys[foreignSession] = owner.Certify(pki.RoleWorkload, "victim", first.PrivateKey, s.GetTime(), time.Hour)
	stolenProof := channel.Exporter{}.SignSession(s.genesis.ClusterID, foreignSession, first.Credential, h.hostKey)
	h.keys[foreignSession].Signer = replayingSigner{Signer: h.hostKey, signature: stolenProof.Signature}
	reasons := fetchReadRefusals(t, h, 1, ownSession, foreignSession)
	require.Zero(t, reasons[0])
	require.NotZero(t, reasons[1], "R1 violated")

	request := h.buildUnsignedWrite(foreignSession)
	sendWrite(t, h, request, 1, 2, 3)
	requireRejectedBlock(t, s, proposeAsLiar(s, request))
}

// replayingSigner returns one recorded signature for every message.
type replayingSigner struct {
	signature.Signer
	signature []byte
}

func (s replayingSigner) Sign([]byte) []byte { return s.signature }

// A LogResponse and the WAL are decoded without verifying request signatures.
func TestW6RejectedBlockStaysRejectedAfterLogResponseAndRestart(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 0)
	removeFilter := s.AddFilter(func(packet Packet) bool { return packet.Message.GetStatus().GetRequestedView() == 0 })
	block := proposeAsLiar(s, sendUnsignedWrite(t, s, foreignSession, 1, 2, 3))
	require.NoError(t, s.RunFor(20*time.Millisecond), "W6 violated")
	for backup := 1; backup < 4; backup++ {
		s.Kill(backup)
		s.Start(backup)
	}
	s.notices = nil
	commit := s.SignBallot(0, buildBallot(wire.Phase_PHASE_COMMIT, 0, block))
	response := &wire.LogResponse{
		Blocks: [][]byte{block.Encoded},
		Commit: &wire.Certificate{Ballot: commit.Ballot, Signatures: []*wire.MemberSignature{{Signature: commit.Signature}}},
	}
	for range 30 {
		for backup := 1; backup < 4; backup++ {
			s.Inject(Packet{From: 0, To: backup, Message: &wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: response}}})
			s.Inject(Packet{From: 0, To: backup, Message: wrapProposal(s.SignBallot(0, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), block)})
		}
		require.NoError(t, s.RunFor(10*time.Millisecond), "W6 violated")
	}
	removeFilter()
	requireRejectedBlock(t, s, block)
}

func TestW6CopyWithInvalidSignatureDoesNotBlockValidRequest(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	invalid := h.buildUnsignedWrite(ownSession)
	valid := operation.SignRequest(s.genesis.ClusterID, h.keys[ownSession].Signer, invalid.Body)
	h.addToModel(valid.Digest, ownSession)
	sendWrite(t, h, invalid, 1, 2, 3)
	sendWrite(t, h, valid, 1, 2, 3)
	replyCount := 0
	observeProofs(t, h, func(proof *wire.RangeProof) {
		_, err := operation.VerifyRangeProof(valid, proof)
		require.NoError(t, err)
		replyCount++
	})
	require.NoError(t, s.RunFor(2*time.Second))
	require.Equal(t, 3, replyCount, "W6 violated")
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected), "W6 violated")
}

// Each rotation queues the uncommitted requests again.
func TestW6FloodOfInvalidSignaturesAcrossEpochsRaisesNoSuspicion(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	h := s.newByzantineHost(s.companies[byzantineCompany])
	for index := range 600 {
		if index%150 == 0 {
			s.RequestRotation(index / 150)
		}
		if index%10 == 0 {
			s.Put(0)
		}
		sendWrite(t, h, h.buildUnsignedWrite(ownSession), 1, 2, 3)
	}
	requireSavedPut(t, s, 0)
	require.Greater(t, len(s.GetEpochs()), 4)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected), "W6 violated")
}
