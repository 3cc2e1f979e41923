package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
)

const (
	// The budget holds budgetSize repetitions. It gains one per firstCopiesPerRepetition, and one per repetitionCost.
	budgetSize               = 8
	firstCopiesPerRepetition = 10
	repetitionCost           = 4 * time.Second
	// Without budget, each purpose gets one repetition per floorInterval. That is outageFloorInterval while the host has
	// had no decision for a floorInterval, or for maxExcusedDuration in an overload, because its repetitions then compete
	// with no service (P4).
	floorInterval       = time.Second
	outageFloorInterval = 250 * time.Millisecond
)

// purpose separates the floors of the budget, so that no kind of repetition can starve one on which it depends.
type purpose int

const (
	forRequests purpose = iota
	forCommands
	forChannels
	forDials
	purposeCount
)

// priority is how many repetitions of the budget a user may spend.
type priority time.Duration

const (
	// failoverPriority may spend the half that a lasting failure leaves, so a lost gateway is still replaced at once.
	failoverPriority priority = budgetSize
	repairPriority   priority = budgetSize / 2
)

// budget pays for everything that a host sends besides first copies (F2).
type budget struct {
	bucket     tokenbucket.Bucket
	grantTimes [purposeCount]time.Time
	// hasPaidCopy is set if the last grant went to the copy of a first batch. The next then belongs to failed operations,
	// if any wait, because a distant host always has another copy to send (P4).
	hasPaidCopy [purposeCount]bool
	// refusalTime is when a gateway last reported an overload.
	refusalTime time.Time
}

func (b *budget) recordFirstCopy() { b.bucket.RefundCost(repetitionCost / firstCopiesPerRepetition) }

// refundRepetition follows a copy that has won.
func (b *budget) refundRepetition() { b.bucket.RefundCost(repetitionCost) }

// takeRepetition charges the budget, or else schedules the time at which it can.
func (h *Host) takeRepetition(use purpose, level priority) bool {
	b, interval := &h.budget, floorInterval
	isRefused, silence := h.now.Sub(b.refusalTime) < floorInterval, h.now.Sub(h.decisionTime)
	if silence > maxExcusedDuration || (silence > floorInterval && !isRefused) {
		interval = outageFloorInterval
	}
	debt, maxDebt := b.bucket.GetDebt(h.now), time.Duration(level)*repetitionCost
	if !h.isDue(h.now.Add(min(debt+repetitionCost-maxDebt, b.grantTimes[use].Add(interval).Sub(h.now)))) {
		return false
	}
	// The floor spends what has accrued, so it replaces the budget's rate and does not add to it.
	b.bucket.ChargeCost(h.now, min(repetitionCost, max(0, maxDebt-debt)))
	// Hosts that have failed together must not repeat together.
	b.grantTimes[use] = h.now.Add(h.drawDelay(interval / 4))
	b.hasPaidCopy[use] = false
	h.counters.RepetitionCount++
	return true
}

// drawDelay returns a random duration below limit.
func (h *Host) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}
