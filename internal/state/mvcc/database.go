package mvcc

import (
	"errors"
	"math"
	"sort"
	"sync"
	"time"
)

// Latest selects the newest version in Database.Acquire.
const Latest = math.MaxUint64

// Bounds of the version history (R5).
const (
	historyDuration = 2 * time.Second
	maxHistoryCount = 16384
	maxHistoryBytes = 128 << 20
)

var (
	// ErrNotExecuted reports a sequence number above the newest version.
	ErrNotExecuted = errors.New("sequence number is not executed yet")
	// ErrHistoryUnavailable reports a sequence number below the oldest retained version.
	ErrHistoryUnavailable = errors.New("sequence number is no longer in the history")
)

// Database is a versioned key-value space. Begin, Batch, Freeze and Restore.Finish belong to one
// writer goroutine; everything else is safe for concurrent use.
type Database struct {
	// FindMove may be set before the first checkpoint. Its target keys must follow their origins.
	FindMove MoveFinder
	// Summarize may be set before the first checkpoint or restore.
	Summarize RecordSummarizer

	store            Store
	targetChunkBytes uint64

	// persistMutex serializes the writes to the store's key space. Readers never take it.
	persistMutex sync.Mutex
	staging      stagingArea
	damage       damageList

	// mutex guards the fields below and is never held during I/O.
	mutex sync.RWMutex
	// current is the content of the newest version, over the newest base, of which it holds a
	// reference. Overlay 0 receives commits; the others await Persist. The slice is immutable.
	current version
	// history is ordered by sequence number. Each entry holds a reference to its base.
	history      []historyEntry
	historyBytes int
	pins         []pin
}

type historyEntry struct {
	version
	sequence  uint64
	timeNs    int64
	byteCount int
}

// Open returns the state of the store's last checkpoint. An empty store has sequence number 0 and no keys.
func Open(store Store) (*Database, error) { return openWithTable(store, loadChunkTable) }

// OpenForReplacement ignores the content of store, whose manifest is damaged. The result is only for BeginRestore.
func OpenForReplacement(store Store) (*Database, error) {
	return openWithTable(store, func(StoreSnapshot) (*chunkTable, error) { return newEmptyChunkTable(), nil })
}

func openWithTable(store Store, loadTable func(StoreSnapshot) (*chunkTable, error)) (*Database, error) {
	snapshot, err := store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	table, err := loadTable(snapshot)
	if err != nil {
		snapshot.Release()
		return nil, err
	}
	database := &Database{store: store, targetChunkBytes: defaultTargetChunkBytes}
	database.resetToBase(database.newBase(snapshot, table))
	return database, nil
}

// Close releases the database's store snapshots. Views and snapshots that are already open stay
// valid, but no method of the database may be called afterwards.
func (d *Database) Close() {
	d.mutex.Lock()
	history, durable := d.history, d.current.base
	d.history = nil
	d.removeAllPins()
	d.mutex.Unlock()
	d.damage.removeAll()
	if history != nil {
		releaseEntries(history)
		durable.release()
	}
}

// resetToBase discards every version and takes over the caller's reference to durable.
func (d *Database) resetToBase(durable *base) {
	d.mutex.Lock()
	history, previous := d.history, d.current.base
	d.current = version{overlays: []*overlay{newOverlay(0)}, base: durable}
	d.history, d.historyBytes = []historyEntry{{version: d.current, sequence: durable.retain().table.sequence}}, 0
	d.removeAllPins()
	d.mutex.Unlock()
	d.damage.removeAll()
	releaseEntries(history)
	if previous != nil {
		previous.lastChanges.Store(nil)
		previous.release()
	}
}

func releaseEntries(entries []historyEntry) {
	for _, entry := range entries {
		entry.base.release()
	}
	clear(entries) // The backing array may outlive these entries.
}

func (d *Database) getNewestEntry() historyEntry { return d.history[len(d.history)-1] }

// GetSequence returns the sequence number of the newest version.
func (d *Database) GetSequence() uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.getNewestEntry().sequence
}

// GetOldestSequence returns the lowest sequence number that Acquire accepts.
func (d *Database) GetOldestSequence() uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.history[0].sequence
}

// GetChunkCount returns the number of chunks of the last durable checkpoint, which is at least 1.
func (d *Database) GetChunkCount() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.current.base.table.chunks)
}

// View is an immutable version. It implements Reader until Release.
type View struct {
	version
	Sequence uint64
}

// Release frees the view. Further calls do nothing.
func (v *View) Release() {
	if v.base != nil {
		v.base.release()
		v.version = version{}
	}
}

// Acquire returns the version as of sequence, or the newest one for Latest.
func (d *Database) Acquire(sequence uint64) (*View, error) {
	return d.AcquirePinned(PinOwner{}, sequence)
}

func (d *Database) findEntry(sequence uint64) (historyEntry, error) {
	switch newest := d.getNewestEntry(); {
	case sequence == Latest:
		return newest, nil
	case sequence > newest.sequence:
		return historyEntry{}, ErrNotExecuted
	case sequence < d.history[0].sequence:
		return historyEntry{}, ErrHistoryUnavailable
	}
	entry := d.history[sort.Search(len(d.history), func(index int) bool { return d.history[index].sequence > sequence })-1]
	entry.sequence = sequence
	return entry, nil
}

// Version refers to a version without keeping it readable.
type Version struct {
	view View
}

// GetLatestVersion returns the newest version.
func (d *Database) GetLatestVersion() Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry := d.getNewestEntry()
	return Version{View{version: entry.version, Sequence: entry.sequence}}
}

// TryAcquire is Database.Acquire without a lock or an allocation. It can fail once the version has
// left the history.
func (v *Version) TryAcquire(view *View) bool {
	isRetained := v.view.base.tryRetain()
	if isRetained {
		*view = v.view
	}
	return isRetained
}

// trimHistory removes and returns the entries beyond the history's bounds. An entry's age counts
// from the commit that superseded it.
func (d *Database) trimHistory(timeNs int64) []historyEntry {
	count := 0
	for ; count < len(d.history)-1; count++ {
		isRecent := time.Duration(timeNs-d.history[count+1].timeNs).Abs() <= historyDuration // Log time can move backward.
		if isRecent && len(d.history)-count <= maxHistoryCount && d.historyBytes <= maxHistoryBytes {
			break
		}
		d.historyBytes -= d.history[count].byteCount
	}
	expired := d.history[:count]
	d.history = d.history[count:]
	return expired
}
