package replica

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxAlignmentLead is the most blocks for which the relay makes a member wait. A longer distance
// suggests a lie, or a member that is catching up.
const maxAlignmentLead = 64

// relayedRead is one read in a relay. The relay's mutex guards it until it is completed.
type relayedRead struct {
	handle                  uint64
	client                  *clientConn
	requestID, ticketNumber uint64
	session                 uint32
	reader                  *membership.Identity
	query                   []byte
	serving                 *node.ServingState
	ownAnswer               *wire.ReadAnswer
	members                 []relayedMember // By index, this replica included.

	unasked  quorum.MemberSet // They have a ticket that the relay has not used.
	required quorum.MemberSet // They count as failed unless they match.
	waiting  quorum.MemberSet // Their answer is due.
	answered quorum.MemberSet // They gave a statement.
	declined quorum.MemberSet // They gave an empty answer instead.
	aligned  quorum.MemberSet // They were asked a second time.

	isHedged                         bool
	startTime, hedgeTime, expiryTime time.Time
}

type relayedMember struct {
	ticket wire.RelayTicket
	answer wire.RelayedAnswer
}

var relayedReadPool = sync.Pool{New: func() any { return &relayedRead{} }}

func newRelayedRead(source *clientRead, serving *node.ServingState, ownAnswer *wire.ReadAnswer) *relayedRead {
	read, request, self := relayedReadPool.Get().(*relayedRead), source.request, source.client.server.self
	memberCount := serving.Epoch.GetMemberCount()
	*read = relayedRead{
		client: source.client, requestID: source.requestID, ticketNumber: request.TicketNumber, session: request.Session, reader: source.reader,
		query: wire.AppendEncoded(read.query[:0], request.Query, request.Query.SizeVT()), serving: serving,
		members: slices.Grow(read.members[:0], memberCount)[:memberCount],
	}
	for encoded := range slices.Chunk(request.Tickets, wire.RelayTicketSize) {
		if ticket := wire.DecodeRelayTicket(encoded); int(ticket.Member) < memberCount && int(ticket.Member) != self {
			read.members[ticket.Member] = relayedMember{ticket: ticket, answer: wire.RelayedAnswer{Member: ticket.Member}}
			read.unasked.Add(int(ticket.Member))
		}
	}
	read.setOwnAnswer(self, ownAnswer)
	return read
}

func (r *relayedRead) setOwnAnswer(self int, answer *wire.ReadAnswer) {
	r.ownAnswer, r.members[self].answer.RelayStatement = answer, wire.NewRelayStatement(answer)
	r.answered.Add(self)
}

// recordAnswer returns false for an empty answer, which does not replace a statement.
func (r *relayedRead) recordAnswer(member int, answer *wire.RelayedAnswer) bool {
	if !answer.HasStatement {
		r.declined.Add(member)
		return false
	}
	answer.Member = uint8(member)
	r.members[member].answer = *answer
	r.answered.Add(member)
	return true
}

func (r *relayedRead) findMatchingMembers(self int) (matching quorum.MemberSet) {
	for member := range r.answered.All() {
		if r.members[member].answer.Matches(&r.members[self].answer.RelayStatement) {
			matching.Add(member)
		}
	}
	return matching
}

// findFailedMembers returns the members to avoid, once a quorum matches. Unless the read was held up for
// long, those that were only late or a little ahead are not among them.
func (r *relayedRead) findFailedMembers(self int, matching quorum.MemberSet) quorum.MemberSet {
	failed := (r.required | r.answered | r.declined) &^ matching
	if r.isHedged {
		return failed
	}
	executed := r.members[self].answer.ExecutedSequence
	for member := range (failed & r.answered).All() {
		if lastChange := r.members[member].answer.LastChange; lastChange > executed && lastChange-executed <= maxAlignmentLead {
			failed.Remove(member)
		}
	}
	return failed &^ r.waiting
}

// findLaggingMembers returns the newest plausible change among the answers, and the members that had
// not executed it and may be asked again.
func (r *relayedRead) findLaggingMembers(self int) (lagging quorum.MemberSet, sequence uint64) {
	limit := r.members[self].answer.ExecutedSequence + maxAlignmentLead
	for member := range r.answered.All() {
		if lastChange := r.members[member].answer.LastChange; lastChange <= limit {
			sequence = max(sequence, lastChange)
		}
	}
	for member := range (r.answered &^ r.aligned).All() {
		if executed := r.members[member].answer.ExecutedSequence; executed < sequence && sequence-executed <= maxAlignmentLead {
			lagging.Add(member)
		}
	}
	return lagging, sequence
}

// ownAlignment computes a relay's own answer again. That is as fresh as R2 requires: this replica's
// state at a later sequence number was its latest at some time after the request arrived.
type ownAlignment struct {
	clientRead
	handle uint64
}

func (r *relayedRead) buildOwnAlignment(sequence uint64) *ownAlignment {
	request := &wire.ReadRequest{Query: &wire.Query{}, AsOfSequence: &sequence, IncludesResult: true}
	_ = request.Query.UnmarshalVTUnsafe(bytes.Clone(r.query)) // The relay encoded it.
	return &ownAlignment{clientRead: clientRead{client: r.client, reader: r.reader, request: request}, handle: r.handle}
}

func (a *ownAlignment) queueAnswer(now time.Time) error {
	answer, serving, err := a.computeCurrentAnswer(now)
	if err != nil {
		return err
	}
	answer.ExecutedSequence = *a.request.AsOfSequence
	a.client.server.relay.handleOwnAlignment(a.handle, answer, serving, now)
	return nil
}

func (a *ownAlignment) queueRefusal(error) {
	a.client.server.relay.handleOwnAlignment(a.handle, nil, nil, time.Now())
}

func (a *ownAlignment) start(now time.Time) {
	err := a.queueAnswer(now)
	if errors.Is(err, node.ErrReadHeld) {
		err = a.client.heldReads.holdRead(a, *a.request.AsOfSequence, a.request.SizeVT(), now)
	}
	if err != nil {
		a.queueRefusal(err)
	}
}
