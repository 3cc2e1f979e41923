package quorum

import (
	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// HintTally decides when one watch reads (R6). Hints are not verified, so it takes f+1 members: f
// liars can neither cause reads nor name a block that no correct replica has executed.
type HintTally struct {
	sequences []uint64 // The highest that each member has named.
}

// RecordHint notes that member has named sequence.
func (t *HintTally) RecordHint(member int, sequence uint64) {
	if member >= len(t.sequences) {
		t.sequences = append(t.sequences, make([]uint64, member+1-len(t.sequences))...)
	}
	t.sequences[member] = max(t.sequences[member], sequence)
}

// ForgetMember drops the member's hints. Liars of different times would otherwise add up to f+1 (K6).
func (t *HintTally) ForgetMember(member int) {
	if member < len(t.sequences) {
		t.sequences[member] = 0
	}
}

// ForgetAll drops the hints of every member.
func (t *HintTally) ForgetAll() { clear(t.sequences) }

// GetSequence returns the highest sequence number that f+1 voters have named or exceeded, or zero.
func (t *HintTally) GetSequence(members *membership.MemberList) uint64 {
	return findVouchedMaximum(members, t.sequences)
}

// findVouchedMaximum returns the (f+1)-th highest of the voters' values, which a correct one reaches, or zero.
func findVouchedMaximum(members *membership.MemberList, values []uint64) uint64 {
	var buffer [wire.MaxMemberCount]uint64
	voterValues := buffer[:0]
	for _, member := range members.GetVoters() {
		if member < len(values) {
			voterValues = append(voterValues, values[member])
		}
	}
	return orderstat.SelectKthHighest(voterValues, members.GetFaultCount()+1)
}
