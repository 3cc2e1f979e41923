package clientcore

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const (
	// A connection is transferring for progressLifetime after a part of a long message has arrived at either end.
	// A part has up to 16 KiB, so a link must carry about 8 KiB per second and connection.
	progressLifetime      = 2 * time.Second
	transferCheckInterval = 100 * time.Millisecond
	// A transfer from one member, who may be a liar, keeps a frame from being late for at most soleTransferDuration.
	soleTransferDuration = 500 * time.Millisecond
	// maxTransferDuration bounds how long the answers of a frame add up (K6).
	maxTransferDuration = 2 * time.Minute
)

// HandleProgress reports that a part of a long message has arrived from member. It has no effects.
func (h *Host) HandleProgress(now time.Time, member int) {
	if conn := h.links[member].conn; conn != nil {
		if conn.progressTime, conn.pingTime = now, (time.Time{}); !conn.silenceTime.IsZero() {
			conn.silenceTime = now
		}
	}
}

// findTransferringMembers returns the candidates whose connections have made progress within duration.
func (h *Host) findTransferringMembers(candidates quorum.MemberSet, duration time.Duration) (transferring quorum.MemberSet) {
	for member := range (candidates & h.connected).All() {
		if h.now.Sub(h.links[member].conn.progressTime) < duration {
			transferring.Add(member)
		}
	}
	return transferring
}

// getAwaitedMembers leaves out those that may be holding a request for a liar's floor.
func (f *readFrame) getAwaitedMembers() quorum.MemberSet {
	return f.round.GetPendingMembers() &^ f.round.GetAligningMembers()
}

// findOpenRead returns the first read that is not done, or nil.
func (f *readFrame) findOpenRead() *Read {
	for _, read := range f.reads {
		if !read.isDone {
			return read
		}
	}
	return nil
}

// findSenders returns the transferring members that owe an answer which can still settle one of the frame's reads.
func (h *Host) findSenders(frame *readFrame) quorum.MemberSet {
	if frame.isOver || frame.probe != nil || h.now.Sub(frame.sendTime) >= maxTransferDuration || frame.findOpenRead() == nil {
		return 0
	}
	return h.findTransferringMembers(frame.getAwaitedMembers(), progressLifetime)
}

// awaitsTransfer reports that a frame's timeouts must wait, because its answers or requests are on their way.
//
// Nothing tells a slow link from a liar that trickles bytes. So the host soon asks further members, and waits only
// once more than f owe an answer: one of them is correct, and another copy would just share the link.
func (h *Host) awaitsTransfer(frame *readFrame) bool {
	read, awaited, age := frame.findOpenRead(), frame.getAwaitedMembers(), h.now.Sub(frame.sendTime)
	switch {
	case frame.isInWindow && read != nil && age < maxTransferDuration && h.isQuorumBacklogged(awaited):
		return true
	case h.findSenders(frame) == 0:
		return false
	case !frame.isInWindow: // It holds up nothing, and its answer may still come first.
		return true
	case age < soleTransferDuration && h.findTransferringMembers(awaited, max(frame.timeout, age/2)) != 0:
		return true
	}
	for _, other := range h.reads.frames {
		if !other.isOver && slices.Contains(other.reads, read) {
			awaited |= other.getAwaitedMembers()
		}
	}
	return awaited.GetCount() > h.members.GetFaultCount()
}

// shouldOutliveRetry reports an expired frame that must still take its answer, because that is arriving. Its retry
// could not finish sooner if the sender's statement is needed for the quorum. Each sender keeps one frame per read.
func (h *Host) shouldOutliveRetry(frame *readFrame) bool {
	senders, read := h.findSenders(frame), frame.findOpenRead()
	for _, other := range h.reads.frames {
		if !other.isOver && !other.isInWindow && slices.Contains(other.reads, read) {
			senders &^= other.getAwaitedMembers()
		}
	}
	return senders != 0
}

// IsReadInTransit reports that the read is delayed by the bandwidth of a link, and not by an outage.
func (h *Host) IsReadInTransit(now time.Time, read *Read) bool {
	h.now = now
	return h.canExtendWait(read.startTime) && slices.ContainsFunc(h.reads.frames, func(frame *readFrame) bool {
		return h.findSenders(frame) != 0 && slices.Contains(frame.reads, read)
	})
}

// HasReadInTransit reports a transfer behind which reads may wait, to a caller that has had no answer since
// waitStartTime. A further copy of a settled result counts too, because it occupies the link.
func (h *Host) HasReadInTransit(now, waitStartTime time.Time) bool {
	h.now = now
	return h.canExtendWait(waitStartTime) && h.findTransferringMembers(h.getUsableMembers(), progressLifetime) != 0
}

// canExtendWait keeps arriving bytes from hiding an outage: those of the remaining members if no quorum is connected,
// and those that a liar trickles for one frame after another while nothing completes.
func (h *Host) canExtendWait(waitStartTime time.Time) bool {
	return h.IsQuorumConnected() && min(h.now.Sub(waitStartTime), h.now.Sub(h.completionTime)) < maxTransferDuration
}

// findMembersInTransit returns the members that may still be receiving one of the attempts.
func (h *Host) findMembersInTransit(attempts []*writeAttempt) quorum.MemberSet {
	var pending quorum.MemberSet
	for _, attempt := range attempts {
		pending |= attempt.pending
	}
	inTransit := h.findTransferringMembers(pending, progressLifetime) | h.findBackloggedMembers(pending)
	for member := range (pending & h.connected).All() {
		if flow := h.links[member].conn.Flow; flow != nil && flow.HasUnsentBytes() {
			inTransit.Add(member)
		}
	}
	return inTransit
}

// findBackloggedMembers returns the candidates that earlier messages have not reached in time.
func (h *Host) findBackloggedMembers(candidates quorum.MemberSet) (backlogged quorum.MemberSet) {
	for member := range (candidates & h.connected).All() {
		if flow := h.links[member].conn.Flow; flow != nil && flow.IsEchoLate(h.now) {
			backlogged.Add(member)
		}
	}
	return backlogged
}

// isQuorumBacklogged reports that every quorum includes a backlogged one of candidates. A channel delivers in order and
// loses nothing, so a further request would only lengthen the queue in which the earlier ones wait.
func (h *Host) isQuorumBacklogged(candidates quorum.MemberSet) bool {
	backlogged := h.findBackloggedMembers(candidates)
	return backlogged != 0 && !h.hasQuorum(h.getUsableMembers()&^backlogged)
}
