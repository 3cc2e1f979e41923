package state

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
)

const (
	// maxTopicDepth is the number of slashes after the namespace up to which a prefix is a topic. It bounds the
	// entries of one change.
	maxTopicDepth = 8
	// A topic's hash selects one of topicBucketCount buckets, and fingerprintBits more of it identify the topic there.
	topicBucketCount = 1 << 14
	fingerprintBits  = 20
	fingerprintMask  = 1<<fingerprintBits - 1
)

// topicSeed is secret, so that no writer can choose names that collide. No answer depends on it.
var topicSeed = maphash.MakeSeed()

// topic is a key or a prefix under which changes are indexed. name is relative to the namespace.
type topic struct{ namespace, name string }

// findTopicName returns the name of the narrowest topic that covers a prefix.
func findTopicName(prefix string) string {
	length := 0
	for range maxTopicDepth {
		length += strings.IndexByte(prefix[length:], '/') + 1
	}
	return prefix[:length]
}

// buildEntry returns the entry that stands for the topic in a block, and its bucket.
func (t topic) buildEntry(block uint64) (bucket uint32, entry uint64) {
	hash := maphash.Comparable(topicSeed, t)
	return uint32(hash >> fingerprintBits % topicBucketCount), block<<fingerprintBits | hash&fingerprintMask
}

// topicBlocks lists the blocks that changed each topic, in 8 bytes per topic and block. Blocks are numbered from
// changeIndex.baseSequence. A bucket is in the order of the blocks, and its entries never change.
type topicBlocks map[uint32][]uint64

// addChange indexes a change of the key name under that name and its prefixes. Blocks are added in ascending order.
func (b topicBlocks) addChange(block uint64, namespace, name string) {
	b.addTopic(block, topic{namespace, name})
	for prefix := findTopicName(name); prefix != ""; {
		b.addTopic(block, topic{namespace, prefix})
		prefix = prefix[:strings.LastIndexByte(prefix[:len(prefix)-1], '/')+1]
	}
	b.addTopic(block, topic{namespace, ""})
}

func (b topicBlocks) addTopic(block uint64, changed topic) {
	bucket, entry := changed.buildEntry(block)
	entries := b[bucket]
	for index := len(entries) - 1; index >= 0 && entries[index]>>fingerprintBits == block; index-- {
		if entries[index] == entry {
			return
		}
	}
	b[bucket] = append(entries, entry)
}

// removeBefore forgets the blocks before block.
func (b topicBlocks) removeBefore(block uint64) {
	for bucket, entries := range b {
		if entries[0]>>fingerprintBits < block {
			b[bucket] = skipEntriesBefore(entries, block)
		}
	}
	maps.DeleteFunc(b, func(_ uint32, entries []uint64) bool { return len(entries) == 0 })
}

func skipEntriesBefore(entries []uint64, block uint64) []uint64 {
	index, _ := slices.BinarySearch(entries, block<<fingerprintBits)
	return entries[index:]
}
