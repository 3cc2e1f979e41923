package assembler

import (
	"iter"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// reference is one more than an index in a slice of a tally, or zero for none.
type reference int32

// span is a range of tally.data.
type span struct{ start, end int }

// tally groups the statements on a request by read and fingerprint. A write counts as one read. Any one statement of a
// member may join a quorum (R5), so none replaces another.
type tally struct {
	reads     []talliedRead
	groups    []group
	votes     []vote
	data      []byte
	openCount int
}

type talliedRead struct {
	// decision is the group that the host was sent, if any.
	firstGroup, decision reference
	// stating have a statement on the read. The other members that have answered have refused it.
	stating quorum.MemberSet
	// heldKeys applies if asksForMissingKey is set, which lasts until the first result (D1).
	asksForMissingKey bool
	heldKeys          exchange.HeldKeys
	// query is the digest of the read's query, if the request shares results (Q4).
	query wire.Digest
	// awaitedID is that of the request for whose fetch the read has waited, or zero.
	awaitedID uint32
}

// group is the equal statements on one read.
type group struct {
	fingerprint exchange.Fingerprint
	// initial are the members that stated it in their first answers.
	members, initial quorum.MemberSet
	next, firstVote  reference
	// The header's epoch is nil until a result with this fingerprint has arrived.
	resultHeader
	result span
}

// resultHeader is the part of a claim that does not depend on the request.
type resultHeader struct {
	epoch        *epochRecord
	lastChange   uint64
	resultDigest wire.Digest
}

// vote is one member's statement in a group.
type vote struct {
	tag       exchange.Tag
	sequence  uint64
	signature span
	next      reference
	member    uint8
}

func (t *tally) reset(readCount int) {
	t.reads, t.openCount = append(t.reads[:0], make([]talliedRead, readCount)...), readCount
	t.groups, t.votes, t.data = t.groups[:0], t.votes[:0], t.data[:0]
}

// releaseMemory keeps the slices of a request with a few reads.
func (t *tally) releaseMemory() {
	const maxReusedVoteCount = 64
	if clear(t.groups); cap(t.votes) > maxReusedVoteCount {
		*t = tally{}
	}
}

func (t *tally) retain(data []byte) span {
	t.data = append(t.data, data...)
	return span{start: len(t.data) - len(data), end: len(t.data)}
}

func (t *tally) getBytes(s span) []byte { return t.data[s.start:s.end] }

// iterateOpenReads yields the indexes of the reads without a decision.
func (t *tally) iterateOpenReads() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range t.reads {
			if t.reads[index].decision == 0 && !yield(index) {
				return
			}
		}
	}
}

// findGroup returns the first group of a read for which isMatch holds, or zero.
func (t *tally) findGroup(index int, isMatch func(*group) bool) reference {
	found := t.reads[index].firstGroup
	for found != 0 && !isMatch(t.getGroup(found)) {
		found = t.getGroup(found).next
	}
	return found
}

// getGroup returns a pointer that is valid until the next addVote.
func (t *tally) getGroup(r reference) *group { return &t.groups[r-1] }

// addVote returns the statement's group. A member's first vote in a group stays.
func (t *tally) addVote(statement *exchange.Statement, added vote, isInitial bool) *group {
	read, fingerprint, member := &t.reads[statement.GetIndex()], statement.GetFingerprint(), int(added.member)
	found := t.findGroup(statement.GetIndex(), func(g *group) bool { return g.fingerprint == fingerprint })
	if found == 0 {
		t.groups = append(t.groups, group{fingerprint: fingerprint, next: read.firstGroup})
		found = reference(len(t.groups))
		read.firstGroup = found
	}
	g := t.getGroup(found)
	if !g.members.Has(member) {
		added.tag, added.next = *statement.GetTag(), g.firstVote
		t.votes = append(t.votes, added)
		g.firstVote = reference(len(t.votes))
		g.members.Add(member)
		read.stating.Add(member)
	}
	if isInitial {
		g.initial.Add(member)
	}
	return g
}

// getVote requires a member of the group.
func (t *tally) getVote(g *group, member int) *vote {
	found := &t.votes[g.firstVote-1]
	for int(found.member) != member {
		found = &t.votes[found.next-1]
	}
	return found
}

// findQuorum returns a group of the read with quorumSize of the counted members, or nil. It prefers one with a result.
func (t *tally) findQuorum(index int, counted quorum.MemberSet, quorumSize int) (found *group, _ reference) {
	var foundReference reference
	for next := t.reads[index].firstGroup; next != 0; next = t.getGroup(next).next {
		g := t.getGroup(next)
		if isBetter := found == nil || g.epoch != nil; isBetter && (g.members&counted).GetCount() >= quorumSize {
			found, foundReference = g, next
		}
	}
	return found, foundReference
}

// compareMembers returns the members that have stated the decision of any read, and those that have stated only
// something else on any read.
func (t *tally) compareMembers() (agreeing, outvoted quorum.MemberSet) {
	for _, read := range t.reads {
		if read.decision != 0 {
			members := t.getGroup(read.decision).members
			agreeing, outvoted = agreeing|members, outvoted|read.stating&^members
		}
	}
	return agreeing, outvoted
}
