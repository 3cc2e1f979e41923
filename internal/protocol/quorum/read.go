package quorum

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadState is how far one read of a frame has come.
type ReadState uint8

const (
	// ReadOpen lacks a quorum or its result.
	ReadOpen ReadState = iota
	// ReadDecided has q matching statements and the result (R3).
	ReadDecided
	// ReadSkipped did not fit the answer with the results, and belongs in another frame.
	ReadSkipped
	// ReadRefused was refused by q members, or by so many for its rate that no quorum is left.
	ReadRefused
)

// ReadOutcome is an accepted answer.
type ReadOutcome struct {
	// Result is an encoded wire.QueryResult.
	Result      []byte
	LastChange  uint64
	EpochDigest []byte
}

type talliedAnswer struct {
	*wire.FrameAnswer
	results [][]byte // Nil unless the answer has them.
}

// cell locates one member's statement on one read. The zero value is no statement.
type cell struct{ answerNumber, position uint16 }

type talliedRead struct {
	state    ReadState
	accepted cell // For a decided read, a matching statement that has the result.
	// lastUpdateNumber is one more than the index in ReadTally.updates of the read's latest entry, or zero.
	lastUpdateNumber uint32
}

// updatedCell is a statement of a wire.ReadUpdate, in a linked list per read.
type updatedCell struct {
	cell
	previousNumber uint32
}

// ReadTally applies R3 to each read of a frame. The caller passes in only answers to that frame that are
// direct, and a client also checks their epochs, bindings and results, with CheckAnswer.
type ReadTally struct {
	memberList *membership.MemberList
	reads      []talliedRead
	// cells holds, for each read in turn, one entry per member.
	cells     []cell
	answers   []talliedAnswer
	answered  MemberSet
	openCount int
	updates   []updatedCell
	// discarding have answered a read without a quorum, and then lacked the state as of which they were asked again.
	discarding MemberSet
	// updateCount is how many of answers are updates.
	updateCount int
}

// Start resets the tally for a frame of readCount reads.
func (t *ReadTally) Start(memberList *membership.MemberList, readCount int) {
	clear(t.answers)
	*t = ReadTally{
		memberList: memberList, openCount: readCount, answers: t.answers[:0], updates: t.updates[:0],
		reads: resizeAndClear(t.reads, readCount), cells: resizeAndClear(t.cells, readCount*memberList.GetMemberCount()),
	}
}

func resizeAndClear[T any](elements []T, length int) []T {
	elements = slices.Grow(elements[:0], length)[:length]
	clear(elements)
	return elements
}

// AddAnswer counts and retains an answer of answer.Member. For the reads that are still open, it replaces
// that member's earlier statements: each is as of a state that is recent enough (R5), and a member counts once.
// A member that has since discarded that state withdraws no statement.
func (t *ReadTally) AddAnswer(answer *wire.FrameAnswer) error {
	tallied, err := t.parseAnswer(answer)
	if err != nil {
		return fmt.Errorf("%w: member=%d: %w", ErrMalformedReply, answer.GetMember(), err)
	}
	member := int(answer.Member)
	t.answers = append(t.answers, tallied)
	t.answered.Add(member)
	for position := range answer.GetStatementCount() {
		index := wire.GetSelectedIndex(answer.Selection, position)
		own, isOpen := &t.getCells(index)[member], t.reads[index].state == ReadOpen
		isDiscarded := answer.GetStatement(position).GetRefusal() == wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE
		if isDiscarded && own.answerNumber != 0 {
			isUnconfirmed := t.findMatchingMembers(index, *own).GetCount() < t.memberList.GetQuorumSize()
			if isOpen && isUnconfirmed && t.getStatement(*own).GetRefusal() == 0 {
				t.discarding.Add(member)
			}
			continue
		}
		if isOpen || own.answerNumber == 0 {
			*own = cell{answerNumber: uint16(len(t.answers)), position: uint16(position)}
		}
		if isOpen {
			t.countStatement(index, *own)
		}
	}
	return nil
}

// addUpdate counts the statements of an update beside the member's others. Each is as of its floor or later, so
// any one of them may join a quorum (R5).
func (t *ReadTally) addUpdate(answer *wire.FrameAnswer) error {
	tallied, err := t.parseAnswer(answer)
	if err != nil {
		return fmt.Errorf("%w: update of member=%d: %w", ErrMalformedReply, answer.GetMember(), err)
	}
	t.answers, t.updateCount = append(t.answers, tallied), t.updateCount+1
	for position := range answer.GetStatementCount() {
		index := wire.GetSelectedIndex(answer.Selection, position)
		if read := &t.reads[index]; read.state == ReadOpen && answer.GetStatement(position).GetRefusal() == 0 {
			own := cell{answerNumber: uint16(len(t.answers)), position: uint16(position)}
			t.updates = append(t.updates, updatedCell{cell: own, previousNumber: read.lastUpdateNumber})
			read.lastUpdateNumber = uint32(len(t.updates))
			t.countStatement(index, own)
		}
	}
	return nil
}

// countStatement takes the statement that has just arrived for an open read.
func (t *ReadTally) countStatement(index int, latest cell) {
	read := &t.reads[index]
	if read.state, read.accepted = t.settleRead(index, latest); read.state != ReadOpen {
		t.openCount--
	}
}

func (t *ReadTally) parseAnswer(answer *wire.FrameAnswer) (talliedAnswer, error) {
	count, err := wire.CountSelected(answer.GetSelection(), len(t.reads))
	switch {
	case err != nil:
		return talliedAnswer{}, err
	case answer == nil || answer.Member >= wire.MaxMemberCount || !t.memberList.IsVoter(int(answer.Member)):
		return talliedAnswer{}, fmt.Errorf("expected a voter of member list version %d", t.memberList.Version)
	case len(answer.Statements) != count*wire.StatementSize || len(answer.EpochDigest) != len(wire.Digest{}):
		return talliedAnswer{}, fmt.Errorf("%d bytes of statements for %d reads, and an epoch_digest of %d", len(answer.Statements), count, len(answer.EpochDigest))
	case answer.GetStatement(0).GetRefusal() == wire.RefusalReason_REFUSAL_REASON_SKIPPED:
		return talliedAnswer{}, fmt.Errorf("it skips the first of %d reads", count)
	case len(t.answers)-t.updateCount >= wire.MaxFrameUseCount*t.memberList.GetMemberCount():
		return talliedAnswer{}, fmt.Errorf("the frame already has %d answers", len(t.answers))
	case len(answer.Results) == 0:
		return talliedAnswer{FrameAnswer: answer}, nil
	}
	results, err := wire.SplitPacked(make([][]byte, 0, count), answer.Results)
	if err == nil && len(results) != count {
		err = fmt.Errorf("%d results for %d reads", len(results), count)
	}
	return talliedAnswer{FrameAnswer: answer, results: results}, err
}

func (t *ReadTally) getCells(index int) []cell {
	memberCount := t.memberList.GetMemberCount()
	return t.cells[index*memberCount:][:memberCount]
}

func (t *ReadTally) getAnswer(c cell) *talliedAnswer { return &t.answers[c.answerNumber-1] }

func (t *ReadTally) getStatement(c cell) *wire.Statement {
	return t.getAnswer(c).GetStatement(int(c.position))
}

func (t *ReadTally) isMatch(first, second cell) bool {
	return first.answerNumber != 0 && second.answerNumber != 0 && *t.getStatement(first) == *t.getStatement(second) &&
		bytes.Equal(t.getAnswer(first).EpochDigest, t.getAnswer(second).EpochDigest)
}

func (t *ReadTally) settleRead(index int, latest cell) (state ReadState, accepted cell) {
	quorumSize, reason := t.memberList.GetQuorumSize(), t.getStatement(latest).GetRefusal()
	switch {
	case reason == wire.RefusalReason_REFUSAL_REASON_SKIPPED && t.getAnswer(latest).results != nil:
		return ReadSkipped, cell{}
	case reason != 0 && (t.IsRateLimited(index) || t.findRefusals(index, func(wire.RefusalReason) bool { return true }).GetCount() >= quorumSize):
		return ReadRefused, cell{}
	case reason != 0 || t.answered.GetCount() < quorumSize:
		return ReadOpen, cell{}
	}
	var matching MemberSet
	for other := range t.iterateStatements(index) {
		if t.isMatch(latest, other) {
			answer := t.getAnswer(other)
			if matching.Add(int(answer.Member)); answer.results != nil {
				accepted = other
			}
		}
	}
	if matching.GetCount() < quorumSize || accepted.answerNumber == 0 {
		return ReadOpen, cell{}
	}
	for number := t.reads[index].lastUpdateNumber; number != 0; number = t.updates[number-1].previousNumber {
		if update := t.updates[number-1].cell; t.isMatch(latest, update) { // Members are judged by the statements that counted.
			t.getCells(index)[t.getAnswer(update).Member] = update
		}
	}
	return ReadDecided, accepted
}

// iterateStatements yields each member's latest requested statement on a read, and all those of updates.
func (t *ReadTally) iterateStatements(index int) iter.Seq[cell] {
	return func(yield func(cell) bool) {
		for _, own := range t.getCells(index) {
			if !yield(own) {
				return
			}
		}
		for number := t.reads[index].lastUpdateNumber; number != 0 && yield(t.updates[number-1].cell); {
			number = t.updates[number-1].previousNumber
		}
	}
}

func (t *ReadTally) findMatchingMembers(index int, statement cell) (matching MemberSet) {
	for member, other := range t.getCells(index) {
		if t.isMatch(statement, other) {
			matching.Add(member)
		}
	}
	return matching
}

func (t *ReadTally) findRefusals(index int, isCounted func(wire.RefusalReason) bool) (refusing MemberSet) {
	for member := range t.getCells(index) {
		if reason := t.GetRefusal(index, member); reason != 0 && isCounted(reason) {
			refusing.Add(member)
		}
	}
	return refusing
}

// GetRefusal returns zero unless the member's latest statement refuses the read.
func (t *ReadTally) GetRefusal(index, member int) wire.RefusalReason {
	if own := t.getCells(index)[member]; own.answerNumber != 0 {
		return t.getStatement(own).GetRefusal()
	}
	return 0
}

// HasResultDigest reports whether the member's latest statement on the read has this result.
func (t *ReadTally) HasResultDigest(index, member int, digest wire.Digest) bool {
	own := t.getCells(index)[member]
	return own.answerNumber != 0 && t.getStatement(own).GetRefusal() == 0 && t.getStatement(own).GetResultDigest() == digest
}

// IsRateLimited reports that no quorum is left for the read, and that a correct member is among those
// that refused it for its company's rate.
func (t *ReadTally) IsRateLimited(index int) bool {
	refusing := t.findRefusals(index, func(reason wire.RefusalReason) bool { return reason == wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED })
	return refusing.GetCount() > t.memberList.GetVoterCount()-t.memberList.GetQuorumSize()
}

// GetState returns the state of the read at index.
func (t *ReadTally) GetState(index int) ReadState { return t.reads[index].state }

// GetOpenCount returns the number of reads in the state ReadOpen.
func (t *ReadTally) GetOpenCount() int { return t.openCount }

// GetAnsweredMembers returns the members that have an answer.
func (t *ReadTally) GetAnsweredMembers() MemberSet { return t.answered }

// HasSecondRound reports whether any member has answered two requests.
func (t *ReadTally) HasSecondRound() bool {
	return len(t.answers)-t.updateCount > t.answered.GetCount()
}

// GetOutcome requires a decided read.
func (t *ReadTally) GetOutcome(index int) ReadOutcome {
	accepted := t.reads[index].accepted
	answer := t.getAnswer(accepted)
	return ReadOutcome{Result: answer.results[accepted.position], LastChange: t.getStatement(accepted).GetLastChange(), EpochDigest: answer.EpochDigest}
}

// ListCountedAnswers returns, in order of arrival, the answers of which later ones have not replaced
// every statement. Another tally that adds them settles the same reads.
func (t *ReadTally) ListCountedAnswers() []*wire.FrameAnswer {
	counted := make([]*wire.FrameAnswer, 0, len(t.answers))
	for answerIndex, answer := range t.answers {
		for position := range answer.GetStatementCount() {
			if own := t.getCells(wire.GetSelectedIndex(answer.Selection, position))[answer.Member]; int(own.answerNumber) == answerIndex+1 {
				counted = append(counted, answer.FrameAnswer)
				break
			}
		}
	}
	return counted
}
