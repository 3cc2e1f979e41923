package host

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A request takes no further proof once it has fullProofBytes. With fullReadBytes, it fits a channel without a
	// session.
	fullProofBytes = 24 << 10
	// maxIdleDuration is a little less than the time after which a member forgets an idle channel or session.
	maxIdleDuration = 9 * time.Minute
)

// credential is one certificate of a session. Its address identifies it.
type credential struct {
	writeframe.Signer
	// number names the certificate to the members, and is never used for another (Q1).
	number uint32
	// renewedNumber, unless it is zero, is the session's last one that was sent. Its subscriptions pass to number.
	renewedNumber uint32
	// endorsement is signed at its first use.
	endorsement []byte
	// open have accepted number on their current channels. refusing have refused the certificate's latest proof.
	open, refusing quorum.MemberSet
	// useTime is that of the last request that has named number.
	useTime time.Time
	// tokens is indexed by member, and outlives the channels.
	tokens [][]byte
}

// Session is one identity on a Host.
type Session struct {
	credential *credential
	writeLane  *lane
	// flows are allocated at their first use.
	flows                    [laneKindCount]*operationFlow
	subscriptionCount        int
	isClosed, hasLargeValues bool
	// refusalTime is when a lasting overload last refused one of its unsent operations.
	refusalTime time.Time
}

// sessionSet holds the sessions and subscriptions of a host, and the changes that the members have yet to get.
type sessionSet struct {
	byNumber   map[uint32]*Session
	lastNumber uint32
	// trustDomain is that of the first session.
	trustDomain   string
	subscriptions map[uint32]Subscription
	// subscriptionVersion counts the changes of subscriptions.
	subscriptionVersion uint64
	// lastCheck is nil before the first. The watches that it covers need no hint of a block before its FromSequence.
	lastCheck *wire.WatchCheck

	changes            controlJob
	closedSessions     []uint32
	endedSubscriptions []uint32
	// changeNumber is that of the last request with subscriptions of changes.
	changeNumber uint64
}

// NewSession returns a session that proves its certificate with its first request.
func (h *Host) NewSession(initial membership.Credential) *Session {
	session := &Session{}
	company := h.setCredential(session, initial)
	h.sessions.trustDomain = cmp.Or(h.sessions.trustDomain, company)
	index := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.kind == companyWrites && l.trustDomain == company })
	if index < 0 {
		index, h.lanes = len(h.lanes), append(h.lanes, &lane{kind: companyWrites, trustDomain: company})
	}
	session.writeLane = h.lanes[index]
	return session
}

// SetCredential replaces the certificate with a renewed one for the same identity.
func (h *Host) SetCredential(now time.Time, session *Session, renewed membership.Credential) {
	if h.now = now; !session.isClosed {
		h.setCredential(session, renewed)
	}
}

// setCredential leaves the judgment of a malformed chain to the members.
func (h *Host) setCredential(session *Session, replacement membership.Credential) (trustDomain string) {
	next := &credential{Signer: writeframe.Signer{Credential: replacement}}
	if chain, err := pki.ParseChain(replacement.Chain); err == nil {
		next.NotAfter, trustDomain = chain.GetUnverifiedIdentity().NotAfter, chain.TrustDomain
	}
	if previous := session.credential; previous != nil {
		next.number, next.renewedNumber, next.useTime = previous.number, previous.renewedNumber, previous.useTime
	}
	session.credential = next
	h.renumberSession(session)
	return trustDomain
}

// renumberSession gives the session a new number. The previous one stays open for the requests in flight, until the
// next call.
func (h *Host) renumberSession(session *Session) {
	set, current := &h.sessions, session.credential
	if set.byNumber == nil {
		set.byNumber = map[uint32]*Session{}
	}
	delete(set.byNumber, current.number)
	if !current.useTime.IsZero() {
		h.closeSessionNumber(current.renewedNumber)
		current.renewedNumber = current.number
	}
	set.lastNumber++
	current.number, current.open, current.useTime = set.lastNumber, 0, time.Time{}
	set.byNumber[current.number] = session
	if session.subscriptionCount > 0 { // They would lapse with the previous certificate.
		set.changes.sessions = append(set.changes.sessions, session)
	}
}

// renumberDisputedSession takes the session of an operation that has failed. Members that have a revoked session answer
// it, and those that get its proof later refuse it, so neither may be a quorum. Under a new number they all agree.
func (h *Host) renumberDisputedSession(session *Session) {
	if current := session.credential; current.refusing != 0 && current.open != 0 {
		h.renumberSession(session)
	}
}

func (h *Host) closeSessionNumber(number uint32) {
	if number != 0 && h.channels.open != 0 {
		h.sessions.closedSessions = append(h.sessions.closedSessions, number)
	}
}

// CloseSession ends the session and its subscriptions on every member. Its operations complete with hostapi.ErrClosed.
func (h *Host) CloseSession(now time.Time, session *Session) {
	if h.now = now; session.isClosed {
		return
	}
	session.isClosed = true
	current := session.credential
	delete(h.sessions.byNumber, current.number)
	h.closeSessionNumber(current.renewedNumber)
	if !current.useTime.IsZero() {
		h.closeSessionNumber(current.number)
	}
	h.forgetSubscriptions(session)
	for _, flow := range session.flows {
		if flow != nil {
			h.failFlow(flow, hostapi.ErrClosed)
		}
	}
	h.failOperations(func(o *Operation) bool { return o.session == session })
}

func (s *Session) getFlow(target *lane) *operationFlow {
	if s.flows[target.kind] == nil {
		s.flows[target.kind] = &operationFlow{}
		s.flows[target.kind].Attach(&target.queue, sessionShare)
	}
	return s.flows[target.kind]
}

// isLikelyRefused reports a certificate that has expired by the host's clock, or that a correct member has refused.
func (h *Host) isLikelyRefused(session *Session) bool {
	current := session.credential
	return h.now.After(current.NotAfter) || current.refusing.GetCount() > h.members.GetFaultCount()
}

// needsProof reports that a request to members must prove the session. A first copy needs a quorum that has it, because
// a Byzantine member could otherwise make every request carry proofs. Any other request needs all.
func (h *Host) needsProof(session *Session, members quorum.MemberSet, needsAll bool) bool {
	current := session.credential
	if current.open != 0 && session.subscriptionCount == 0 && h.now.Sub(current.useTime) > maxIdleDuration {
		current.open = 0
	}
	return !session.isClosed && members&^current.open != 0 && (needsAll || !h.hasQuorum(members&current.open))
}

// proofAllowance limits the sessions of a batch to those whose proofs fit its request.
type proofAllowance struct {
	sessions   []*Session
	byteCount  int
	hasRefused bool
}

// addSession reports whether an operation of session fits. A member closes a channel after a few refused proofs without
// an accepted one, so a request to such channels has only one that is likely to be refused.
func (a *proofAllowance) addSession(h *Host, session *Session) bool {
	if !h.needsProof(session, h.channels.open&h.voters, false) || slices.Contains(a.sessions, session) {
		return true
	}
	isRefused := h.isLikelyRefused(session) && !h.hasQuorum(h.channels.authenticated)
	if a.byteCount >= fullProofBytes || (isRefused && a.hasRefused) {
		return false
	}
	a.sessions, a.hasRefused = append(a.sessions, session), a.hasRefused || isRefused
	a.byteCount += session.credential.Chain.SizeVT() + proofOverheadBytes
	return true
}

// proofOverheadBytes covers the fields of a proof apart from its chain and token.
const proofOverheadBytes = 128

// proveSessions adds the proofs that the open operations of the batch need.
func (h *Host) proveSessions(e *encoder, b *batch, members quorum.MemberSet, needsAll bool) {
	if b.attempt != nil {
		h.proveSession(e, b.getWriteSession(), members, needsAll)
		return
	}
	for _, o := range b.operations {
		if o != nil && o.session != nil {
			h.proveSession(e, o.session, members, needsAll)
		}
	}
	for _, o := range b.operations {
		if o == nil || o.read == nil {
			continue
		}
		for _, session := range o.read.WatchSessions {
			if !h.isLikelyRefused(session) || h.hasQuorum(h.channels.authenticated) {
				h.proveSession(e, session, members, needsAll)
			}
		}
	}
}

// proveSession takes a session that the request names. It returns false if a proof is needed and does not fit (R1).
func (h *Host) proveSession(e *encoder, session *Session, members quorum.MemberSet, needsAll bool) bool {
	current, isNeeded := session.credential, h.needsProof(session, members, needsAll)
	isPresent := func(proof *wire.SessionProof) bool { return proof.Session == current.number }
	if !isNeeded || slices.ContainsFunc(e.control.Sessions, isPresent) {
		current.useTime = h.now
		return true
	}
	if e.proofBytes >= fullProofBytes || len(e.control.Sessions) == exchange.MaxSessionProofCount {
		return false
	}
	if current.endorsement == nil {
		current.endorsement = channel.EndorseHostKey(h.config.ClusterID, current.Credential, h.config.HostKey.GetPublicKey())
	}
	proof := &wire.SessionProof{
		Session: current.number, Chain: current.Chain, Signature: current.endorsement, RenewedSession: current.renewedNumber,
	}
	for member := range members.All() {
		if members.GetCount() == 1 && member < len(current.tokens) {
			proof.ResumptionToken = current.tokens[member]
		}
	}
	current.useTime, e.control.Sessions = h.now, append(e.control.Sessions, proof)
	e.proofBytes += current.Chain.SizeVT() + len(proof.ResumptionToken) + proofOverheadBytes
	return true
}

// proveChannels completes the session proofs of a request.
func (h *Host) proveChannels(e *encoder, members quorum.MemberSet) {
	e.control.HostKey = h.config.HostKey.GetPublicKey()
	for member := range (members &^ h.channels.authenticated).All() {
		c := h.channels.members[member].channel
		if c.hostSignature == nil {
			c.hostSignature = c.exporter.SignConnection(h.config.ClusterID, h.config.HostKey).Signature
		}
		proof := &wire.ChannelProof{Member: uint32(member), Signature: c.hostSignature}
		e.control.ChannelProofs = append(e.control.ChannelProofs, proof)
	}
}

// handleSessionResults takes a member's results. A refusal counts only if isFresh, because it causes further proofs.
func (h *Host) handleSessionResults(member int, results []*wire.SessionResult, isFresh bool) {
	for _, result := range results {
		session := h.sessions.byNumber[result.Session]
		if session == nil {
			continue
		}
		current := session.credential
		if result.Refusal != nil {
			if isFresh && result.Refusal.Reason.NeedsBinding() {
				current.refusing.Add(member)
			}
			continue
		}
		current.open.Add(member)
		current.refusing.Remove(member)
		h.channels.authenticated.Add(member)
		if token := result.ResumptionToken; len(token) > 0 && len(token) <= wire.MaxResumptionTokenBytes {
			current.tokens = append(current.tokens, make([][]byte, max(0, h.members.GetMemberCount()-len(current.tokens)))...)
			current.tokens[member] = bytes.Clone(token)
		}
	}
}

// forgetSessions takes a member that may have none of the host's sessions.
func (h *Host) forgetSessions(member int) {
	for _, session := range h.sessions.byNumber {
		session.credential.open.Remove(member)
	}
}
