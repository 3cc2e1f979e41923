// Package relay collects other members' answers to the read frames of a replica's clients (R8). It can
// delay or drop them, but not change them.
//
// A relay chooses the members itself. It sees far more frames than one client does, so it notices a slow or
// wrong member sooner, and the clients notice nothing. It has no I/O and no clock, and the caller
// serializes its calls.
package relay

import (
	"container/heap"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	minTimeout = 2 * time.Millisecond
	// maxLateCount is how often a frame may be late, at doubling intervals, before the client gets what there is.
	maxLateCount    = 8
	maxLateInterval = time.Second
	// A frame is cheap up to cheapReadCount reads and cheapResultBytes.
	cheapReadCount   = 16
	cheapResultBytes = 32 << 10
	selectorCount    = 2 * wire.MaxMemberCount
)

// Frame is a client's frame with tickets, and the relay's own answer to it.
type Frame struct {
	Message   *wire.ReadFrame
	OwnAnswer *wire.FrameAnswer
	Members   *membership.MemberList
	// Company is the member index of the client's company.
	Company int
	// IsCostly reports that OwnAnswer took more work than its size shows.
	IsCostly bool
	// Owner identifies the frame to the caller.
	Owner any
}

// Request is to be sent to Member, or for the relay's own member evaluated with its results.
type Request struct {
	Member  int
	Message *wire.RelayRequest
	Owner   any
}

// Completion holds all that the client of a frame gets.
type Completion struct {
	Owner   any
	Answers []*wire.FrameAnswer
}

// Effects collects what the caller must do.
type Effects struct {
	Requests    []Request
	Completions []Completion
}

type round struct {
	quorum.ReadRound
	Frame
	handle   uint64
	tickets  [][]byte // By member.
	isCheap  bool
	lateTime time.Time
	// firstAsked are blamed if the frame needs others.
	firstAsked, asked quorum.MemberSet
	lateCount         int
	// timerIndex is the round's index in Relay.timers.
	timerIndex int
}

// Relay holds the frames in progress. The caller bounds their number.
type Relay struct {
	self      int
	startTime time.Time
	// selectors holds two per company: for small frames, and for bulk frames. A client can make correct members
	// decline or delay its frames, which must not affect other companies. A handle modulo selectorCount is an index.
	selectors   [selectorCount]quorum.Selector
	connected   quorum.MemberSet
	rounds      map[uint64]*round
	lastHandle  uint64
	timers      timerHeap
	spareRounds []*round
}

// New returns a relay without connections.
func New(self int, now time.Time) *Relay {
	r := &Relay{self: self, startTime: now, rounds: map[uint64]*round{}}
	for company := range wire.MaxMemberCount {
		r.selectors[2*company].MinTimeout, r.selectors[2*company+1].MinTimeout = minTimeout, minTimeout*quorum.BulkTimeoutFactor
	}
	return r
}

// CheckTickets returns why a frame cannot be relayed.
func CheckTickets(frame *wire.ReadFrame) error {
	if len(frame.Tickets)%wire.RelayTicketSize != 0 || len(frame.Tickets) > wire.MaxMemberCount*wire.RelayTicketSize || len(frame.Selection) > 0 || !frame.IncludesResults {
		return fmt.Errorf("%w: %d bytes of tickets, which need includes_results and no selection", wire.ErrMalformedFrame, len(frame.Tickets))
	}
	return nil
}

// StartFrame takes a frame that CheckTickets accepts. Exactly one Completion follows.
func (r *Relay) StartFrame(now time.Time, frame Frame, effects *Effects) {
	current := &round{}
	if last := len(r.spareRounds) - 1; last >= 0 {
		current, r.spareRounds = r.spareRounds[last], r.spareRounds[:last]
	}
	r.lastHandle++
	readCount, memberCount := frame.OwnAnswer.GetStatementCount(), frame.Members.GetMemberCount()
	handle := selectorCount*r.lastHandle + 2*uint64(frame.Company) + frame.Message.Number%2
	*current = round{
		ReadRound: current.ReadRound, Frame: frame, handle: handle, tickets: append(current.tickets[:0], make([][]byte, memberCount)...),
		isCheap: !frame.Message.IsBulk() && !frame.IsCostly && readCount <= cheapReadCount && len(frame.OwnAnswer.Results) <= cheapResultBytes,
	}
	var candidates quorum.MemberSet
	for ticket := range slices.Chunk(frame.Message.Tickets, wire.RelayTicketSize) {
		if member := int(ticket[0]); member < memberCount && member != r.self && frame.Members.IsVoter(member) {
			current.tickets[member] = ticket
			candidates.Add(member)
		}
	}
	var buffer [wire.MaxMemberCount]int
	current.Start(frame.Members, readCount, r.selectors[current.handle%selectorCount].RankMembers(append(buffer[:0], r.self), now, candidates&r.connected, r.self), 1<<r.self)
	current.AskMembers(1, 0)
	current.TakeRequests()
	_ = current.HandleAnswer(frame.OwnAnswer) // If this replica does not vote, the round ends without a result.
	r.rounds[current.handle] = current
	r.scheduleTimer(now, current)
	// A member that has not executed the newest change would certainly differ, so it waits for that.
	minSequence := frame.Message.MinSequence
	for position := range readCount {
		minSequence = max(minSequence, frame.OwnAnswer.GetStatement(position).GetLastChange())
	}
	current.AskMembers(frame.Members.GetQuorumSize()-1, minSequence)
	current.firstAsked = current.GetPendingMembers()
	r.advanceRound(now, current, false, effects)
}

func (r *Relay) scheduleTimer(now time.Time, current *round) {
	current.lateTime = now.Add(min(r.selectors[current.handle%selectorCount].GetTimeout()<<current.lateCount, maxLateInterval))
	heap.Push(&r.timers, current)
}

func (r *Relay) advanceRound(now time.Time, current *round, isLate bool, effects *Effects) {
	for {
		isOver := current.Advance(isLate)
		var unreachable quorum.MemberSet
		for _, request := range current.TakeRequests() {
			if current.asked.Add(request.Member); request.Member != r.self && !r.connected.Has(request.Member) {
				unreachable.Add(request.Member)
				continue
			}
			r.sendRequest(now, current, request, effects)
		}
		for member := range unreachable.All() {
			current.HandleFailure(member)
		}
		if isOver {
			r.completeRound(now, current, effects)
		}
		if isOver || unreachable == 0 {
			return
		}
	}
}

func (r *Relay) sendRequest(now time.Time, current *round, request quorum.ReadRequest, effects *Effects) {
	parts := &struct { // One allocation for both.
		wire.RelayRequest
		frame wire.ReadFrame
	}{}
	parts.frame.Number, parts.frame.Reads = current.Message.Number, current.Message.Reads
	parts.frame.MinSequence, parts.frame.Selection = request.MinSequence, request.Selection
	parts.Handle, parts.SendTimeNs, parts.Frame, parts.IsCheap = current.handle, int64(now.Sub(r.startTime)), &parts.frame, current.isCheap
	sent := Request{Member: request.Member, Message: &parts.RelayRequest, Owner: current.Owner}
	if request.Member != r.self {
		ticket := current.tickets[request.Member]
		parts.ConnectionId, parts.Mac = wire.DecodeRelayTicket(ticket).ConnectionID, ticket[wire.RelayTicketSize-wire.RelayMACSize:]
		r.selectors[current.handle%selectorCount].RecordRequest(now, request.Member)
	}
	effects.Requests = append(effects.Requests, sent)
}

func (r *Relay) completeRound(now time.Time, current *round, effects *Effects) {
	if current.asked&^current.firstAsked&^(1<<r.self) != 0 {
		for member := range (current.FindUnhelpfulMembers() & current.firstAsked).All() {
			r.selectors[current.handle%selectorCount].Penalize(now, member)
		}
	}
	effects.Completions = append(effects.Completions, Completion{Owner: current.Owner, Answers: current.ListCountedAnswers()})
	heap.Remove(&r.timers, current.timerIndex)
	delete(r.rounds, current.handle)
	current.ReadTally.Start(current.Members, 0) // Drops the answers.
	current.Frame = Frame{}
	clear(current.tickets)
	if len(r.spareRounds) < wire.MaxFrameLength {
		r.spareRounds = append(r.spareRounds, current)
	}
}

// HandleResponse takes a member's response, or the relay's own, and retains its answer.
func (r *Relay) HandleResponse(now time.Time, member int, response *wire.RelayResponse, effects *Effects) {
	if member != r.self {
		r.selectors[response.Handle%selectorCount].RecordResponse(now, member)
		// A member can misstate only its own latency.
		if latency := now.Sub(r.startTime) - time.Duration(response.SendTimeNs); response.Answer != nil && latency > 0 && response.SendTimeNs >= 0 {
			r.selectors[response.Handle%selectorCount].RecordLatency(now, member, latency)
		}
	}
	current := r.rounds[response.Handle]
	if current == nil || !current.GetPendingMembers().Has(member) {
		return
	}
	if answer := response.Answer; answer == nil {
		current.HandleFailure(member)
	} else {
		if member != r.self { // Only known fields go on, so that a member cannot inflate the reply.
			answer = &wire.FrameAnswer{
				Member: uint32(member), EpochDigest: answer.EpochDigest, Sequence: answer.Sequence, Selection: answer.Selection,
				Statements: answer.Statements, Mac: answer.Mac[:min(len(answer.Mac), wire.RelayMACSize)],
			}
		}
		_ = current.HandleAnswer(answer) // The round asks another member.
	}
	r.advanceRound(now, current, false, effects)
}

// HasFrame reports whether the frame of a request is still in progress.
func (r *Relay) HasFrame(handle uint64) bool { return r.rounds[handle] != nil }

// HandleConnected reports that requests can be sent to a member.
func (r *Relay) HandleConnected(member int) { r.connected.Add(member) }

// HandleDisconnected reports that no response to an earlier request will come from a member.
func (r *Relay) HandleDisconnected(now time.Time, member int, effects *Effects) {
	r.connected.Remove(member)
	for index := range r.selectors {
		r.selectors[index].RecordDisconnection(member)
	}
	for _, handle := range slices.Sorted(maps.Keys(r.rounds)) {
		if current := r.rounds[handle]; current.GetPendingMembers().Has(member) {
			for current.GetPendingMembers().Has(member) {
				current.HandleFailure(member)
			}
			r.advanceRound(now, current, false, effects)
		}
	}
}

// GetDeadline returns when HandleTimer is due, or the zero time.
func (r *Relay) GetDeadline() time.Time {
	if len(r.timers) == 0 {
		return time.Time{}
	}
	return r.timers[0].lateTime
}

// HandleTimer widens the rounds that are late.
func (r *Relay) HandleTimer(now time.Time, effects *Effects) {
	for len(r.timers) > 0 && !now.Before(r.timers[0].lateTime) {
		current := r.timers[0]
		if current.lateCount == maxLateCount-1 {
			r.completeRound(now, current, effects)
			continue
		}
		heap.Pop(&r.timers)
		current.lateCount++
		r.scheduleTimer(now, current)
		r.advanceRound(now, current, true, effects)
	}
}
