package node

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const forkQueryInterval = time.Second

// ErrForked reports that the replica has executed blocks of an earlier member list which the cluster has not (C9).
// The caller continues with Config.IsForked.
var ErrForked = errors.New("the replica has executed blocks that the current members have not")

// hasSupersededList reports that the trusted member list is later than that of the replica's epoch. The replica then
// neither votes nor answers.
func (n *Node) hasSupersededList() bool { return n.getEpoch().Version < n.members.Version }

// queryFork asks for the last block that both this replica and a correct member have executed.
func (n *Node) queryFork() {
	sequence := min(n.execution.head.Sequence, n.fetcher.GetConfirmedSequence())
	_, isKnown := n.log.GetDigest(sequence)
	if n.hasSupersededList() && isKnown && n.clock.IsDue(n.forkQueryTime.Add(forkQueryInterval)) {
		n.forkQueryTime = n.clock.Now
		n.outbox.Broadcast(&wire.PeerMessage{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: sequence}})
	}
}

// checkExecutedAnswer fails once f+1 members directly state that they have executed other blocks than this replica.
func (n *Node) checkExecutedAnswer(member int, answer *wire.BlockReference) {
	digest, isKnown := n.log.GetDigest(answer.GetSequence())
	if !n.hasSupersededList() || !isKnown || digest == (wire.Digest{}) || bytes.Equal(digest[:], answer.GetDigest()) {
		return
	}
	n.peers[member].hasOtherLog = true
	contradictionCount := 0
	for index, other := range n.peers {
		if other.hasOtherLog && n.core.IsCounted(index) {
			contradictionCount++
		}
	}
	if contradictionCount >= n.members.GetConfirmationSize() {
		n.fail(fmt.Errorf("%w: sequence=%d digest=%s", ErrForked, answer.GetSequence(), digest))
	}
}

// checkEpochInSnapshot returns ErrForked unless the snapshot that machine has installed continues the started epoch.
// It covers a fork whose digests the members have discarded.
func checkEpochInSnapshot(machine *state.Machine, started *membership.Epoch) error {
	if started.Number <= machine.GetHead().Epoch.Number {
		if epoch, err := machine.GetEpoch(started.Number); err != nil || epoch.Digest == started.Digest {
			return err
		}
	}
	return fmt.Errorf("%w: their snapshot lacks epoch=%d digest=%s", ErrForked, started.Number, started.Digest)
}
