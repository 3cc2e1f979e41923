package clientcore

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// credential is one certificate of a session. Its address identifies it.
type credential struct {
	writeframe.Signer
	// endorsement is signed at its first use.
	endorsement []byte
	// refusing have refused its latest proof, on any connection.
	refusing quorum.MemberSet
}

// sessionLink is a session as one member knows it.
type sessionLink struct {
	// resumptionToken outlives the connection.
	resumptionToken []byte
	// refusal is the member's reason for refusing the latest proof.
	refusal          *wire.Refusal
	unansweredProofs int
}

// Session is one identity on a Host.
type Session struct {
	number     uint32
	rateGroup  string
	credential *credential
	isClosed   bool
	// proved have been sent the current certificate on their connection, and open have accepted it.
	proved, open quorum.MemberSet
	links        []sessionLink // By member; it grows when needed.

	flows          [laneKindCount]operationFlow
	urgentFlow     operationFlow
	writeLane      *lane
	hasLargeValues bool
	subscriptions  map[uint32]subscription
}

type subscription struct {
	keyOrPrefix  string
	fromSequence uint64
}

// NewSession returns a session that proves its certificate on each connection at its first use.
func (h *Host) NewSession(initial membership.Credential) *Session {
	h.lastSessionNumber++
	session := &Session{number: h.lastSessionNumber}
	company, role := session.setCredential(initial)
	h.trustDomain = cmp.Or(h.trustDomain, company)
	session.rateGroup = company + "/" + strconv.FormatBool(role == pki.RoleWorkload)
	if session.writeLane = h.companyLanes[company]; session.writeLane == nil {
		session.writeLane = newLane(companyWrites)
		h.companyLanes[company], h.lanes = session.writeLane, append(h.lanes, session.writeLane)
	}
	for kind := range companyWrites {
		session.flows[kind].Attach(&h.lanes[kind].queue, sessionShare)
	}
	session.flows[companyWrites].Attach(&session.writeLane.queue, sessionShare)
	session.urgentFlow.Attach(&h.lanes[bulkReads].urgent, sessionShare)
	return session
}

// setCredential leaves the verdict on a malformed chain to the replicas.
func (s *Session) setCredential(replacement membership.Credential) (trustDomain string, role pki.Role) {
	s.credential, s.proved, s.open = &credential{Signer: writeframe.Signer{Credential: replacement}}, 0, 0
	chain, err := pki.ParseChain(replacement.Chain)
	if err != nil {
		return trustDomain, role
	}
	identity := chain.GetUnverifiedIdentity()
	s.credential.NotAfter = identity.NotAfter
	return chain.TrustDomain, identity.Role
}

// GetNumber returns the number by which messages name the session. It is safe for concurrent use.
func (s *Session) GetNumber() uint32 { return s.number }

// GetRateGroup returns equal values for the sessions that share a request rate. It is safe for concurrent use.
func (s *Session) GetRateGroup() string { return s.rateGroup }

// SetCredential replaces the certificate with a renewed one for the same identity.
func (h *Host) SetCredential(now time.Time, session *Session, renewed membership.Credential) {
	h.now = now
	h.credentialVersion++
	session.setCredential(renewed)
	if len(session.subscriptions) > 0 { // They would lapse with the previous one.
		for member := range h.connected.All() {
			h.openSession(h.links[member], session)
		}
	}
}

// CloseSession ends the session on every replica. Its operations complete with ErrClosed.
func (h *Host) CloseSession(now time.Time, session *Session) {
	h.now, session.isClosed = now, true
	delete(h.subscribers, session.number)
	for member := range h.connected.All() {
		if l := h.links[member]; l.conn.sessions[session.number] != nil {
			delete(l.conn.sessions, session.number)
			h.sendMessage(l, &wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: session.number}})
		}
	}
	for kind := range session.flows {
		h.failWaitingOperations(&session.flows[kind], ErrClosed)
	}
	h.failWaitingOperations(&session.urgentFlow, ErrClosed)
	h.completeSentOperations(func(sent *Operation) bool { return sent.session == session })
}

// Close completes every operation with ErrClosed, and ends the connections. No operation may start afterwards.
func (h *Host) Close(now time.Time) {
	h.now = now
	clear(h.subscribers)
	for _, current := range h.lanes {
		h.failWaitingOperations(&current.urgent, ErrClosed)
		h.failWaitingOperations(&current.queue, ErrClosed)
	}
	h.completeSentOperations(func(*Operation) bool { return true })
	h.CloseConnections(now, ErrClosed)
	for _, l := range h.links {
		h.failWaitingCalls(l, ErrClosed)
	}
	h.reads.frames, h.writeFrames = nil, nil
}

func (h *Host) completeSentOperations(isClosed func(*Operation) bool) {
	var sent []*Operation
	for _, current := range h.lanes {
		sent = append(sent, current.retries...)
	}
	for _, frame := range h.reads.frames {
		for _, read := range frame.reads {
			sent = append(sent, &read.Operation)
		}
	}
	for _, frame := range h.writeFrames {
		for _, write := range frame.writes {
			sent = append(sent, getOperation(write))
		}
	}
	for _, o := range sent {
		if isClosed(o) {
			h.completeOperation(o, ErrClosed)
		}
	}
}

func (s *Session) getLink(member int) *sessionLink {
	if member >= len(s.links) {
		s.links = append(s.links, make([]sessionLink, member+1-len(s.links))...)
	}
	return &s.links[member]
}

// isLikelyRefused reports a certificate that has expired by the host's clock, or that a correct member has refused. A
// replica closes a connection after a few refused proofs without an accepted one, so such proofs must not pile up.
func (h *Host) isLikelyRefused(session *Session) bool {
	return h.now.After(session.credential.NotAfter) || session.credential.refusing.GetCount() > h.members.GetFaultCount()
}

// recordUse lets session prove the next connection, unless the previous choice is more likely to be accepted.
func (h *Host) recordUse(session *Session) {
	if last := h.lastSession; last != session && (last == nil || last.isClosed || !h.isLikelyRefused(session) || h.isLikelyRefused(last)) {
		h.lastSession = session
	}
}

// openSession proves the session's current certificate unless the connection has it (R1).
func (h *Host) openSession(l *link, session *Session) {
	if session.proved.Has(l.member) || session.isClosed {
		return
	}
	current, state := session.credential, session.getLink(l.member)
	if current.endorsement == nil {
		current.endorsement = channel.EndorseHostKey(h.config.ClusterID, current.Credential, h.config.HostKey.GetPublicKey())
	}
	session.proved.Add(l.member)
	state.unansweredProofs++
	l.conn.sessions[session.number] = session
	h.sendMessage(l, &wire.ClientMessage{RequestId: openSessionFlag | uint64(session.number)<<channel.RequestFlagBitCount, Body: &wire.ClientMessage_OpenSession{OpenSession: &wire.OpenSession{
		Session: session.number, Chain: current.Chain, Signature: current.endorsement, Host: l.conn.hostProof,
		MemberListVersion: h.members.Version, ResumptionToken: state.resumptionToken,
	}}})
	if len(session.subscriptions) > 0 { // The replica has dropped them.
		for _, id := range slices.Sorted(maps.Keys(session.subscriptions)) {
			h.sendSubscription(l, session, id)
		}
	}
}

// handleOpenReply returns the refusal, if the reply is one.
func (s *Session) handleOpenReply(member int, message *wire.ReplicaMessage) error {
	state := s.getLink(member)
	if token := message.GetResumptionToken(); len(token) > 0 && len(token) <= wire.MaxResumptionTokenBytes {
		state.resumptionToken = bytes.Clone(token) // It must not retain a longer message.
	}
	if state.unansweredProofs--; state.unansweredProofs > 0 {
		return nil
	}
	if state.unansweredProofs, state.refusal = 0, message.GetRefusal(); state.refusal != nil {
		s.proved.Remove(member) // The next request proves it again.
		s.credential.refusing.Add(member)
		return refusalError{Refusal: state.refusal}
	}
	s.credential.refusing.Remove(member)
	s.open |= s.proved & (1 << member)
	return nil
}

// handleLapse takes a member's word that it lacks the session, and returns the reason for that.
func (s *Session) handleLapse(member int) wire.RefusalReason {
	state := s.getLink(member)
	if state.unansweredProofs == 0 {
		s.proved.Remove(member)
		s.open.Remove(member)
	}
	return state.refusal.GetReason()
}

func (s *Session) forgetConnection(member int) {
	s.proved.Remove(member)
	s.open.Remove(member)
	state := s.getLink(member)
	state.refusal, state.unansweredProofs = nil, 0
}

// Subscribe asks every replica, now and after each reconnect, for hints about a key or prefix (R6).
func (h *Host) Subscribe(now time.Time, session *Session, id uint32, keyOrPrefix string, fromSequence uint64) {
	if h.now = now; session.isClosed {
		return
	}
	if session.subscriptions == nil {
		session.subscriptions = map[uint32]subscription{}
	}
	session.subscriptions[id], h.subscribers[session.number] = subscription{keyOrPrefix, fromSequence}, session
	for member := range h.connected.All() {
		if l := h.links[member]; session.proved.Has(member) {
			h.sendSubscription(l, session, id)
		} else {
			h.openSession(l, session)
		}
	}
}

func (h *Host) sendSubscription(l *link, session *Session, id uint32) {
	h.sendMessage(l, &wire.ClientMessage{Body: &wire.ClientMessage_Subscribe{Subscribe: &wire.Subscribe{
		Subscription: id, Session: session.number, KeyOrPrefix: session.subscriptions[id].keyOrPrefix,
		FromSequence: session.subscriptions[id].fromSequence,
	}}})
}

// Unsubscribe undoes Subscribe.
func (h *Host) Unsubscribe(session *Session, id uint32) {
	if delete(session.subscriptions, id); len(session.subscriptions) == 0 {
		delete(h.subscribers, session.number)
	}
	for member := range (h.connected & session.proved).All() {
		h.sendMessage(h.links[member], &wire.ClientMessage{Body: &wire.ClientMessage_Unsubscribe{Unsubscribe: id}})
	}
}
