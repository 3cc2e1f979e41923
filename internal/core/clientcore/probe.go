package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Probe is one read of the last executed block from every connected member, each of which sends the whole
// result. Unlike any other read, it completes only once all answers are in the member counters.
type Probe struct {
	Read
	// These are set at the completion, unless Err is. Compared answered as of the state that a quorum confirmed.
	Answered, Compared quorum.MemberSet

	asked quorum.MemberSet
}

// isComparable reports that correct members' answers to query depend only on the reader and the state, and
// that the last change covers all of that. Only then does a differing answer prove anything.
func isComparable(query *wire.Query) bool {
	return query.GetPoint() == nil && (query.GetGet() != nil || query.GetHead() != nil)
}

// StartProbe sends the probe once, in a frame of its own. That frame waits for the slowest member, so it
// takes no part of a window. Without a quorum of connections the probe fails, and the host dials.
func (h *Host) StartProbe(now time.Time, session *Session, probe *Probe) {
	h.now = now
	h.recordUse(session)
	h.callCount++
	probe.session, probe.Message = session, wire.Read{Session: session.number, Query: &wire.Query{Kind: &wire.Query_Head{Head: &wire.HeadQuery{}}}}
	order := h.rankMembers(smallReads, nil)
	if len(order) < h.members.GetQuorumSize() {
		h.maintainLinks()
		h.completeOperation(&probe.Operation, ErrProbeUnsettled)
		return
	}
	for _, member := range order {
		h.openSession(h.links[member], session)
		probe.asked.Add(member)
	}
	frame := h.newReadFrame(h.lanes[smallReads])
	frame.probe, frame.isInWindow = probe, false
	frame.reads, frame.message.Reads = append(frame.reads, &probe.Read), wire.AppendPacked(frame.message.Reads, &probe.Message)
	frame.round.Start(h.members, 1, order, ^quorum.MemberSet(0))
	frame.round.RequestAllResults()
	frame.round.AskMembers(len(order), 0)
	h.sendRoundRequests(frame)
}

// countProbeRefusals counts a refusal as late, because a stuck replica refuses a frame before it expires. The expiry
// has counted the pending members. A forged answer is not in Answered either, and has its own counter.
func (h *Host) countProbeRefusals(frame *readFrame) {
	for member := range (frame.probe.asked &^ frame.probe.Answered &^ frame.round.GetPendingMembers()).All() {
		if counters := &h.links[member].counters; counters.ForgedCount == 0 {
			counters.LateCount++
		}
	}
}

func (h *Host) completeProbe(frame *readFrame) {
	probe := frame.probe
	switch {
	case probe.isDone: // Its caller owns it again.
	case frame.round.GetState(0) == quorum.ReadDecided:
		probe.Answered, probe.Compared = frame.round.GetAnsweredMembers(), frame.round.FindMembersAtSequence(0, frame.round.GetOutcome(0).LastChange)
		h.countProbeRefusals(frame)
		h.completeDecidedReads(frame)
	default:
		h.handleRefusals(frame, 0, &probe.Read)
		h.completeOperation(&probe.Operation, ErrProbeUnsettled)
	}
}
