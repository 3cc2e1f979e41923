package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxSegmentAge lets truncation remove purged data from the WAL of an idle cluster.
	maxSegmentAge = 2 * time.Minute
	// The WAL is stalled from a sync of stalledSyncDuration until one takes less than fastSyncDuration. The gap between
	// them keeps the end of a slow disk's long sync from passing for a repair (V4).
	stalledSyncDuration = time.Second
	fastSyncDuration    = 100 * time.Millisecond
)

// walTracker knows which WAL segment holds which blocks, and how long syncs take.
type walTracker struct {
	segments []segment
	// segmentBytes is the size of the last segment.
	segmentBytes     int
	segmentStartTime time.Time
	// unsynced lists the requested syncs that have not completed, oldest first.
	unsynced []recordBatch
	// requestedIndex is the last record of the latest requested sync.
	requestedIndex uint64
	// syncEndTime is when the latest sync completed.
	syncEndTime time.Time
	isStalled   bool
	// hasProbed limits Node.probeWAL to one record per stall.
	hasProbed bool
}

type segment struct {
	firstIndex      uint64
	highestSequence uint64
}

type recordBatch struct {
	lastIndex  uint64
	appendTime time.Time
}

func (w *walTracker) trackRecord(record consensus.Record) {
	if record.StartsSegment || len(w.segments) == 0 {
		w.segments, w.segmentBytes = append(w.segments, segment{firstIndex: record.Index}), 0
	}
	current := &w.segments[len(w.segments)-1]
	current.highestSequence = max(current.highestSequence, record.Sequence)
	w.segmentBytes += record.SizeVT()
}

func (n *Node) takeRecords() []*wire.Record {
	var records []*wire.Record
	drainOutbox := func() {
		for _, record := range n.outbox.Records {
			n.wal.trackRecord(record)
			records = append(records, record.Record)
		}
		n.outbox.Records = nil
	}
	drainOutbox()
	if len(records) == 0 {
		return nil
	}
	if n.wal.segmentBytes >= n.limits.SegmentBytes || n.clock.Now.Sub(n.wal.segmentStartTime) >= maxSegmentAge {
		n.startSegment()
		drainOutbox()
	}
	return records
}

// requestSync reports whether something waits for a record whose sync was not requested yet.
func (n *Node) requestSync() bool {
	index := n.outbox.GetRequiredIndex()
	if index <= n.wal.requestedIndex {
		return false
	}
	n.wal.requestedIndex = index
	n.wal.unsynced = append(n.wal.unsynced, recordBatch{lastIndex: index, appendTime: n.clock.Now})
	return true
}

// startSegment opens a segment with everything but blocks that earlier segments hold.
func (n *Node) startSegment() {
	n.wal.segmentStartTime = n.clock.Now
	n.outbox.Append(&wire.Record{StartsSegment: true, Body: n.buildReplicaState()}, 0)
	n.core.RepeatDurableState()
}

// truncateWAL drops the oldest segments that hold no block above sequence.
func (n *Node) truncateWAL(sequence uint64) {
	count := 0
	for count+1 < len(n.wal.segments) && n.wal.segments[count].highestSequence <= sequence {
		count++
	}
	if count == 0 {
		return
	}
	n.wal.segments = n.wal.segments[count:]
	firstIndex := n.wal.segments[0].firstIndex
	n.outbox.RunAfterSync(func() { n.effects.TruncateIndex = firstIndex })
}

// measureSyncDuration returns how long the running sync has taken, without its wait for the previous one, or 0.
func (w *walTracker) measureSyncDuration(now time.Time) time.Duration {
	if len(w.unsynced) == 0 {
		return 0
	}
	return min(now.Sub(w.unsynced[0].appendTime), now.Sub(w.syncEndTime))
}

// isDiskStalled reports that the WAL or the checkpoints keep this replica from voting.
func (n *Node) isDiskStalled() bool {
	return n.wal.isStalled || n.wal.measureSyncDuration(n.clock.Now) >= stalledSyncDuration || n.areCheckpointsStuck()
}

func (e RecordsSynced) applyTo(n *Node) {
	if wal := &n.wal; len(wal.unsynced) > 0 {
		duration := wal.measureSyncDuration(n.clock.Now)
		wal.isStalled, wal.syncEndTime = duration >= stalledSyncDuration || wal.isStalled && duration >= fastSyncDuration, n.clock.Now
	}
	for len(n.wal.unsynced) > 0 && n.wal.unsynced[0].lastIndex <= e.Index {
		n.reporter.observeDiskLatency(n.clock.Now.Sub(n.wal.unsynced[0].appendTime))
		n.wal.unsynced = n.wal.unsynced[1:]
	}
	n.outbox.HandleSync(e.Index)
	n.reportPosition(e.Index)
}
