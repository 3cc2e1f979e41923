package clientcore

import (
	"maps"
	"slices"
	"time"
)

// GetOldestStartTime returns when the oldest read or write that was sent and is not done began, or zero.
func (h *Host) GetOldestStartTime() (oldest time.Time) {
	include := func(startTime time.Time) {
		if oldest.IsZero() || startTime.Before(oldest) {
			oldest = startTime
		}
	}
	for _, frame := range h.reads.frames {
		if read := frame.findOpenRead(); read != nil && frame.probe == nil {
			include(read.startTime)
		}
	}
	for _, frame := range h.writeFrames {
		include(frame.startTime)
	}
	for _, current := range h.lanes {
		for _, retry := range current.retries {
			if !retry.isDone {
				include(retry.startTime)
				break
			}
		}
	}
	return oldest
}

// HasSlowReads reports that the latest frame of gets has taken longer than limit.
func (h *Host) HasSlowReads(limit time.Duration) bool {
	return h.lanes[smallReads].frameDuration > limit
}

// IsHealthyVoter reports a voter that is neither silent nor penalized for its recent answers.
func (h *Host) IsHealthyVoter(now time.Time, member int) bool {
	return h.members.IsVoter(member) && h.selectors[smallReads].IsHealthy(now, member)
}

// AwaitsReply reports that the member's connection has a request without a reply.
func (h *Host) AwaitsReply(member int) bool {
	conn := h.links[member].conn
	return conn != nil && len(conn.pending) > 0
}

// IsBound reports that the member's connection has an unexpired binding (K3).
func (h *Host) IsBound(now time.Time, member int) bool {
	conn := h.links[member].conn
	return conn != nil && conn.boundKeys.hasAnyKey(now)
}

// HasCall reports that a Call waits for the member's connection or reply. Those of StartQuorumCalls do not count,
// because they need no particular member.
func (h *Host) HasCall(member int) bool {
	l := h.links[member]
	if h.callCount > 0 && l.conn != nil {
		for _, handler := range l.conn.pending {
			if call, isCall := handler.(*Call); isCall && call.requestID == 0 {
				return true
			}
		}
	}
	return slices.ContainsFunc(l.calls, func(call *Call) bool { return !call.isDone && call.requestID == 0 })
}

// RequeueCalls precedes HandleDisconnected if the member may not have ended the connection. The calls that await a reply
// are then sent on the next connection, and fail only if that dial does.
func (h *Host) RequeueCalls(member int) {
	l := h.links[member]
	if l.conn == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(l.conn.pending)) {
		if call, isCall := l.conn.pending[id].(*Call); isCall {
			delete(l.conn.pending, id)
			l.calls = append(l.calls, call)
		}
	}
}

// RestartPingTimeout reports that the member's connection works, although its pong may be queued behind long messages.
func (h *Host) RestartPingTimeout(now time.Time, member int) {
	if conn := h.links[member].conn; conn != nil && !conn.pingTime.IsZero() {
		conn.pingTime = now
	}
}
