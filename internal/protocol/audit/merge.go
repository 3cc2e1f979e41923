package audit

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
)

const (
	// maxMergeDistance bounds the difference between the times that two replicas record for one read.
	maxMergeDistance = 2 * time.Second
	// maxCandidateCount bounds the reads with one key that a record is compared with.
	maxCandidateCount       = 64
	mergedReadOverheadBytes = 320
)

// MergedRead is one read, or one interval's repetitions of it, according to several members.
type MergedRead struct {
	Kind       ReadKind
	IsRejected bool
	// TimeMs is that of the first member's record.
	TimeMs                    int64
	Number, ID                uint64
	Reader, Target, Operation string
	// Members are distinct. A marker has one.
	Members []uint8

	// counts is parallel to Members.
	counts   []uint64
	isRepeat bool
	// previous has the same key, and is in the same generation.
	previous *MergedRead
}

// GetCount returns the highest number of reads that faultCount+1 members have recorded, or else all of Members.
func (m *MergedRead) GetCount(faultCount int) uint64 {
	return orderstat.SelectKthHighest(m.counts, min(faultCount+1, len(m.counts)))
}

// findMatch returns the oldest of m and its predecessors to which a member's record can belong, or nil.
func (m *MergedRead) findMatch(member uint8, read *Read) (match *MergedRead) {
	isRepeat, maxDistanceMs := read.RepeatCount != 0, maxMergeDistance.Milliseconds()
	if isRepeat {
		maxDistanceMs = RepeatInterval.Milliseconds()
	}
	for count := 0; m != nil && count < maxCandidateCount; m, count = m.previous, count+1 {
		isNear := max(m.TimeMs-read.TimeMs, read.TimeMs-m.TimeMs) <= maxDistanceMs
		// A member records a read again for each further round (R5), which only an ID tells from a repetition.
		if isNear && m.isRepeat == isRepeat && (m.ID != 0 || !slices.Contains(m.Members, member)) {
			match = m
		}
	}
	return match
}

type mergeGeneration struct {
	reads []*MergedRead
	// latest is by Read.AppendKey.
	latest    map[string]*MergedRead
	byteCount int
}

// ReadMerger joins the members' records of each read. No record is dropped: one without a match is a read of its own.
// A read can be joined until the end of the generation after its own. The zero value is ready for use.
type ReadMerger struct {
	previous, current mergeGeneration
	key               []byte
}

// AddRecord does not retain read.
func (m *ReadMerger) AddRecord(member uint8, read *Read) {
	m.key = read.AppendKey(m.key[:0])
	merged := m.previous.latest[string(m.key)].findMatch(member, read)
	if merged == nil {
		merged = m.current.latest[string(m.key)].findMatch(member, read)
	}
	if merged == nil {
		merged = m.current.addRead(m.key, read)
	}
	if !slices.Contains(merged.Members, member) {
		merged.Members, merged.counts = append(merged.Members, member), append(merged.counts, max(read.RepeatCount, 1))
	}
}

func (g *mergeGeneration) addRead(key []byte, read *Read) *MergedRead {
	const typicalMemberCount = 7
	merged := &MergedRead{
		Kind: read.Kind, IsRejected: read.IsRejected, TimeMs: read.TimeMs, Number: read.Number, ID: read.ID,
		Reader: string(read.Reader), Target: string(read.Target), Operation: string(read.Operation),
		Members: make([]uint8, 0, typicalMemberCount), counts: make([]uint64, 0, typicalMemberCount),
		isRepeat: read.RepeatCount != 0, previous: g.latest[string(key)],
	}
	if g.latest == nil {
		g.latest = map[string]*MergedRead{}
	}
	if !read.Kind.IsMarker() {
		g.latest[string(key)] = merged
	}
	g.reads, g.byteCount = append(g.reads, merged), g.byteCount+2*len(key)+mergedReadOverheadBytes
	return merged
}

// GetGenerationBytes estimates the memory of the current generation.
func (m *ReadMerger) GetGenerationBytes() int { return m.current.byteCount }

// EndGeneration returns the reads of the previous generation, ordered by time.
func (m *ReadMerger) EndGeneration() []*MergedRead {
	reads := m.previous.reads
	m.previous, m.current = m.current, mergeGeneration{latest: make(map[string]*MergedRead, len(m.current.latest))}
	slices.SortFunc(reads, func(first, second *MergedRead) int { return int(first.TimeMs - second.TimeMs) })
	return reads
}
