package consensus

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// tally counts the direct, verified votes of one phase and epoch, one per member and ballot. It
// keeps only each member's latest votes, so a Byzantine member displaces nobody's but its own.
type tally struct {
	quorumSize int
	entries    map[tallyKey]*tallyEntry
	byMember   [][]*tallyEntry
	// quorums lists the entries that have reached a quorum, by ascending sequence number.
	quorums []*tallyEntry
}

type tallyKey struct {
	view  uint64
	block Reference
}

type tallyEntry struct {
	tallyKey
	signatures [][]byte // By member.
	count      int
}

func (c *Core) newTally() tally {
	return tally{
		quorumSize: c.epoch.GetQuorumSize(),
		entries:    map[tallyKey]*tallyEntry{},
		byMember:   make([][]*tallyEntry, len(c.peers)),
	}
}

func getTallyKey(ballot *wire.Ballot) tallyKey {
	return tallyKey{view: ballot.View, block: getBallotBlock(ballot)}
}

// needsVote reports whether a vote could change the outcome, and so is worth verifying.
func (t *tally) needsVote(member int, key tallyKey) bool {
	entry := t.entries[key]
	return entry == nil || entry.count < t.quorumSize && entry.signatures[member] == nil
}

func (t *tally) getCount(key tallyKey) int {
	if entry := t.entries[key]; entry != nil {
		return entry.count
	}
	return 0
}

func (t *tally) add(vote *wire.Vote) {
	member, key := int(vote.Member), getTallyKey(vote.Ballot)
	if !t.needsVote(member, key) {
		return
	}
	if len(t.byMember[member]) == tallyVoteCount {
		t.removeOldestVote(member)
	}
	entry := t.entries[key]
	if entry == nil {
		entry = &tallyEntry{tallyKey: key, signatures: make([][]byte, len(t.byMember))}
		t.entries[key] = entry
	}
	entry.signatures[member] = slices.Clone(vote.Signature)
	entry.count++
	t.byMember[member] = append(t.byMember[member], entry)
	if entry.count == t.quorumSize {
		t.quorums = append(t.quorums, entry)
		slices.SortStableFunc(t.quorums, func(first, second *tallyEntry) int {
			return cmp.Compare(first.block.Sequence, second.block.Sequence)
		})
	}
}

func (t *tally) removeOldestVote(member int) {
	entry := t.byMember[member][0]
	t.byMember[member] = t.byMember[member][1:]
	if entry.count == t.quorumSize {
		t.quorums = slices.DeleteFunc(t.quorums, func(other *tallyEntry) bool { return other == entry })
	}
	entry.signatures[member] = nil
	if entry.count--; entry.count == 0 {
		delete(t.entries, entry.tallyKey)
	}
}

func (t *tally) removeMember(member int) {
	for len(t.byMember[member]) > 0 {
		t.removeOldestVote(member)
	}
}

// dropQuorumsBelow forgets that the entries below sequence have a quorum.
func (t *tally) dropQuorumsBelow(sequence uint64) {
	t.quorums = slices.DeleteFunc(t.quorums, func(entry *tallyEntry) bool { return entry.block.Sequence < sequence })
}

func (c *Core) buildCertificate(phase wire.Phase, entry *tallyEntry) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: c.buildBallot(phase, entry.view, entry.block)}
	for member, signature := range entry.signatures {
		if signature != nil {
			certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: signature})
		}
	}
	return certificate
}
