package quorum

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxNarrowLead is how many blocks S may be ahead of the next member in a narrow second round.
const maxNarrowLead = 8

// maxNarrowLag is how many blocks behind S a member may be if a narrow second round depends on it.
const maxNarrowLag = 64

// ReadRequest tells the caller to send the query to one member. The caller answers each request
// at most once, with HandleReply or HandleFailure.
type ReadRequest struct {
	Member int
	// IsHistorical asks for the result as of Sequence (R5) instead of the latest result.
	IsHistorical bool
	Sequence     uint64
	// IncludesResult asks for the result as well as its digest.
	IncludesResult bool
}

// ReadReply is a member's answer to a ReadRequest.
type ReadReply struct {
	Request ReadRequest
	// BoundKey is the signing key of the channel's unexpired binding (K3).
	BoundKey []byte
	// Epoch is the record that Answer names, or nil if the member has not sent it.
	Epoch  *membership.Epoch
	Answer *wire.ReadAnswer
}

// ReadOutcome is an accepted answer.
type ReadOutcome struct {
	// Result is an encoded wire.QueryResult.
	Result     []byte
	LastChange uint64
	Epoch      *membership.Epoch
	// Members are those whose replies match.
	Members MemberSet
}

// readStatement holds the fields in which replies must match (R3). The zero value is no statement.
type readStatement struct {
	epochDigest, resultDigest wire.Digest
	lastChange                uint64
}

type readMember struct {
	// The last statement of each kind. Both kinds count toward one quorum: either is at least as
	// recent as every write that was saved before the read began and that the member had executed.
	latest, historical readStatement
	executedSequence   uint64 // As reported with latest.
	result             []byte
	resultDigest       wire.Digest
}

// Read decides one query. All its replies must follow the start of the caller's read.
type Read struct {
	memberList *membership.MemberList
	members    []readMember
	order      []int
	requests   []ReadRequest
	outcome    ReadOutcome

	requested           MemberSet // Asked for the latest result at least once.
	outstanding         MemberSet // The reply to such a request is due.
	failed              MemberSet
	reported            MemberSet // Their executed sequence numbers determine S.
	sequence            uint64    // The current S.
	historicalRequested MemberSet // Asked for the result as of sequence.
	firstStatement      readStatement
	hasSecondRound      bool
	hasMismatch         bool
	narrowOutstanding   MemberSet // Their replies to the narrow second round are due.
	isWidened           bool      // The narrow second round has failed.
}

// Start resets r and begins a read. order lists every voter once, most preferred first, and the
// first initialCount of them, at least q, are asked at once. The first is asked for the result.
func (r *Read) Start(memberList *membership.MemberList, order []int, initialCount int) {
	members := slices.Grow(r.members[:0], memberList.GetMemberCount())[:memberList.GetMemberCount()]
	clear(members)
	*r = Read{memberList: memberList, members: members, order: append(r.order[:0], order...), requests: r.requests[:0]}
	for index, member := range order[:initialCount] {
		r.requestLatest(member, index == 0)
	}
}

// TakeRequests appends the requests that are to be sent to buffer, and forgets them.
func (r *Read) TakeRequests(buffer []ReadRequest) []ReadRequest {
	buffer = append(buffer, r.requests...)
	r.requests = r.requests[:0]
	return buffer
}

// GetOutcome returns the accepted answer, if there is one.
func (r *Read) GetOutcome() (outcome ReadOutcome, isDecided bool) {
	return r.outcome, r.outcome.Epoch != nil
}

// HasSecondRound reports whether a result has been requested as of some S.
func (r *Read) HasSecondRound() bool { return r.hasSecondRound }

// HandleReply counts a reply. If it returns an error, it has treated the reply as a failure. The
// read retains reply.Answer.Result.
func (r *Read) HandleReply(reply ReadReply) error {
	if r.outcome.Epoch != nil {
		return nil
	}
	member := reply.Request.Member
	statement, err := r.checkReply(reply)
	if err != nil {
		r.HandleFailure(reply.Request)
		return fmt.Errorf("member=%d: %w", member, err)
	}
	state := &r.members[member]
	// A reply that was held for a higher S can arrive last. It must not displace the one for the current S.
	if reply.Request.IsHistorical && reply.Request.Sequence != r.sequence {
		return nil
	}
	if reply.Request.IncludesResult {
		state.result, state.resultDigest = reply.Answer.Result, statement.resultDigest
	}
	if reply.Request.IsHistorical {
		state.historical = statement
	} else {
		state.latest, state.executedSequence = statement, reply.Answer.ExecutedSequence
		r.outstanding.Remove(member)
		r.reported.Add(member)
	}
	if r.firstStatement == (readStatement{}) {
		r.firstStatement = statement
	}
	matching := r.findMatchingMembers(statement)
	hasQuorum := matching.GetCount() >= r.memberList.GetQuorumSize()
	if hasQuorum {
		if result, isHeld := r.findResult(statement.resultDigest); isHeld {
			r.outcome = ReadOutcome{Result: result, LastChange: statement.lastChange, Epoch: reply.Epoch, Members: matching}
			return nil
		}
	}
	// A quorum without the result needs a second round, like a mismatch.
	r.hasMismatch = r.hasMismatch || hasQuorum || statement != r.firstStatement
	if reply.Request.IsHistorical {
		r.narrowOutstanding.Remove(member)
	}
	r.resolveMismatch()
	return nil
}

// resolveMismatch first tries a narrow second round, and asks every member only if that fails. A busy
// key differs between correct members more often the busier they are, so this path must stay cheap.
func (r *Read) resolveMismatch() {
	if !r.hasMismatch {
		return
	}
	if !r.isWidened && r.outstanding != 0 && r.findCurrentMembers().GetCount() < r.memberList.GetQuorumSize() {
		return
	}
	if !r.isWidened && r.historicalRequested == 0 {
		r.requestNarrowRound()
	}
	if !r.isWidened && r.narrowOutstanding != 0 {
		return
	}
	r.widen()
	r.requestRemainingMembers()
	r.requestHistoricalResults()
}

// findCurrentMembers returns the members that have reported, except those that are far behind S.
func (r *Read) findCurrentMembers() MemberSet {
	current := r.reported
	sequence, _ := r.computeReadSequence()
	for member := range r.reported.All() {
		if executed := r.members[member].executedSequence; executed < sequence && sequence-executed > maxNarrowLag {
			current.Remove(member)
		}
	}
	return current
}

func (r *Read) widen() {
	if !r.isWidened {
		r.isWidened, r.historicalRequested = true, 0
	}
}

// requestNarrowRound asks, as of S, only the members that differ from the one that reported S, and one
// of them for the result unless it is held. It asks nobody if the replies suggest a lie: two statements
// for S itself, or an S far above every other member, for which they would have to wait. Nor does it wait
// for a member that is far behind.
func (r *Read) requestNarrowRound() {
	sequence, isKnown := r.computeReadSequence()
	if !isKnown {
		return
	}
	var target readStatement
	nearCount := 0
	for member := range r.members {
		state := &r.members[member]
		if !r.reported.Has(member) || state.executedSequence > sequence || sequence-state.executedSequence > maxNarrowLead {
			continue
		}
		nearCount++
		if state.executedSequence == sequence {
			if target != (readStatement{}) && target != state.latest {
				return
			}
			target = state.latest
		}
	}
	if nearCount < 2 {
		return
	}
	agreeing := r.findMatchingMembers(target)
	usable := r.findCurrentMembers() | agreeing
	if usable.GetCount() < r.memberList.GetQuorumSize() {
		return
	}
	asked := usable &^ agreeing
	if agreeing.GetCount() >= r.memberList.GetQuorumSize() { // Only the result is missing.
		candidates := cmp.Or(agreeing&r.findCurrentMembers(), agreeing)
		asked = 1 << r.order[slices.IndexFunc(r.order, candidates.Has)]
	}
	r.sequence = sequence
	_, hasResult := r.findResult(target.resultDigest)
	for _, member := range r.order {
		if asked.Has(member) {
			r.historicalRequested.Add(member)
			r.hasSecondRound = true
			r.requests = append(r.requests, ReadRequest{Member: member, IsHistorical: true, Sequence: sequence, IncludesResult: !hasResult})
			hasResult = true
		}
	}
	r.narrowOutstanding = r.historicalRequested
}

// HandleFailure records that a request was refused or cannot be delivered, and asks another member.
func (r *Read) HandleFailure(request ReadRequest) {
	if r.outcome.Epoch != nil {
		return
	}
	r.failed.Add(request.Member)
	if request.IsHistorical {
		if !r.isWidened {
			r.widen()
			r.resolveMismatch()
		}
		return
	}
	r.outstanding.Remove(request.Member)
	for _, member := range r.order {
		if !r.requested.Has(member) {
			r.requestLatest(member, request.IncludesResult)
			return
		}
	}
}

// HandleTimeout asks the remaining members (R2). When none remain it asks those that failed again,
// and after a mismatch it starts again with a new S (R5). The caller calls it at growing intervals.
func (r *Read) HandleTimeout() {
	if r.outcome.Epoch != nil {
		return
	}
	r.widen()
	if r.requested.GetCount() < len(r.order) {
		r.requestRemainingMembers()
		return
	}
	if r.hasMismatch {
		r.reported, r.historicalRequested = 0, 0
	}
	for _, member := range r.order {
		if !r.outstanding.Has(member) && (r.hasMismatch || r.failed.Has(member)) {
			r.requestLatest(member, true)
		}
	}
	r.failed = 0
}

func (r *Read) checkReply(reply ReadReply) (readStatement, error) {
	answer := reply.Answer
	if err := checkEpoch(r.memberList, reply.Epoch, answer.GetEpochDigest()); err != nil {
		return readStatement{}, err
	}
	if activeKey := reply.Epoch.GetActiveKey(reply.Request.Member); activeKey == nil || !bytes.Equal(activeKey, reply.BoundKey) {
		return readStatement{}, fmt.Errorf("%w: epoch=%d", ErrInactiveKey, reply.Epoch.Number)
	}
	resultDigest, err := wire.ParseDigest(answer.ResultDigest)
	if err != nil {
		return readStatement{}, fmt.Errorf("%w: result: %w", ErrMalformedReply, err)
	}
	if reply.Request.IncludesResult && operation.ComputeResultDigest(answer.Result) != resultDigest {
		return readStatement{}, fmt.Errorf("%w: the result does not match result_digest", ErrMalformedReply)
	}
	return readStatement{epochDigest: reply.Epoch.Digest, resultDigest: resultDigest, lastChange: answer.LastChange}, nil
}

func (r *Read) findMatchingMembers(statement readStatement) MemberSet {
	var matching MemberSet
	for member := range r.members {
		if state := &r.members[member]; state.latest == statement || state.historical == statement {
			matching.Add(member)
		}
	}
	return matching
}

func (r *Read) findResult(resultDigest wire.Digest) (result []byte, isHeld bool) {
	for member := range r.members {
		if state := &r.members[member]; state.resultDigest == resultDigest {
			return state.result, true
		}
	}
	return nil, false
}

func (r *Read) requestLatest(member int, includesResult bool) {
	r.requested.Add(member)
	r.outstanding.Add(member)
	r.requests = append(r.requests, ReadRequest{Member: member, IncludesResult: includesResult})
}

func (r *Read) requestRemainingMembers() {
	for _, member := range r.order {
		if !r.requested.Has(member) {
			r.requestLatest(member, true)
		}
	}
}

func (r *Read) requestHistoricalResults() {
	sequence, isKnown := r.computeReadSequence()
	if !isKnown {
		return
	}
	if sequence != r.sequence {
		r.sequence, r.historicalRequested = sequence, 0
	}
	for _, member := range r.order {
		state := &r.members[member]
		isAnswered := state.executedSequence == sequence && state.resultDigest == state.latest.resultDigest
		if r.reported.Has(member) && !r.historicalRequested.Has(member) && !isAnswered {
			r.historicalRequested.Add(member)
			r.hasSecondRound = true
			r.requests = append(r.requests, ReadRequest{Member: member, IsHistorical: true, Sequence: sequence, IncludesResult: true})
		}
	}
}

// computeReadSequence returns S, the q-th smallest executed sequence number (R5). The reports must
// name one epoch: a member can invent an epoch record, and only a quorum shows that it is real.
func (r *Read) computeReadSequence() (sequence uint64, isKnown bool) {
	var buffer [wire.MaxMemberCount]uint64
	for candidate := range r.members {
		sequences := buffer[:0]
		for member := range r.members {
			if r.reported.Has(member) && r.members[member].latest.epochDigest == r.members[candidate].latest.epochDigest {
				sequences = append(sequences, r.members[member].executedSequence)
			}
		}
		if quorumSize := r.memberList.GetQuorumSize(); len(sequences) >= quorumSize {
			slices.Sort(sequences)
			return sequences[quorumSize-1], true
		}
	}
	return 0, false
}
