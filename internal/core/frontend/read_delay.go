package frontend

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// Receiving a message and sending its reply cost CPU outside every share, and the scheduler gives a flood all idle
// time, for which consensus then competes. Only not reading a connection bounds both.
const (
	// maxReadDelay is below the time after which a client gives up on a silent connection.
	maxReadDelay = 3 * time.Second
	// A company's paced messages get the time of all workers divided by pacedBudgetDivisor.
	pacedBudgetDivisor = 16
	// messageOverhead is about the CPU time of a message outside its job.
	messageOverhead = 20 * time.Microsecond
)

// pacingState counts a connection's paced messages: those that no window of a correct host bounds. They are the
// frames that fill the connection's window or hide bulk reads, and the other messages unless they add a session or are
// within the subscriptionAllowance.
type pacingState struct {
	// The next overrunCount of the queued messages to run are paced.
	queuedCount, overrunCount atomic.Int32
	// allowance exempts a host's occasional ping from its company's debt. Server.pacingMutex guards it.
	allowance quorum.Pacer
}

func newPacingAllowance() quorum.Pacer {
	return quorum.Pacer{Interval: time.Second, BurstCount: 4}
}

func (p *pacingState) recordArrival() {
	if p.queuedCount.Add(1) >= maxQueuedFrames {
		p.overrunCount.Store(maxQueuedFrames)
	}
}

func (p *pacingState) recordCompletion() {
	if p.queuedCount.Add(-1); p.overrunCount.Load() > 0 {
		p.overrunCount.Add(-1)
	}
}

// GetReadDelay returns how long the driver must wait before it reads the next message; zero or less if it need not.
func (c *Connection) GetReadDelay(now time.Time) time.Duration {
	if resumeTime := c.resumeTime.Load(); resumeTime != nil {
		return resumeTime.Sub(now)
	}
	return 0
}

// extendReadDelay keeps a later resumeTime, so that a charge to one budget cannot cancel the delay of the other.
func (c *Connection) extendReadDelay(resumeTime time.Time) {
	for {
		if previous := c.resumeTime.Load(); previous != nil && previous.After(resumeTime) || c.resumeTime.CompareAndSwap(previous, &resumeTime) {
			return
		}
	}
}

// chargePacedMessage has each connection wait for the debt at its own charge, so they resume one after another.
func (c *Connection) chargePacedMessage(budget *scheduling.TimeBudget, duration time.Duration, now time.Time) {
	c.server.pacingMutex.Lock()
	defer c.server.pacingMutex.Unlock()
	budget.ChargeTime((duration+messageOverhead)*pacedBudgetDivisor/time.Duration(c.server.config.WorkerCount),
		maxReadDelay, now)
	if c.pacing.allowance.GetDelay(now) <= 0 {
		c.pacing.allowance.RecordEvent(now)
	} else if budget.IsExhausted(now) {
		c.extendReadDelay(now.Add(budget.GetDebt(now) - scheduling.BudgetWindow))
	}
}

// chargeRefusedBytes slows the connections whose large requests are refused.
func (c *Connection) chargeRefusedBytes(byteCount int, now time.Time) {
	if byteCount > maxInlineBytes {
		reservation := c.account.company.refusedBytes.ReserveN(now, byteCount)
		c.extendReadDelay(now.Add(min(reservation.DelayFrom(now), maxReadDelay)))
		if reservation.DelayFrom(now) > maxReadDelay { // The debt must not outlast the flood.
			reservation.CancelAt(now)
		}
	}
}
