package quorum

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A change of a busy watch waits for at most one interval between hints and one between reads, together under 1 s.
const (
	MinHintInterval      = 40 * time.Millisecond
	MaxHintInterval      = 320 * time.Millisecond
	MaxWatchReadInterval = hintsPerRead * MaxHintInterval
	hintsPerRead         = 2
)

// pollResolution is the period of the wall-clock times at which idle hosts poll.
const pollResolution = 100 * time.Millisecond

// AlignPollDelay shortens a delay from startTime so that it ends with those of many other hosts. Their packets then share
// a batch of their gateway's link, and one wake-up of the replica.
func AlignPollDelay(startTime time.Time, delay time.Duration) time.Duration {
	return delay - time.Duration(startTime.Add(delay).Nanosecond())%pollResolution
}

// ClampHintInterval returns the nearest interval from MinHintInterval through MaxHintInterval.
func ClampHintInterval(interval time.Duration) time.Duration {
	return min(max(interval, MinHintInterval), MaxHintInterval)
}

// HintIntervals lets a host pace the reads of its watches by the members' load (R6).
type HintIntervals struct {
	milliseconds [wire.MaxMemberCount]uint64
}

// RecordInterval takes the member's latest wire.Hints.IntervalMs.
func (i *HintIntervals) RecordInterval(member int, milliseconds uint32) {
	i.milliseconds[member] = uint64(milliseconds)
}

// GetReadInterval returns an interval that f liars cannot raise above that of every correct member.
func (i *HintIntervals) GetReadInterval(members *membership.MemberList) time.Duration {
	return hintsPerRead * ClampHintInterval(time.Duration(findVouchedMaximum(members, i.milliseconds[:]))*time.Millisecond)
}
