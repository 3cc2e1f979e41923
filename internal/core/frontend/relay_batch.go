package frontend

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// A frame of one read costs far less than the messages that relay it, and a host that sends few cannot fill its
// frames. So a relay starts the frames of such hosts together, once per relayBatchInterval. Below that rate
// no frame waits.
const relayBatchInterval = time.Millisecond

func newRelayPacer() quorum.Pacer { return quorum.Pacer{Interval: relayBatchInterval, BurstCount: 4} }

// newConnectionPacer bounds the time for which a host's frames wait, so that a caller in a loop is hardly slowed.
func newConnectionPacer() quorum.Pacer {
	pacer := newRelayPacer()
	pacer.Interval *= 8
	return pacer
}

// submitRelayedFrame takes a new, small frame with tickets. It waits before its evaluation, so that all
// members still evaluate it at about the same time.
func (c *Connection) submitRelayedFrame(frame queuedJob, effects *Effects) {
	s := c.server
	if effects.IsBusy || c.batchPacer.GetDelay(effects.Now) > 0 {
		s.scheduler.submitJob(frame.job, frame.flow, effects)
		return
	}
	c.batchPacer.RecordEvent(effects.Now)
	s.relay.mutex.Lock()
	s.relay.batch = append(s.relay.batch, frame)
	s.unlockRelayAndStartBatch(effects)
}

// unlockRelayAndStartBatch is unlockRelay, after which it starts the waiting frames if they are due.
func (s *Server) unlockRelayAndStartBatch(effects *Effects) {
	state, due := &s.relay, make([]queuedJob, 0, 16)
	if len(state.batch) > 0 && state.pacer.GetDelay(effects.Now) <= 0 {
		state.pacer.RecordEvent(effects.Now)
		due = append(due, state.batch...)
		clear(state.batch)
		state.batch = state.batch[:0]
	}
	s.unlockRelay(effects)
	for _, frame := range due {
		s.scheduler.submitJob(frame.job, frame.flow, effects)
	}
}

// getDeadline returns when HandleTimer is due, or the zero time.
func (r *relayState) getDeadline(now time.Time) time.Time {
	deadline := r.core.GetDeadline()
	if batchTime := now.Add(r.pacer.GetDelay(now)); len(r.batch) > 0 && (deadline.IsZero() || batchTime.Before(deadline)) {
		return batchTime
	}
	return deadline
}
