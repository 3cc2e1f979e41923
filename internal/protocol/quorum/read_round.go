package quorum

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadRequest tells the caller to send the frame to one member. The caller answers each request at most
// once, with HandleAnswer or HandleFailure.
type ReadRequest struct {
	Member          int
	MinSequence     uint64
	Selection       []byte
	IncludesResults bool
	// IsRepeated reports that the member was asked before.
	IsRepeated bool
	// IsRenewed selects the frame's second number, for which the member has a later floor.
	IsRenewed bool
}

type roundMember struct {
	// floor is the lowest sequence number as of which the member answers, and sequence that of its last answer.
	floor, sequence            uint64
	requestedSequence          uint64
	pendingCount, requestCount int
	// updateSequence is the last block that the member's updates cover, or zero.
	updateSequence uint64
	updateCount    int
}

// ReadRound decides whom to ask, and as of which sequence number, until each read of a frame is settled
// (R5). It affects progress, never safety.
type ReadRound struct {
	ReadTally
	members []roundMember
	// unasked is in order of preference.
	unasked []int
	// answerOrder lists the members by their first answers, so the nearest one is first.
	answerOrder []int
	requests    []ReadRequest
	// withResults are asked for results, and only canSendResults may be.
	withResults, canSendResults MemberSet
	failed, pending             MemberSet
	// overdue owed the results when the round was last late.
	overdue     MemberSet
	minSequence uint64
	// target is the sequence number at which the members are being aligned. It is the floor of a member in tried.
	target uint64
	tried  MemberSet
	// updating have announced a further update. awaited are those whose updates stand in for a request as of target.
	updating, awaited MemberSet
	// renewed are asked under the frame's second number.
	renewed MemberSet
	// wasLate ends all waiting for updates.
	wasLate bool
	// hasSpareSource lets the next alignment ask one further member for results.
	hasSpareSource bool
}

// Start resets the round. candidates are the members to ask, most preferred first, and the first one is
// asked for the results.
func (r *ReadRound) Start(memberList *membership.MemberList, readCount int, candidates []int, canSendResults MemberSet) {
	r.ReadTally.Start(memberList, readCount)
	*r = ReadRound{
		ReadTally: r.ReadTally, members: resizeAndClear(r.members, memberList.GetMemberCount()), unasked: append(r.unasked[:0], candidates...),
		answerOrder: r.answerOrder[:0], requests: r.requests[:0], withResults: 1 << candidates[0], canSendResults: canSendResults,
	}
}

// RequestAllResults has every member that is asked from now on send the results.
func (r *ReadRound) RequestAllResults() { r.withResults = r.canSendResults }

// AllowSpareSource has an alignment also ask the nearest other member for results, because the first source may be
// the one that lags. It suits small results on a network where a third round would be late.
func (r *ReadRound) AllowSpareSource() { r.hasSpareSource = true }

// ReplaceSilentSource has the next member that is asked send the results too, unless a source has answered.
func (r *ReadRound) ReplaceSilentSource() {
	if r.withResults&r.answered == 0 && len(r.unasked) > 0 && r.canSendResults.Has(r.unasked[0]) {
		r.withResults.Add(r.unasked[0])
	}
}

// AddCandidate adds a member that has become reachable, unless it has answered or still may.
func (r *ReadRound) AddCandidate(member int) {
	if !(r.answered | r.pending).Has(member) && !slices.Contains(r.unasked, member) {
		r.failed.Remove(member)
		r.unasked = append(r.unasked, member)
	}
}

// AskMembers asks up to count further members, which wait until they have executed minSequence.
func (r *ReadRound) AskMembers(count int, minSequence uint64) {
	count, r.minSequence = min(count, len(r.unasked)), minSequence
	selection := r.selectOpenReads()
	for _, member := range r.unasked[:count] {
		r.askMember(member, minSequence, selection)
	}
	r.unasked = slices.Delete(r.unasked, 0, count)
}

func (r *ReadRound) selectOpenReads() (selection []byte) {
	for index := 0; r.openCount < len(r.reads) && index < len(r.reads); index++ {
		if r.reads[index].state == ReadOpen {
			selection = append(selection, byte(index))
		}
	}
	return selection
}

func (r *ReadRound) askMember(member int, sequence uint64, selection []byte) {
	if state := &r.members[member]; state.requestCount < wire.MaxFrameUseCount {
		r.requests = append(r.requests, ReadRequest{
			Member: member, MinSequence: sequence, Selection: selection, IncludesResults: r.withResults.Has(member), IsRepeated: state.requestCount > 0,
			IsRenewed: r.renewed.Has(member),
		})
		state.requestedSequence, state.pendingCount, state.requestCount = sequence, state.pendingCount+1, state.requestCount+1
		r.pending.Add(member)
	}
}

// TakeRequests returns the requests to send, which are valid until the next call of any method.
func (r *ReadRound) TakeRequests() []ReadRequest {
	requests := r.requests
	r.requests = r.requests[:0]
	return requests
}

// GetPendingMembers returns the members whose answer is due.
func (r *ReadRound) GetPendingMembers() MemberSet { return r.pending }

// GetUnaskedMembers returns the candidates that the round has not needed.
func (r *ReadRound) GetUnaskedMembers() (unasked MemberSet) {
	for _, member := range r.unasked {
		unasked.Add(member)
	}
	return unasked
}

// GetAligningMembers returns the members that have answered, and owe only statements as of another sequence number.
func (r *ReadRound) GetAligningMembers() MemberSet { return r.pending & r.answered &^ r.withResults }

// GetFailedMembers returns the members that are not asked again.
func (r *ReadRound) GetFailedMembers() MemberSet { return r.failed }

func (r *ReadRound) endRequest(member int) {
	state := &r.members[member]
	if state.pendingCount--; state.pendingCount == 0 {
		r.pending.Remove(member)
	}
}

// HandleAnswer requires that answer.Member is pending. After an error it has treated the answer as a failure.
func (r *ReadRound) HandleAnswer(answer *wire.FrameAnswer) error {
	member := int(answer.Member)
	state, isFirst := &r.members[member], !r.answered.Has(member)
	if !r.withResults.Has(member) { // With results, any member could skip reads.
		answer.Results = nil
	}
	// An answer that was held for an earlier target can arrive last. It must not displace the one for this target.
	if isOutdated := !isFirst && state.sequence == r.target && answer.Sequence != r.target && state.requestedSequence == r.target; !isOutdated {
		if err := r.AddAnswer(answer); err != nil {
			r.HandleFailure(member)
			return err
		}
		if state.sequence = answer.Sequence; isFirst || answer.Sequence > state.requestedSequence && state.pendingCount == 1 {
			state.floor = answer.Sequence
		}
		if isFirst {
			r.answerOrder = append(r.answerOrder, member)
		}
		if isFirst && answer.UpdateSequence != 0 {
			state.updateSequence = answer.UpdateSequence
			r.updating.Add(member)
		}
	}
	r.endRequest(member)
	return nil
}

// HasChangingKey reports that an answer has announced updates.
func (r *ReadRound) HasChangingKey() bool {
	return slices.ContainsFunc(r.members, func(state roundMember) bool { return state.updateSequence != 0 })
}

// ExpectsUpdate reports whether the member has announced a further update.
func (r *ReadRound) ExpectsUpdate(member int) bool { return r.updating.Has(member) }

// HandleUpdate requires ExpectsUpdate(answer.Member).
func (r *ReadRound) HandleUpdate(answer *wire.FrameAnswer) error {
	member := int(answer.Member)
	if !r.withResults.Has(member) {
		answer.Results = nil
	}
	state, err := &r.members[member], r.addUpdate(answer)
	if state.updateCount++; err == nil && answer.UpdateSequence != 0 && state.updateCount == wire.MaxFrameUpdateCount {
		err = fmt.Errorf("%w: member=%d announces more than %d updates", ErrMalformedReply, member, wire.MaxFrameUpdateCount)
	}
	if err != nil || answer.UpdateSequence == 0 {
		r.EndUpdates(member)
	}
	return err
}

// EndUpdates records that no further update of the member counts.
func (r *ReadRound) EndUpdates(member int) { r.updating.Remove(member) }

// HandleFailure records that a pending member refused or cannot be reached. One that has answered before may
// have refused only a liar's sequence number, so it is asked again if the target changes.
func (r *ReadRound) HandleFailure(member int) {
	if !r.answered.Has(member) {
		r.failed.Add(member)
	}
	r.endRequest(member)
}

// Advance asks whoever can settle the open reads, and reports that the round is over: none is open, or
// nobody is left to ask or to wait for. It widens the round only once no answer is due, or if isLate.
func (r *ReadRound) Advance(isLate bool) (isOver bool) {
	if r.openCount == 0 {
		return true
	}
	r.wasLate = r.wasLate || isLate
	if missingCount := r.memberList.GetQuorumSize() - (r.answered | r.pending).GetCount(); missingCount > 0 {
		r.AskMembers(missingCount, r.minSequence)
	}
	// Aligning a quorum that lacks only the results would let a liar's floor take it apart.
	if r.requestResults(isLate) {
		return false
	}
	isBlocked := func() bool { return len(r.requests) == 0 && (r.pending|r.awaited == 0 || isLate) }
	if r.tried == 0 {
		r.chooseTarget()
	}
	r.renewFloors()
	if r.alignMembers(); isBlocked() {
		r.AskMembers(len(r.unasked), r.minSequence)
	}
	for isBlocked() && r.chooseTarget() {
		r.alignMembers()
	}
	return r.pending|r.awaited == 0
}

// chooseTarget moves to the highest floor that was not tried, provided that q members can answer as of it.
// All correct members can reach the highest floor among them, and each liar's costs one attempt at most.
func (r *ReadRound) chooseTarget() (hasMoved bool) {
	usable, highest := r.answered&^r.failed, uint64(0)
	for member := range (usable &^ r.tried).All() {
		highest = max(highest, r.members[member].floor)
	}
	tried, reachingCount := r.tried, 0
	for member := range usable.All() {
		if floor := r.members[member].floor; floor <= highest {
			if reachingCount++; floor == highest {
				tried.Add(member)
			}
		}
	}
	if hasMoved = tried != r.tried && reachingCount >= r.memberList.GetQuorumSize(); hasMoved {
		r.target, r.tried = highest, tried
	}
	return hasMoved
}

// renewFloors acts once, when a correct member's history has lost the target. That floor has taken too long to
// arrive, and so would its member's floor for a new frame. So that member keeps it, and the others get later ones.
func (r *ReadRound) renewFloors() {
	if r.renewed != 0 || r.discarding.GetCount() <= r.memberList.GetFaultCount() {
		return
	}
	r.renewed = r.discarding
	r.tried &^= r.renewed
	for member := range r.renewed.All() {
		state := &r.members[member]
		state.floor = state.sequence + 1
		r.askMember(member, state.floor, r.selectOpenReads())
	}
}

// alignMembers asks the members that can answer as of the target again, unless they agree with it already,
// or updates that cover it are still arriving.
func (r *ReadRound) alignMembers() {
	if r.tried == 0 {
		return
	}
	usable := r.answered &^ r.failed
	var atTarget, covered MemberSet
	for member := range usable.All() {
		if state := &r.members[member]; state.sequence == r.target {
			atTarget.Add(member)
		} else if !r.wasLate && state.floor <= r.target && r.target <= state.updateSequence {
			covered.Add(member)
		}
	}
	if r.awaited = covered & r.updating; r.awaited == 0 { // An expiry or a change of access causes no update.
		covered = 0
	}
	selection := r.selectOpenReads()
	var unaligned MemberSet
	for member := range (usable &^ atTarget &^ covered).All() {
		if state := &r.members[member]; state.floor <= r.target && state.requestedSequence != r.target && !r.agreesWithAll(member, atTarget) {
			unaligned.Add(member)
		}
	}
	spareSources := usable & r.canSendResults &^ r.withResults
	for _, member := range r.answerOrder {
		if r.hasSpareSource && unaligned != 0 && spareSources.Has(member) && r.members[member].floor <= r.target {
			r.hasSpareSource = false
			r.withResults.Add(member)
			unaligned.Add(member)
		}
	}
	for member := range unaligned.All() {
		r.askMember(member, r.target, selection)
	}
}

func (r *ReadRound) agreesWithAll(member int, others MemberSet) bool {
	for index := range r.reads {
		if r.reads[index].state == ReadOpen && others&^r.findMatchingMembers(index, r.getCells(index)[member]) != 0 {
			return false
		}
	}
	return others != 0
}

// requestResults asks the nearest member of each quorum that lacks only the result, and reports whether every open read
// then awaits only that. Results may be large, so it asks a further member only when the others are overdue, and
// at most f+1 at once.
func (r *ReadRound) requestResults(isLate bool) (awaitsOnlyResults bool) {
	if isLate {
		r.overdue = r.withResults & r.pending
	}
	awaitedCount := 0
	for index := range r.reads {
		matching, owing := r.findQuorum(index), r.withResults&r.pending
		if matching == 0 {
			continue
		}
		if owing&^r.overdue&(matching|^r.answered) != 0 {
			awaitedCount++
			continue
		}
		sources := matching & r.canSendResults &^ r.withResults &^ r.failed
		for _, member := range r.answerOrder {
			if !sources.Has(member) {
				continue
			}
			// A statement that is about to be replaced is of no use, unless a liar's floor holds up its successor.
			state := &r.members[member]
			isBeingReplaced := r.pending.Has(member) && state.sequence < state.requestedSequence
			if (isLate || !isBeingReplaced) && owing.GetCount() <= r.memberList.GetFaultCount() && state.requestCount < wire.MaxFrameUseCount {
				r.withResults.Add(member)
				r.askMember(member, state.sequence, r.selectOpenReads())
				awaitedCount++
				break
			}
		}
	}
	return awaitedCount == r.openCount
}

// LacksOnlyResults reports that reads are open, and that q members agree on each.
func (r *ReadRound) LacksOnlyResults() bool {
	for index, read := range r.reads {
		if read.state == ReadOpen && r.findQuorum(index) == 0 {
			return false
		}
	}
	return r.openCount > 0
}

// IsAskedForResults reports whether any request to the member has included the results.
func (r *ReadRound) IsAskedForResults(member int) bool { return r.withResults.Has(member) }

// findQuorum returns q or more members that agree on an open read, or none.
func (r *ReadRound) findQuorum(index int) MemberSet {
	if r.reads[index].state == ReadOpen && r.answered.GetCount() >= r.memberList.GetQuorumSize() {
		for _, own := range r.getCells(index) {
			if matching := r.findMatchingMembers(index, own); matching.GetCount() >= r.memberList.GetQuorumSize() {
				return matching
			}
		}
	}
	return 0
}

// FindUnhelpfulMembers returns the members that were asked, and are missing from the quorum of a decided read.
func (r *ReadRound) FindUnhelpfulMembers() (unhelpful MemberSet) {
	for index, read := range r.reads {
		if read.state == ReadDecided {
			unhelpful |= (r.answered | r.pending | r.failed) &^ r.findMatchingMembers(index, read.accepted)
		}
	}
	return unhelpful
}
