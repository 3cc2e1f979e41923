package node

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// ScrubPace determines how often the scrub verifies each chunk of the last checkpoint (C7).
type ScrubPace struct {
	// A pass takes MinPeriod, or MinChunkInterval for each chunk if that is longer.
	MinPeriod, MinChunkInterval time.Duration
}

// DefaultScrubPace returns the pace of a production replica.
func DefaultScrubPace() ScrubPace {
	return ScrubPace{MinPeriod: time.Minute, MinChunkInterval: 500 * time.Millisecond}
}

type scrubState struct {
	pace      ScrubPace
	dueTime   time.Time
	isRunning bool
	// nextKey selects the next chunk. An index would skip one when two chunks merge.
	nextKey               []byte
	chunkCount, passCount uint64
}

// advanceScrub starts at a chunk that depends on the time, so that frequent restarts leave none unverified.
func (n *Node) advanceScrub() {
	scrub, snapshot := &n.scrub, n.checkpoints.getLatest()
	if scrub.pace.MinPeriod == 0 || scrub.isRunning || snapshot == nil || !n.clock.IsDue(scrub.dueTime) {
		return
	}
	chunkCount := snapshot.GetChunkCount()
	if scrub.chunkCount == 0 {
		scrub.nextKey = snapshot.GetChunkStart(int(uint64(n.startTime.UnixMicro()) % uint64(chunkCount)))
	}
	scrub.dueTime = n.clock.Now.Add(max(scrub.pace.MinChunkInterval, scrub.pace.MinPeriod/time.Duration(chunkCount)))
	n.scrubNextChunk(snapshot)
}

func (n *Node) scrubNextChunk(snapshot *mvcc.Snapshot) {
	scrub, key := &n.scrub, n.scrub.nextKey
	scrub.isRunning = true
	n.startJob(TransferLane, func() (func(), error) {
		nextKey, hasRewrittenMetadata, err := snapshot.ScrubChunk(key)
		if err != nil {
			return nil, fmt.Errorf("scrub checkpoint %d: %w", snapshot.Sequence, err)
		}
		return func() {
			scrub.isRunning, scrub.nextKey = false, nextKey
			scrub.chunkCount++
			if nextKey == nil {
				scrub.passCount++
			}
			if hasRewrittenMetadata {
				detail := fmt.Sprintf("sequence=%d: the manifest or a lattice sum", snapshot.Sequence)
				n.outbox.Notify(NoticeStateDamaged, n.self, "C7", detail)
				n.outbox.Notify(NoticeStateRepaired, n.self, "C7", detail)
			}
		}, nil
	})
}
