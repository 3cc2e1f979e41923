package host

import (
	"bytes"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Probe is one read of the last executed block, for which the gateway forwards every member's statement. Unlike any
// other read, it completes only once all of them are in the member counters.
type Probe struct {
	Read
	// These are set at the completion, unless Err is. Compared answered as of the state that a quorum confirmed.
	Answered, Compared quorum.MemberSet
}

// probeStatement is what a tag has covered. The last change of this query is the block as of which it was answered.
type probeStatement struct {
	epochDigest, resultDigest wire.Digest
	lastChange                uint64
}

type probeTally struct {
	probe *Probe
	// statements is indexed by member, and set for answered.
	statements []probeStatement
	answered   quorum.MemberSet
	// disproved have stated a result that is false in every state as of which they may answer.
	disproved quorum.MemberSet
	// confirmed is set once probe.Epoch is.
	confirmed probeStatement
}

// StartProbe sends the probe in a request of its own. It fails with hostapi.ErrProbeUnsettled if that gets no quorum.
func (h *Host) StartProbe(now time.Time, session *Session, probe *Probe) {
	h.now = now
	probe.read, probe.Message = &probe.Read, wire.Read{Query: &wire.Query{Kind: &wire.Query_Head{Head: &wire.HeadQuery{}}}}
	probe.Message.ThroughSequence, h.probedSequence = h.probedSequence, 0
	b := h.newBatch(h.lanes[bulkReads])
	h.leaveWindow(b) // It waits for the slowest member.
	b.probe = &probeTally{probe: probe, statements: make([]probeStatement, wire.MaxMemberCount)}
	h.startOperation(&probe.Operation, session, b.lane)
	h.addOperation(b, &probe.Operation, 0)
	h.budget.recordFirstCopy()
}

func newProbeStatement(epoch *membership.Epoch, decision *wire.Decision) probeStatement {
	return probeStatement{epoch.Digest, exchange.ComputeResultDigest(decision.Result), decision.LastChange}
}

// isPossibleHead reports whether a correct member can give this result: a head from minSequence on (R5), or the refusal
// of a revoked reader.
func isPossibleHead(encoded []byte, minSequence uint64) bool {
	result, err := wire.DecodeQueryResult(encoded)
	if err != nil {
		return false
	}
	if result.Head == nil {
		return result.Code == wire.Code_CODE_NOT_ADMITTED
	}
	return result.Head.Sequence >= minSequence
}

// recordStatement takes the members whose tags count.
func (t *probeTally) recordStatement(members quorum.MemberSet, epoch *membership.Epoch, decision *wire.Decision) {
	if !isPossibleHead(decision.Result, t.probe.Message.ThroughSequence) {
		t.disproved |= members &^ t.answered
	}
	for member := range (members &^ t.answered).All() {
		t.statements[member] = newProbeStatement(epoch, decision)
		t.answered.Add(member)
	}
}

func (t *probeTally) recordQuorum(members quorum.MemberSet, epoch *membership.Epoch, decision *wire.Decision) {
	t.recordStatement(members, epoch, decision)
	t.confirmed = newProbeStatement(epoch, decision)
	t.probe.Result, t.probe.LastChange, t.probe.Epoch = bytes.Clone(decision.Result), decision.LastChange, epoch
}

// advanceProbe reports whether a sent probe is exempt from F1, because it has a quorum or has ended.
func (h *Host) advanceProbe(b *batch) bool {
	tally, pending := b.probe, b.original.members&^b.probe.answered
	if tally.probe.Epoch == nil {
		if !h.isDue(b.expiryTime) || b.race.isUndecided { // A standby is replaced only if its copy has failed.
			return false
		}
		h.applyReadRefusals(b, &b.original, true)
		h.completeOperation(&tally.probe.Operation, hostapi.ErrProbeUnsettled)
		h.endBatch(b)
		return true
	}
	refusing := quorum.MemberSet(0)
	for member, reason := range b.original.refusals {
		if reason != 0 {
			refusing.Add(member)
		}
	}
	if pending&^refusing&b.original.connection.linked != 0 && !h.isDue(b.expiryTime) {
		return true
	}
	for member := range (pending & b.original.connection.linked).All() {
		h.channels.members[member].counters.LateCount++
	}
	h.compareProbeStatements(tally)
	h.completeOperation(&tally.probe.Operation, nil)
	h.advanceBatch(b) // It stays until its copy is judged.
	return true
}

// compareProbeStatements counts the members that are disproved, or state another result than the quorum for its block.
func (h *Host) compareProbeStatements(tally *probeTally) {
	tally.probe.Answered, h.probedSequence = tally.answered, tally.confirmed.lastChange
	for member := range tally.answered.All() {
		statement := tally.statements[member]
		if statement != tally.confirmed {
			h.statistics.OutvotedReadReplyCount++
		}
		isDisproved := tally.disproved.Has(member)
		if statement.lastChange != tally.confirmed.lastChange && !isDisproved {
			continue
		}
		tally.probe.Compared.Add(member)
		if isDisproved || (statement.epochDigest == tally.confirmed.epochDigest && statement != tally.confirmed) {
			h.channels.members[member].counters.OutvotedCount++
		}
	}
}
