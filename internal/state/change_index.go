package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// partBits holds the number of a packed record within its block.
const partBits = 20

// changeLocation is a block's distance from changeIndex.baseSequence, followed by a part number.
type changeLocation uint64

// changeIndex lists, for each namespace, the packed records that hold its changes. Execution adds the
// blocks after the one at which the state was loaded. Earlier ones are added when a read first needs them,
// so that a restart does not scan the whole change log. It is safe for concurrent use.
type changeIndex struct {
	// baseSequence is below every block in the change log.
	baseSequence uint64
	// loadMutex is held while earlier blocks are scanned, so that no other call waits for that.
	loadMutex sync.Mutex

	mutex sync.RWMutex
	// locations is complete from firstSequence on, except for the blocks before prunedEnd. Its slices are
	// in ascending order, and their elements never change.
	locations                map[string][]changeLocation
	firstSequence, prunedEnd uint64
}

func newChangeIndex(horizon, headSequence uint64) *changeIndex {
	return &changeIndex{baseSequence: horizon, locations: map[string][]changeLocation{}, firstSequence: headSequence + 1}
}

func buildChangeKey(key []byte, sequence uint64, part uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(key, tableChange), sequence), part)
}

func (i *changeIndex) buildLocation(sequence uint64, part uint32) changeLocation {
	return changeLocation(sequence-i.baseSequence)<<partBits | changeLocation(part)
}

func (i *changeIndex) splitLocation(location changeLocation) (sequence uint64, part uint32) {
	return i.baseSequence + uint64(location>>partBits), uint32(location & (1<<partBits - 1))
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
func (i *changeIndex) addBlock(sequence uint64, namespaces []changedNamespace) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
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
	for namespace, locations := range i.locations {
		i.locations[namespace] = locations[i.findFirst(locations, i.prunedEnd):]
	}
	maps.DeleteFunc(i.locations, func(_ string, locations []changeLocation) bool { return len(locations) == 0 })
}

// listChangeLocations requires that the view's change log has the blocks from first through last.
func (q *queryEvaluator) listChangeLocations(namespace string, first, last uint64) []changeLocation {
	index := q.changeIndex
	index.mutex.RLock()
	locations, isLoaded, isPruned := index.locations[namespace], first >= index.firstSequence, first < index.prunedEnd
	index.mutex.RUnlock()
	switch {
	case isPruned:
		q.setError(fmt.Errorf("%w: the changes of block %d were removed during the read", mvcc.ErrHistoryUnavailable, first))
		return nil
	case isLoaded:
		return locations[index.findFirst(locations, first):index.findFirst(locations, last+1)]
	case q.loadEarlierChanges(first):
		return q.listChangeLocations(namespace, first, last)
	default:
		return nil
	}
}

// loadEarlierChanges extends the index back to the block first.
func (q *queryEvaluator) loadEarlierChanges(first uint64) (isLoaded bool) {
	index := q.changeIndex
	index.loadMutex.Lock()
	defer index.loadMutex.Unlock()
	end := index.firstSequence // Only this function changes it.
	if first >= end {
		return true
	}
	if q.view.Sequence+1 < end {
		q.setError(fmt.Errorf("%w: a snapshot was installed during the read", mvcc.ErrHistoryUnavailable))
	}
	earlier := map[string][]changeLocation{}
	q.scanRange(buildChangeKey(nil, first, 0), buildChangeKey(nil, end, 0), func(key, record []byte) bool {
		location := index.buildLocation(binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint32(key[1+numberSize:]))
		q.visitPackedEntries(record, func(namespace, _ []byte) bool {
			earlier[string(namespace)] = append(earlier[string(namespace)], location)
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
