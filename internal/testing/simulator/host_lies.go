package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	hostLieInterval = 100 * time.Millisecond
	// floodLength exceeds the window that a replica enforces on a connection.
	floodLength = 40
	// byzantineCompany has no access to the namespace of the clients.
	byzantineCompany = 1
)

// The sessions of a Byzantine host.
const (
	ownSession = iota
	revokedSession
	// foreignSession presents the certificate of a correct client, whose private key the host lacks.
	foreignSession
	byzantineSessionCount
)

// byzantineHost bypasses the client's code. It must get no value, and change none.
type byzantineHost struct {
	simulation *Simulation
	hostKey    signature.Signer
	keys       [byzantineSessionCount]pkitest.Key
	revocation *Write
	lastNumber uint64
	// handleReply gets each reply of a correct member.
	handleReply func(message *wire.ReplicaMessage)

	links           []*byzantineLink
	earlierContents []*wire.RequestContent
	// observeItem, if not nil, gets each item that a member sends on a link.
	observeItem func(member int, received item)
	// statementCount counts the statements that members have sent.
	statementCount int
}

func (s *Simulation) newByzantineHost(owner *company) *byzantineHost {
	h := &byzantineHost{simulation: s, hostKey: signature.NewEd25519Signer(owner.GenerateKey())}
	h.links = make([]*byzantineLink, len(s.companies))
	h.keys[ownSession] = owner.IssueFor(pki.RoleWorkload, "byzantine", s.GetTime(), pkitest.LongLifetime)
	h.keys[revokedSession] = owner.IssueFor(pki.RoleWorkload, "revoked", s.GetTime(), pkitest.LongLifetime)
	h.keys[foreignSession] = s.clients[0].keys[0]
	h.keys[foreignSession].Signer = h.hostKey
	return h
}

// startByzantineHost sends lies until the simulation ends.
func (s *Simulation) startByzantineHost() {
	h := s.newByzantineHost(s.companies[byzantineCompany])
	h.handleReply = func(message *wire.ReplicaMessage) {
		for _, answer := range message.GetReadReply().GetAnswers() {
			if bytes.Contains(answer.Results, []byte(valuePrefix)) {
				s.failf(RuleUnauthorized, "member=%d gave the Byzantine host the results %.200q", answer.Member, answer.Results)
			}
		}
	}
	h.revokeSession()
	s.scheduleEvery(hostLieInterval/2, h.sendRequestLie)
}

func (h *byzantineHost) revokeSession() {
	identity := h.keys[revokedSession].Identity
	h.revocation = h.simulation.revokeCertificate(h.simulation.companies[identity.Member], identity)
}

// buildFramedWrite returns a put that names the session's certificate, with whatever delegation the host can sign.
func (h *byzantineHost) buildFramedWrite(session int) *wire.RequestBody {
	s, key, id := h.simulation, h.keys[session], h.simulation.lieRandom.drawSecret()
	body := &wire.RequestBody{
		SessionId: id[:operation.SessionIDSize], DeadlineNs: s.GetTime().Add(time.Minute).UnixNano(), SignerChain: key.Chain,
		Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{s.buildPut(0, nil)}}),
	}
	delegation := operation.SignDelegation(s.genesis.ClusterID, key.Signer, h.hostKey.GetPublicKey(), key.Identity.NotAfter)
	delegation.SignerKey = key.Identity.PublicKey
	delegation.ApplyTo(body)
	return body
}

// signWriteFrame returns a frame with a put by each session. The model learns of it only if its signatures are valid.
func (h *byzantineHost) signWriteFrame(sessions ...int) *operation.Request {
	s := h.simulation
	var bodies []*wire.RequestBody
	for _, session := range sessions {
		bodies = append(bodies, h.buildFramedWrite(session))
	}
	request := operation.SignFrame(s.genesis.ClusterID, h.hostKey, bodies)
	if !slices.Contains(sessions, foreignSession) {
		for index, write := range request.Writes {
			h.addToModel(write.Digest, sessions[index])
		}
	}
	return request
}

// impostorSigner claims publicKey, and signs with another key.
type impostorSigner struct {
	signature.Signer
	publicKey []byte
}

func (s impostorSigner) GetPublicKey() []byte { return s.publicKey }

// buildUnsignedWrite returns a single put with an invalid signature. The model learns of it only if the host has that session.
func (h *byzantineHost) buildUnsignedWrite(session int) *operation.Request {
	s, body := h.simulation, h.buildFramedWrite(session)
	body.Delegation, body.DelegationNotAfterNs = nil, 0
	request := operation.SignRequest(s.genesis.ClusterID, impostorSigner{Signer: h.hostKey, publicKey: body.SignerKey}, body)
	h.addToModel(request.Digest, session)
	return request
}

func (h *byzantineHost) addToModel(writeDigest wire.Digest, session int) {
	if session != foreignSession {
		isRevoked := session == revokedSession && h.revocation != nil && h.revocation.Result.GetCode() == wire.Code_CODE_OK
		h.simulation.model.forbiddenWrites[writeDigest] = forbiddenWrite{isSignerRevoked: isRevoked}
	}
}
