package consensus

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *Core) handleEquivocation(member int, proof *wire.Equivocation) {
	first, second := proof.GetFirst(), proof.GetSecond()
	if c.monitor.hasEquivocated || first.GetBallot().GetEpoch() != c.epoch.Number || first.GetBallot().GetView() != c.voting.view ||
		!c.verifyVote(member, first, wire.Phase_PHASE_PREPARE) || !c.verifyVote(member, second, wire.Phase_PHASE_PREPARE) {
		return
	}
	if int(first.Member) != c.getPrimary() || second.Member != first.Member ||
		compareSigningOrder(first.Ballot, second.Ballot) != 0 || getBallotBlock(first.Ballot) == getBallotBlock(second.Ballot) {
		c.Outbox.Reject(member, "V4", errors.New("the votes are not two conflicting proposals of the primary"))
		return
	}
	c.reportEquivocation(&wire.PeerMessage{Body: &wire.PeerMessage_Equivocation{Equivocation: &wire.Equivocation{First: copyVote(first), Second: copyVote(second)}}})
}

// reportEquivocation suspects the primary for the rest of its view and passes the proof on (V4).
func (c *Core) reportEquivocation(proof ...*wire.PeerMessage) {
	c.monitor.hasEquivocated = true
	c.Outbox.Notify(NoticeEquivocation, c.getPrimary(), "V4", fmt.Sprintf("it signed conflicting proposals in epoch=%d view=%d", c.epoch.Number, c.voting.view))
	// A replica that lags may take a retired key, which anyone may have stolen, for the primary's.
	if !c.hasEnded && c.isEpochCurrent() {
		notice := &c.Outbox.Notices[len(c.Outbox.Notices)-1]
		notice.Proof, notice.SignerKey = buildEquivocationProof(proof), string(c.epoch.GetActiveKey(c.getPrimary()))
	}
	for _, message := range proof {
		c.Outbox.broadcastAfterSync(message)
	}
}

// isEpochCurrent reports that q members, this replica included, state no later epoch.
func (c *Core) isEpochCurrent() bool {
	count := 1
	for _, status := range c.statuses {
		if status != nil && status.Epoch <= c.epoch.Number {
			count++
		}
	}
	return count >= c.members.GetQuorumSize()
}
