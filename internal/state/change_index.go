package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// partBits holds the number of a packed record within its block.
const partBits = 20

// changeLocation is a block's distance from changeIndex.baseSequence, followed by a part number.
type changeLocation uint64

func (l changeLocation) getPart() uint32 { return uint32(l & (1<<partBits - 1)) }

// changeIndex lists the blocks that changed each topic, and the packed records that hold each namespace's changes.
// Execution adds the blocks after the one at which the state was loaded. Earlier ones are added when a read first
// needs them, so that a restart does not scan the whole change log. It is safe for concurrent use.
type changeIndex struct {
	// baseSequence is below every block in the change log.
	baseSequence uint64
	// loadMutex is held while earlier blocks are scanned, so that no other call waits for that.
	loadMutex sync.Mutex

	mutex sync.RWMutex
	// topics and locations are complete from firstSequence on, except for the blocks before prunedEnd. Their
	// slices are in the order of the blocks, and their elements never change.
	topics                   topicBlocks
	locations                map[string][]changeLocation
	firstSequence, prunedEnd uint64
}

func newChangeIndex(horizon, headSequence uint64) *changeIndex {
	return &changeIndex{
		baseSequence: horizon, firstSequence: headSequence + 1,
		topics: topicBlocks{}, locations: map[string][]changeLocation{},
	}
}

func buildChangeKey(key []byte, sequence uint64, part uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(key, tableChange), sequence), part)
}

func (i *changeIndex) buildLocation(sequence uint64, part uint32) changeLocation {
	return changeLocation(sequence-i.baseSequence)<<partBits | changeLocation(part)
}

// getBlockNumber returns the distance of sequence from baseSequence, or 0 for an earlier block.
func (i *changeIndex) getBlockNumber(sequence uint64) uint64 {
	return max(sequence, i.baseSequence) - i.baseSequence
}

// findFirst returns the index of the first location at or after a block.
func (i *changeIndex) findFirst(locations []changeLocation, sequence uint64) int {
	index, _ := slices.BinarySearch(locations, i.buildLocation(max(sequence, i.baseSequence), 0))
	return index
}

// changedNamespace names the parts of a block's changes that hold those of one namespace.
type changedNamespace struct {
	name                 string
	firstPart, partCount uint32
}

// addBlock precedes the publication of the block's state.
func (i *changeIndex) addBlock(sequence uint64, namespaces []changedNamespace, changes []keyChange) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for index, change := range changes {
		if index == 0 || change.key != changes[index-1].key {
			i.topics.addChange(i.getBlockNumber(sequence), change.getNamespace(), change.key[change.namespaceLength+1:])
		}
	}
	for _, namespace := range namespaces {
		locations := i.locations[namespace.name]
		for offset := range namespace.partCount {
			locations = append(locations, i.buildLocation(sequence, namespace.firstPart+offset))
		}
		i.locations[strings.Clone(namespace.name)] = locations // The map would keep the name, and with it the block.
	}
}

// removeBlocks forgets the blocks through horizon, which no version in the history has any more.
func (i *changeIndex) removeBlocks(horizon uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if horizon == 0 || horizon < i.prunedEnd {
		return
	}
	i.prunedEnd = horizon + 1
	i.topics.removeBefore(i.getBlockNumber(i.prunedEnd))
	for namespace, locations := range i.locations {
		i.locations[namespace] = locations[i.findFirst(locations, i.prunedEnd):]
	}
	maps.DeleteFunc(i.locations, func(_ string, locations []changeLocation) bool { return len(locations) == 0 })
}

// visitTopicBlocks visits, in order, the blocks from first through last that changed a topic, and rarely another one.
// The view's change log must have those blocks.
func (q *queryEvaluator) visitTopicBlocks(changed topic, first, last uint64, visit func(sequence uint64) bool) {
	if first > last {
		return
	}
	index := q.latest.changeIndex
	bucket, fingerprint := changed.buildEntry(0)
	index.mutex.RLock()
	entries, isLoaded := index.topics[bucket], first >= index.firstSequence
	q.checkRetained(first)
	index.mutex.RUnlock()
	if !isLoaded {
		if q.loadEarlierChanges(first) {
			q.visitTopicBlocks(changed, first, last, visit)
		}
		return
	}
	for _, entry := range skipEntriesBefore(entries, index.getBlockNumber(first)) {
		sequence := index.baseSequence + entry>>fingerprintBits
		if sequence > last || q.err != nil {
			return
		}
		if entry&fingerprintMask == fingerprint && !visit(sequence) {
			return
		}
	}
}

// checkRetained fails the query if the index has forgotten the block. It requires changeIndex.mutex.
func (q *queryEvaluator) checkRetained(sequence uint64) {
	if sequence < q.latest.changeIndex.prunedEnd {
		q.setError(fmt.Errorf("%w: the changes of block %d were removed during the read",
			mvcc.ErrHistoryUnavailable, sequence))
	}
}

// listChangeLocations returns the parts that hold a namespace's changes in a block for which the index is loaded.
func (q *queryEvaluator) listChangeLocations(namespace string, sequence uint64) []changeLocation {
	index := q.latest.changeIndex
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	q.checkRetained(sequence)
	locations := index.locations[namespace]
	return locations[index.findFirst(locations, sequence):index.findFirst(locations, sequence+1)]
}

// loadEarlierChanges extends the index back to the block first.
func (q *queryEvaluator) loadEarlierChanges(first uint64) (isLoaded bool) {
	index := q.latest.changeIndex
	index.loadMutex.Lock()
	defer index.loadMutex.Unlock()
	end := index.firstSequence // Only this function changes it.
	if first >= end {
		return true
	}
	// Each extension copies the index, so it at least doubles the range of blocks.
	doubledFirst := end - min(end, max(q.view.Sequence+1, end)-end)
	first = min(first, max(doubledFirst, q.getHeadRecord().ChangeLogHorizon+1))
	if q.view.Sequence+1 < end {
		q.setError(fmt.Errorf("%w: a snapshot was installed during the read", mvcc.ErrHistoryUnavailable))
	}
	earlier, earlierTopics := map[string][]changeLocation{}, topicBlocks{}
	q.scanRange(buildChangeKey(nil, first, 0), buildChangeKey(nil, end, 0), func(key, record []byte) bool {
		sequence := binary.BigEndian.Uint64(key[1:])
		location := index.buildLocation(sequence, binary.BigEndian.Uint32(key[1+numberSize:]))
		q.visitPackedEntries(record, func(name, changes []byte) bool {
			namespace := string(name)
			earlier[namespace] = append(earlier[namespace], location)
			q.visitChanges(changes, func(change wire.PagedChange) bool {
				// The name is empty where a part continues a key, which the previous part has added.
				earlierTopics.addChange(index.getBlockNumber(sequence), namespace, change.Suffix)
				return true
			})
			return true
		})
		return q.err == nil
	})
	if q.err != nil {
		return false
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for namespace, locations := range earlier {
		index.locations[namespace] = append(locations, index.locations[namespace]...)
	}
	for bucket, entries := range earlierTopics {
		index.topics[bucket] = append(entries, index.topics[bucket]...)
	}
	index.firstSequence = first
	return true
}

// pruneChangeIndex belongs to the goroutine that calls Execute.
func (m *Machine) pruneChangeIndex(index *changeIndex) error {
	state, err := m.acquireView(m.database.GetOldestSequence())
	if err != nil {
		return err
	}
	defer state.release()
	index.removeBlocks(state.loadHead().ChangeLogHorizon)
	return state.err
}
