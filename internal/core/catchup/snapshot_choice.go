package catchup

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
)

const (
	// comparisonInterval is how long a replica replays the log before each comparison with a snapshot. Only
	// the log fills its audit log, so it is preferred for a short lag.
	comparisonInterval = 2 * time.Second
	// snapshotCostFactor weighs a snapshot's bytes, which must also be installed.
	snapshotCostFactor = 1.25
	// maxReplayCostFactor bounds the weight of the log's bytes, because chunks take time to verify too.
	maxReplayCostFactor = 4
)

// snapshotChoice compares the log with each new checkpoint while the replica lags (C2).
type snapshotChoice struct {
	// Since intervalStartTime, the replica has lagged and has committed replayedBytes of fetched blocks.
	intervalStartTime time.Time
	replayedBytes     int
	// replayCostFactor is how many times longer the previous interval took to execute its bytes than the link needs.
	replayCostFactor float64
	// declinedSequence is the last checkpoint that cost more than the log.
	declinedSequence uint64
	// transferDuration is that of the installed snapshot until the replica has no lag, and otherwise 0. The log gets
	// at least as long before the next comparison, so transfers take at most half of the time.
	transferDuration time.Duration
}

// compareSnapshotWithLog fetches the manifest of a new checkpoint after each interval of lag. A target of 0 is unknown.
func (f *Fetcher) compareSnapshotWithLog(head, target uint64) {
	choice, now := &f.choice, f.Clock.Now
	if target != 0 && target <= head && f.transfer == nil {
		choice.transferDuration, f.link = 0, linkPacer{}
	}
	if target <= head+smallLagBlockCount || f.transfer != nil || choice.intervalStartTime.IsZero() {
		choice.intervalStartTime, choice.replayedBytes = now, 0
	}
	elapsed := now.Sub(choice.intervalStartTime)
	if elapsed < max(comparisonInterval, choice.transferDuration) {
		return
	}
	choice.replayCostFactor = 1
	isExecutionLimited := len(f.log.ranges) > 0 && f.log.ranges[0].first <= head+1 && !f.Core.CanCommit()
	if isExecutionLimited {
		linkBytes := f.link.peakRate * elapsed.Seconds()
		choice.replayCostFactor = min(max(1, linkBytes/float64(choice.replayedBytes+1)), maxReplayCostFactor)
	}
	choice.intervalStartTime, choice.replayedBytes = now, 0
	if candidate := f.chooseCheckpoint(math.MaxUint64); candidate != nil && candidate.Sequence != choice.declinedSequence {
		candidate.isOptional = true
		f.transfer = candidate
	}
}

// isLogCheaper compares the snapshotBytes that the replica lacks of a checkpoint with the log that it would skip.
// Byzantine members can only bias the choice between two ways that both end.
func (f *Fetcher) isLogCheaper(sequence, snapshotBytes uint64) bool {
	var statedBytes []uint64
	hasNextBlock := CanServeBlock(f.Core.GetHead().Sequence + 1)
	for _, status := range f.Core.GetCountedStatuses() {
		if statement := FindStatement(status, sequence); statement != nil && hasNextBlock(status) {
			statedBytes = append(statedBytes, status.MissingLogBytes-min(status.MissingLogBytes, statement.LaterLogBytes))
		}
	}
	if len(statedBytes) == 0 {
		return false
	}
	logBytes := float64(orderstat.SelectMedian(statedBytes)) - float64(f.log.sumBufferedBytes())
	return logBytes*f.choice.replayCostFactor <= float64(snapshotBytes)*snapshotCostFactor
}

// isSnapshotReplacingLog reports a transfer that is cheaper than the log, and that a correct member serves.
func (f *Fetcher) isSnapshotReplacingLog() bool {
	transfer := f.transfer
	return transfer != nil && transfer.isOptional && transfer.hasManifest && !f.hasTransferStalled &&
		f.Core.CountMembers(transfer.isServedBy) >= f.getWeakQuorumSize()
}

// GetLeasedLogSequence returns the block after which the peers should keep the log that follows a snapshot, or 0 (C2).
func (f *Fetcher) GetLeasedLogSequence() uint64 {
	switch {
	case f.transfer != nil:
		return f.transfer.Sequence
	case f.choice.transferDuration > 0:
		return f.Core.GetHead().Sequence
	default:
		return 0
	}
}
