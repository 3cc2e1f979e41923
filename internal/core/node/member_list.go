package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const stepResendInterval = 250 * time.Millisecond

// listStatement is a peer's word on the successor of one member list. It ends with the binding (K6).
type listStatement struct {
	base, next *membership.MemberList
}

// confirmMemberList releases a list to clients, peers and the trust file once it has committed a block (R7).
// Before that, a replica that starts on it may need the voters of the previous list to catch up.
func (n *Node) confirmMemberList() {
	steps, version := n.memberListSteps, n.confirmedListVersion
	for version < uint64(len(steps)) && steps[version].Sequence < max(n.execution.head.Sequence, n.fetcher.GetConfirmedSequence()) {
		version++
	}
	if version > n.confirmedListVersion {
		n.confirmedListVersion = version
		n.updateVoting()
	}
}

func (n *Node) getConfirmedSteps() []*wire.MemberListStep {
	return n.memberListSteps[:min(n.confirmedListVersion, uint64(len(n.memberListSteps)))]
}

// sendMemberListStep gives a lagging member the step that follows its list (R7): the remaining members
// of that list may be too few to confirm a block or a checkpoint.
func (n *Node) sendMemberListStep(member int, status *wire.Status) {
	receiver, version := n.peers[member], status.MemberListVersion
	if version >= uint64(len(n.getConfirmedSteps())) || n.clock.Now.Sub(receiver.stepSendTime) < stepResendInterval {
		return
	}
	step := n.memberListSteps[version]
	if step.Sequence <= n.getServableSequence(member) {
		receiver.stepSendTime = n.clock.Now
		n.outbox.Send(member, &wire.PeerMessage{Body: &wire.PeerMessage_NextMemberList{NextMemberList: &wire.NextMemberList{BaseVersion: version, Step: step}}})
	}
}

// verifyMemberListStep runs on the sender's goroutine, because it verifies certificate chains. It returns
// the zero value for a step that does not concern this replica's list.
func (n *Node) verifyMemberListStep(member int, message *wire.NextMemberList) (listStatement, error) {
	base := n.serving.Load().Members
	if message.GetBaseVersion() != base.Version || !base.IsVoter(member) {
		return listStatement{}, nil
	}
	next, err := base.VerifyStep(n.genesis.ClusterID, message.GetStep())
	return listStatement{base: base, next: next}, err
}

func (n *Node) handleListStatement(member int, statement listStatement) {
	if statement.base != n.members || !n.core.IsCounted(member) {
		return
	}
	n.peers[member].listStatement = statement
	statements := make([]quorum.MemberListStatement, len(n.peers))
	for index, other := range n.peers {
		if other.binding != nil && n.core.IsCounted(index) {
			statements[index] = quorum.MemberListStatement{Members: other.listStatement.next, NotAfter: other.binding.NotAfter}
		}
	}
	chosen := quorum.ChooseMemberList(n.members, statements, n.clock.GetWallTime())
	if chosen != n.members {
		n.core.SetTrustedMembers(chosen)
		n.confirmedListVersion = chosen.Version
		n.adoptMembers()
		n.updateVoting()
	}
}
