package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A replica that is up to smallLag blocks behind first waits for the votes in transit.
	smallLag      = 64
	smallLagDelay = 20 * time.Millisecond
	// penaltyDuration is how long other sources are preferred to one that failed.
	penaltyDuration = 5 * time.Second
	// A source whose response outlasts its timeout may be trickling bytes. Its penalty is a multiple of that time.
	slowPenaltyFactor = 8
	// After snapshotFailureCount failed log requests in a row, the replica also tries a snapshot.
	snapshotFailureCount = 3
	// So does one that has lagged for longLagDuration: on a saturated cluster, it cannot execute the
	// log faster than the log grows.
	longLagDuration   = 2 * time.Second
	maxTimeoutDoubles = 3
)

// catchUpState fetches committed blocks from one source at a time (C1).
type catchUpState struct {
	// Since lagStartTime, a correct member has been known to be at lagSequence.
	lagSequence  uint64
	lagStartTime time.Time
	// hasRequested reports a log request since then, so the messages in transit have not closed the lag.
	hasRequested bool

	// nearTime is when the replica was last at most smallLag blocks behind.
	nearTime time.Time
	// After a snapshot, the log gets transferDuration at a time to reduce the lag from previousLag. Another
	// transfer would take as long, and share the link.
	transferDuration time.Duration
	previousLag      uint64
	// stalledSequence is the last checkpoint whose transfer stalled.
	stalledSequence uint64
	costs           catchUpCosts

	isFetching bool
	source     int
	// stepTime is when the request was sent or its response arrived. Timeouts are applied to it
	// anew at each check, because the latency estimate is far too high for a moment after a pause.
	stepTime     time.Time
	failureCount int

	// decision has a valid certificate and waits for confirmations: the members that directly state
	// that they executed its last block.
	decision      *consensus.Decision
	confirmations map[int]bool
	queryTime     time.Time
}

func (n *Node) advanceCatchUp() {
	catchUp := &n.catchUp
	head, target := n.core.GetHead().Sequence, n.getConfirmedSequence()
	if catchUp.decision != nil && catchUp.decision.Commit.Ballot.Sequence <= head || catchUp.decision == nil && target <= head {
		catchUp.isFetching, catchUp.decision, catchUp.failureCount = false, nil, 0
	}
	if catchUp.decision != nil {
		n.advanceConfirmation()
		head = n.core.GetHead().Sequence
	}
	if catchUp.isFetching && n.isLogRequestOverdue() {
		if catchUp.decision != nil {
			n.outbox.Reject(catchUp.source, "K6", errors.New("fewer than f+1 members state that they executed the certified block"))
		}
		n.abandonLogRequest()
	}
	n.observeLinkLimit()
	if n.checkLongLag(head, target) && n.transfer == nil && !n.isLogCheaperThanSnapshot() {
		if n.startTransfer(); n.transfer != nil {
			n.transfer.isOptional = true
		}
	}
	if catchUp.lagSequence <= head {
		catchUp.lagSequence, catchUp.lagStartTime, catchUp.hasRequested = target, n.clock.Now, false
	}
	if catchUp.isFetching || target <= head || !n.core.CanCommit() ||
		target-head <= smallLag && !catchUp.hasRequested && (!n.clock.IsDue(catchUp.lagStartTime.Add(smallLagDelay)) || n.core.IsReceivingProposal()) {
		return
	}
	hasNextBlock := func(status *wire.Status) bool {
		return status.ExecutedSequence > head && status.LogStartSequence <= head+1
	}
	sources := n.listSources(catchUp.source+1, hasNextBlock)
	if n.countMembers(hasNextBlock) < n.getWeakQuorumSize() || catchUp.failureCount >= snapshotFailureCount {
		n.startTransfer()
	}
	if len(sources) == 0 {
		return
	}
	catchUp.isFetching, catchUp.hasRequested, catchUp.source = true, true, sources[0]
	requested := &n.peers[catchUp.source].requestedSequences
	*requested = append((*requested)[max(0, len(*requested)-maxTimeoutDoubles):], head+1)
	catchUp.stepTime = n.clock.Now
	n.outbox.Send(catchUp.source, &wire.PeerMessage{Body: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{FirstSequence: head + 1, LastSequence: target}}})
}

// checkLongLag reports that the log does not bring this replica near target. A target of 0 is unknown.
func (n *Node) checkLongLag(head, target uint64) bool {
	catchUp, lag := &n.catchUp, target-min(target, n.execution.head.Sequence)
	if target != 0 && target <= head {
		catchUp.transferDuration, catchUp.previousLag = 0, 0
	}
	switch {
	case lag <= smallLag || catchUp.nearTime.IsZero():
		catchUp.nearTime, catchUp.costs = n.clock.Now, catchUpCosts{}
	case target <= head || n.clock.Now.Sub(catchUp.nearTime) <= max(longLagDuration, catchUp.transferDuration):
	case lag < catchUp.previousLag-catchUp.previousLag/8:
		catchUp.nearTime, catchUp.previousLag = n.clock.Now, lag
	default:
		return true
	}
	return false
}

func (n *Node) isLogRequestOverdue() bool {
	catchUp, timeout := &n.catchUp, n.getFetchTimeout(n.catchUp.failureCount)
	if catchUp.decision != nil {
		return n.clock.IsDue(catchUp.stepTime.Add(timeout))
	}
	return !n.core.IsAwaitingResponse(catchUp.source, catchUp.stepTime, timeout)
}

// getLogFetchSequence returns the last block that consensus should leave to the log's catch-up, or 0. After a
// failure both fetch, because liars may withhold the confirmations that only this one needs.
func (n *Node) getLogFetchSequence() uint64 {
	switch catchUp, target := &n.catchUp, n.getConfirmedSequence(); {
	case n.countMembers(func(*wire.Status) bool { return true }) < n.getWeakQuorumSize():
		// The catch-up resumes once enough members are connected.
		return catchUp.lagSequence
	case catchUp.isFetching && catchUp.failureCount == 0 || n.transfer != nil && n.transfer.hasManifest && catchUp.stalledSequence == 0:
		return target
	default:
		return 0
	}
}

// getLeasedLogSequence returns the block after which the peers should keep the log for this replica, or 0 (C2).
func (n *Node) getLeasedLogSequence() uint64 {
	switch {
	case n.transfer != nil:
		return n.transfer.sequence
	case n.catchUp.transferDuration > 0:
		return n.core.GetHead().Sequence
	default:
		return 0
	}
}

func (n *Node) getFetchTimeout(failureCount int) time.Duration {
	return 2 * n.core.GetBaseTimeout() << min(failureCount, maxTimeoutDoubles)
}

func (n *Node) countMembers(isMatch func(*wire.Status) bool) int {
	count := 0
	for _, status := range n.core.GetCountedStatuses() {
		if status != nil && isMatch(status) {
			count++
		}
	}
	return count
}

// listSources returns the members whose status matches, from start onward. It omits those under a
// penalty, unless all are.
func (n *Node) listSources(start int, isMatch func(*wire.Status) bool) []int {
	var preferred, all []int
	statuses := n.core.GetCountedStatuses()
	for offset := range statuses {
		if member := (start + offset) % len(statuses); statuses[member] != nil && isMatch(statuses[member]) {
			all = append(all, member)
			if !n.clock.Now.Before(n.peers[member].penaltyEnd) {
				preferred = append(preferred, member)
			}
		}
	}
	if len(preferred) > 0 {
		return preferred
	}
	return all
}

// penalizeSource takes the time of the request that member has failed or was slow to answer.
func (n *Node) penalizeSource(member int, sendTime time.Time) {
	n.peers[member].penaltyEnd = n.clock.Now.Add(max(penaltyDuration, slowPenaltyFactor*n.clock.Now.Sub(sendTime)))
}

func (n *Node) abandonLogRequest() {
	n.penalizeSource(n.catchUp.source, n.catchUp.stepTime)
	n.catchUp.isFetching, n.catchUp.decision = false, nil
	n.catchUp.failureCount++
}

// handleLogResponse also accepts the late response to an abandoned request, if it is still needed (O9).
func (n *Node) handleLogResponse(member int, decision consensus.Decision) {
	catchUp, requested := &n.catchUp, n.peers[member].requestedSequences
	isAwaited := catchUp.isFetching && member == catchUp.source
	if len(requested) == 0 || catchUp.decision != nil {
		return
	}
	index := slices.IndexFunc(requested, func(sequence uint64) bool { return len(decision.Blocks) > 0 && decision.Blocks[0].Sequence == sequence })
	n.peers[member].requestedSequences = requested[max(0, index)+1:]
	// The votes may have overtaken the response, even into another epoch.
	if sequence := decision.Commit.GetBallot().GetSequence(); sequence != 0 && sequence <= n.core.GetHead().Sequence {
		if isAwaited {
			n.penalizeSource(member, catchUp.stepTime)
			catchUp.isFetching = false
		}
		return
	}
	err := n.core.VerifyFetchedDecision(decision)
	if err == nil && index < 0 {
		err = fmt.Errorf("the response starts at block %d, expected %d", decision.Blocks[0].Sequence, requested[len(requested)-1])
	}
	if err != nil {
		if n.outbox.Reject(member, "C1", err); isAwaited {
			n.abandonLogRequest()
		}
		return
	}
	if isAwaited && n.clock.Now.Sub(catchUp.stepTime) > n.getFetchTimeout(catchUp.failureCount) {
		n.penalizeSource(member, catchUp.stepTime)
	}
	catchUp.costs.recordBlocks(decision.Blocks)
	decision.Commit = consensus.CopyCertificate(decision.Commit)
	catchUp.decision, catchUp.confirmations, catchUp.queryTime = &decision, map[int]bool{}, time.Time{}
	catchUp.isFetching, catchUp.source, catchUp.stepTime = true, member, n.clock.Now
}

func (n *Node) handleExecutedAnswer(member int, answer *wire.BlockReference) {
	if decision := n.catchUp.decision; decision != nil && n.core.IsCounted(member) &&
		answer.GetSequence() == decision.Commit.Ballot.Sequence && bytes.Equal(answer.Digest, decision.Commit.Ballot.Digest) {
		n.catchUp.confirmations[member] = true
	}
}

// advanceConfirmation commits the fetched decision once f+1 members confirm it. The certificate
// alone could be made of retired keys (K6).
func (n *Node) advanceConfirmation() {
	catchUp := &n.catchUp
	if len(catchUp.confirmations) < n.getWeakQuorumSize() {
		if interval := n.core.GetResendInterval() / 4; n.clock.IsDue(catchUp.queryTime.Add(interval)) {
			catchUp.queryTime = n.clock.Now
			n.clock.Schedule(interval)
			n.outbox.Broadcast(&wire.PeerMessage{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: catchUp.decision.Commit.Ballot.Sequence}})
		}
		return
	}
	if !n.core.CanCommit() {
		catchUp.stepTime = n.clock.Now
		return
	}
	if err := n.core.CommitFetchedDecision(*catchUp.decision); err != nil {
		n.outbox.Reject(catchUp.source, "C1", err)
		n.abandonLogRequest()
		return
	}
	catchUp.isFetching, catchUp.decision, catchUp.failureCount = false, nil, 0
}
