package quorum

import "bytes"

// FindDifferingMembers returns the members that have answered a decided read, and not with the accepted
// answer. They are behind, ahead or Byzantine.
func (t *ReadTally) FindDifferingMembers(index int) (differing MemberSet) {
	if read := t.reads[index]; read.state == ReadDecided {
		for member, other := range t.getCells(index) {
			if other.answerNumber != 0 && t.getStatement(other).GetRefusal() == 0 && !t.isMatch(read.accepted, other) {
				differing.Add(member)
			}
		}
	}
	return differing
}

// IsProvenFalse reports that a differing member is Byzantine, provided that all members took the read for
// the same identity's. f+1 members gave the accepted answer as of a state no later than the member's, and
// f+1 as of one no earlier. So correct members did, and the answer holds for every state between (R4).
func (t *ReadTally) IsProvenFalse(index, member int) bool {
	cells, accepted := t.getCells(index), t.reads[index].accepted
	accused := t.getAnswer(cells[member])
	earlierCount, laterCount := 0, 0
	for other := range t.findMatchingMembers(index, accepted).All() {
		sequence := t.getAnswer(cells[other]).Sequence
		if sequence <= accused.Sequence {
			earlierCount++
		}
		if sequence >= accused.Sequence {
			laterCount++
		}
	}
	return min(earlierCount, laterCount) > t.memberList.GetFaultCount() && bytes.Equal(accused.EpochDigest, t.getAnswer(accepted).EpochDigest)
}

// FindMembersAtSequence returns the members that have answered a read as of sequence, rightly or not.
func (t *ReadTally) FindMembersAtSequence(index int, sequence uint64) (members MemberSet) {
	for member, own := range t.getCells(index) {
		if own.answerNumber != 0 && t.getStatement(own).GetRefusal() == 0 && t.getAnswer(own).Sequence == sequence {
			members.Add(member)
		}
	}
	return members
}

// GetLargestMatchCount returns the size of the largest set of members whose answers to a read match (R3).
func (t *ReadTally) GetLargestMatchCount(index int) (largest int) {
	for _, own := range t.getCells(index) {
		if own.answerNumber != 0 && t.getStatement(own).GetRefusal() == 0 {
			largest = max(largest, t.findMatchingMembers(index, own).GetCount())
		}
	}
	return largest
}

// GetOutvotedMembers returns the members that stated other results than the receipt's for its
// block (W3). They are Byzantine. It requires an outcome.
func (w *Write) GetOutvotedMembers() (outvoted MemberSet) {
	accepted := w.outcome.Executed
	for _, statement := range w.statements {
		if executed := statement.results.Executed; executed.Sequence == accepted.Sequence && !bytes.Equal(executed.ResultRoot, accepted.ResultRoot) {
			outvoted.Add(statement.member)
		}
	}
	return outvoted
}
