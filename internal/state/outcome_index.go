package state

import (
	"hash/maphash"
	"math"
	"sync"
)

const (
	// outcomeShardCount keeps the rebuild of one hash table short.
	outcomeShardCount   = 256
	minOutcomeSlotCount = 16
)

// hashSeed keeps clients from choosing requests or keys that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// outcomeIndex maps an outcome's ID to the numbers of the records that may hold it. It never misses a
// record that exists, and the reader checks each candidate, so its surplus entries change no result.
// It takes 11 to 16 bytes per outcome, without pointers, and is safe for concurrent use.
type outcomeIndex struct {
	mutex  sync.Mutex
	shards [outcomeShardCount]outcomeShard
	// The records below firstNumber are removed, and so are those in removedNumbers.
	firstNumber    uint64
	removedNumbers map[uint64]struct{}
}

// outcomeShard is a hash table with linear probing. Entries of removed records stay until it is full.
type outcomeShard struct {
	slots     []outcomeSlot
	usedCount int
}

type outcomeSlot struct {
	// tag is part of the ID's hash, and 0 in an empty slot.
	tag uint32
	// number is the low half of the record's number.
	number uint32
}

func (i *outcomeIndex) getShard(id outcomeID) (shard *outcomeShard, tag uint32) {
	hash := maphash.Bytes(hashSeed, id[:])
	return &i.shards[hash%outcomeShardCount], uint32(hash>>32) | 1
}

func (s *outcomeShard) getFirstIndex(tag uint32) int {
	return int(uint64(tag) * uint64(len(s.slots)) >> 32)
}

func (s *outcomeShard) getNextIndex(index int) int {
	if index+1 == len(s.slots) {
		return 0
	}
	return index + 1
}

// expandNumber fails for a number below firstNumber.
func (i *outcomeIndex) expandNumber(slot outcomeSlot) (number uint64, isLive bool) {
	distance := slot.number - uint32(i.firstNumber)
	return i.firstNumber + uint64(distance), slot.tag != 0 && distance <= math.MaxInt32
}

// findCandidates rarely returns a number for an ID that was never added.
func (i *outcomeIndex) findCandidates(id outcomeID) (numbers []uint64) {
	shard, tag := i.getShard(id)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for index := shard.getFirstIndex(tag); shard.slots != nil && shard.slots[index].tag != 0; index = shard.getNextIndex(index) {
		if number, isLive := i.expandNumber(shard.slots[index]); isLive && shard.slots[index].tag == tag {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (i *outcomeIndex) addOutcome(id outcomeID, number uint64) {
	shard, tag := i.getShard(id)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if 4*shard.usedCount >= 3*len(shard.slots) {
		i.rebuildShard(shard)
	}
	shard.addSlot(outcomeSlot{tag: tag, number: uint32(number)})
}

func (s *outcomeShard) addSlot(slot outcomeSlot) {
	index := s.getFirstIndex(slot.tag)
	for s.slots[index].tag != 0 {
		index = s.getNextIndex(index)
	}
	s.slots[index] = slot
	s.usedCount++
}

func (i *outcomeIndex) rebuildShard(shard *outcomeShard) {
	liveSlots := shard.slots[:0]
	for _, slot := range shard.slots {
		if _, isLive := i.expandNumber(slot); isLive {
			liveSlots = append(liveSlots, slot)
		}
	}
	*shard = outcomeShard{slots: make([]outcomeSlot, max(2*len(liveSlots), minOutcomeSlotCount))}
	for _, slot := range liveSlots {
		shard.addSlot(slot)
	}
}

// removeRecord requires that the record's deletion is committed.
func (i *outcomeIndex) removeRecord(number uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.removedNumbers == nil {
		i.removedNumbers = map[uint64]struct{}{}
	}
	i.removedNumbers[number] = struct{}{}
	for {
		if _, isRemoved := i.removedNumbers[i.firstNumber]; !isRemoved {
			return
		}
		delete(i.removedNumbers, i.firstNumber)
		i.firstNumber++
	}
}
