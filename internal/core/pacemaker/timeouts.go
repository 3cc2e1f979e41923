package pacemaker

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MinTimeout and MaxTimeout bound every timeout that derives from a latency.
	MinTimeout = 100 * time.Millisecond
	MaxTimeout = 10 * time.Second

	// Queueing, syncs and execution vary widely, so a timeout allows timeoutLatencies times their duration.
	// Propagation does not vary, and the start of a view needs three round trips.
	timeoutLatencies  = 8
	timeoutRoundTrips = 4
)

// Latencies are what the members report. All but MaxDisk are the q-th smallest of their kind, so f Byzantine
// members move them only among the values of correct members.
type Latencies struct {
	// Total is the sum of the current round trip and the disk latency.
	Total, Disk, MinRoundTrip time.Duration
	MaxDisk                   time.Duration
}

// Timeouts derives timeouts from reported and measured latencies, and increases them after failed views (V4).
// Its zero value is ready to use.
type Timeouts struct {
	Latencies
	FaultCount int

	// commitLatencies holds the latest times from this replica's PREPARE to the commit. They show how
	// fast the members that do vote are, whatever the others report. Their minimum ignores a single outage.
	commitLatencies [2]time.Duration
	// They are void after expiryTime, or a view that commits nothing would keep the timeout of an outage.
	expiryTime time.Time
	// sampledSequence, if not zero, was prepared at sampleTime.
	sampledSequence uint64
	sampleTime      time.Time

	// failedViewCount counts the recent views that timed out without a commit.
	failedViewCount int
	// hasResetBackoff marks the members whose return has reset failedViewCount since commits last brought it to zero.
	hasResetBackoff [wire.MaxMemberCount]bool
}

// ComputeTimeout returns how long a few exchanges and syncs may take if one takes latency.
func ComputeTimeout(latency time.Duration) time.Duration {
	return min(max(MinTimeout, timeoutLatencies*latency), MaxTimeout)
}

// HandleReturn forgets the failed views, which the member's absence may explain. That happens once per
// member, so Byzantine members that leave and return cannot keep the timeout from growing.
func (t *Timeouts) HandleReturn(member int) {
	if t.failedViewCount > 0 && !t.hasResetBackoff[member] {
		t.failedViewCount, t.hasResetBackoff[member] = 0, true
	}
}

// StartCommitSample takes a block that this replica prepares at now.
func (t *Timeouts) StartCommitSample(now time.Time, sequence uint64) {
	if t.sampledSequence == 0 {
		t.sampledSequence, t.sampleTime = sequence, now
	}
}

// CancelCommitSample forgets the sampled block, whose epoch or view has ended.
func (t *Timeouts) CancelCommitSample() { t.sampledSequence = 0 }

func (t *Timeouts) finishCommitSample(now time.Time, committedSequence uint64) {
	if t.sampledSequence == 0 || t.sampledSequence > committedSequence {
		return
	}
	t.sampledSequence, t.commitLatencies = 0, [2]time.Duration{t.commitLatencies[1], now.Sub(t.sampleTime)}
	t.expiryTime = now.Add(3 * slices.Min(t.commitLatencies[:]))
	if t.failedViewCount == 0 {
		clear(t.hasResetBackoff[:])
	}
	t.failedViewCount = max(0, t.failedViewCount-t.FaultCount-1)
}

// getMeasuredLatency returns how long the members that vote take for one exchange and one sync. A commit takes two.
func (t *Timeouts) getMeasuredLatency(now time.Time) time.Duration {
	// If members that report fast disks do not vote, the quorum needs a slower one. The slowest disk counts as far as
	// both commit latencies confirm it, so a Byzantine member that reports one cannot keep the timeout of an outage.
	latency := slices.Min(t.commitLatencies[:]) / 2
	switch {
	case now.After(t.expiryTime.Add(MaxTimeout)): // Else a primary that commits nothing could keep them.
		latency = 0
	case now.After(t.expiryTime):
		latency = min(latency, t.MaxDisk)
	}
	return latency
}

// GetBaseTimeout returns how long any correct member may take to answer.
func (t *Timeouts) GetBaseTimeout(now time.Time) time.Duration {
	return ComputeTimeout(max(t.Total, t.getMeasuredLatency(now)))
}

// getWorkTimeout returns the part of the timeout that does not depend on distance.
func (t *Timeouts) getWorkTimeout(now time.Time) time.Duration {
	// A primary on a lossy link makes backups fetch its blocks, which doubles the round trips of a commit.
	return ComputeTimeout(max(t.Total-t.MinRoundTrip, t.getMeasuredLatency(now)-2*t.MinRoundTrip))
}

// GetTimeout returns how long the primary may take when it has nothing to wait for.
func (t *Timeouts) GetTimeout(now time.Time) time.Duration {
	return t.applyBackoff(min(t.getWorkTimeout(now)+timeoutRoundTrips*t.MinRoundTrip, t.GetBaseTimeout(now)))
}

// applyBackoff quadruples timeout for each f+1 failed views, because one of those had a correct primary. The
// factor is up to sixteen if a reported disk latency explains the failures.
func (t *Timeouts) applyBackoff(timeout time.Duration) time.Duration {
	for range t.failedViewCount / (t.FaultCount + 1) {
		timeout = min(max(4*timeout, ComputeTimeout(t.MaxDisk)), 16*timeout, MaxTimeout)
	}
	return timeout
}
