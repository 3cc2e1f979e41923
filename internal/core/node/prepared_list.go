package node

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"
)

// nameFilterWordCount gives few false matches with the writes of a wide-area pipeline, which are several hundred.
const nameFilterWordCount = 128

// nameSeed keeps clients from choosing names that collide. No result depends on it.
var nameSeed = maphash.MakeSeed()

// nameFilter has one bit for each name of a set.
type nameFilter [nameFilterWordCount]uint64

// nameHash stands for a name. A collision would only cause an update that changes nothing.
type nameHash uint64

func hashName(name string) nameHash { return nameHash(maphash.String(nameSeed, name)) }

func (f *nameFilter) locateBit(hash nameHash) (word *uint64, mask uint64) {
	return &f[hash/64%nameFilterWordCount], 1 << (hash % 64)
}

func (f *nameFilter) hasBit(hash nameHash) bool {
	word, mask := f.locateBit(hash)
	return *word&mask != 0
}

type nameSet struct {
	// hashes is sorted.
	hashes []nameHash
	filter nameFilter
}

func collectNames(targets []writeTarget) *nameSet {
	set := &nameSet{hashes: make([]nameHash, len(targets))}
	for index, target := range targets {
		set.hashes[index] = hashName(target.name)
		word, mask := set.filter.locateBit(set.hashes[index])
		*word |= mask
	}
	slices.Sort(set.hashes)
	return set
}

// preparedList is an immutable list of blocks with their summary, so that most reads look at none of them.
type preparedList struct {
	blocks []*preparedBlock
	// overdueTime is the earliest of the blocks', and lastSequence the highest.
	overdueTime  time.Time
	lastSequence uint64

	// namesOnce guards sets, which is parallel to blocks, and the union of their filters.
	namesOnce sync.Once
	sets      []*nameSet
	filter    *nameFilter
}

func newPreparedList(blocks []*preparedBlock) *preparedList {
	list := &preparedList{blocks: blocks}
	for index, block := range blocks {
		if index == 0 || block.overdueTime.Before(list.overdueTime) {
			list.overdueTime = block.overdueTime
		}
		list.lastSequence = max(list.lastSequence, block.Sequence)
	}
	return list
}

// listUnlessRecent returns the blocks, or none if no write of theirs can be overdue. l may be nil.
func (l *preparedList) listUnlessRecent(now time.Time) []*preparedBlock {
	if l == nil || !now.After(l.overdueTime) {
		return nil
	}
	return l.blocks
}

func (l *preparedList) mergeNames() {
	l.sets, l.filter = make([]*nameSet, len(l.blocks)), &nameFilter{}
	for index, block := range l.blocks {
		l.sets[index] = block.getNames()
		for wordIndex, word := range &l.sets[index].filter {
			l.filter[wordIndex] |= word
		}
	}
}

// AppendWriters appends to sequences those of the blocks after afterSequence that may write key. After a view change,
// they may repeat and descend. lastSequence is the highest of any block, or 0. p may be nil.
func (p *PreparedWrites) AppendWriters(
	sequences []uint64, key string, afterSequence uint64,
) (extended []uint64, lastSequence uint64) {
	if p == nil {
		return sequences, 0
	}
	list, hash := p.blocks.Load(), hashName(key)
	if list == nil {
		return sequences, 0
	}
	list.namesOnce.Do(list.mergeNames)
	if !list.filter.hasBit(hash) {
		return sequences, list.lastSequence
	}
	for index, set := range list.sets {
		if !set.filter.hasBit(hash) {
			continue
		}
		if _, isWritten := slices.BinarySearch(set.hashes, hash); isWritten && list.blocks[index].Sequence > afterSequence {
			sequences = append(sequences, list.blocks[index].Sequence)
		}
	}
	return sequences, list.lastSequence
}
