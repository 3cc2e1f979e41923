package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func waitForVoters(t *testing.T, s *Simulation, expected ...int) {
	t.Helper()
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	require.Equal(t, expected, s.ledger.getLatestEpoch().GetVoters())
}

// replaceMember adds a company, and then removes another.
func replaceMember(t *testing.T, s *Simulation, added, replaced int) {
	t.Helper()
	s.AddMember(added)
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	s.RemoveMember(replaced)
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
}

func TestMemberListShrinksGrowsAndReplaces(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(5)
	options.SpareCount = 2
	s := startClusterWithOptions(t, options)
	s.StartWorkload()
	s.AddMember(5)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	for range 2 { // An expulsion precedes a removal among six.
		s.RemoveMember(1)
		waitForVoters(t, s, 0, 2, 3, 4, 5)
	}
	s.RemoveMember(2)
	waitForVoters(t, s, 0, 3, 4, 5)
	replaceMember(t, s, 6, 3)
	waitForVoters(t, s, 0, 4, 5, 6)
	replaceMember(t, s, 1, 4)
	waitForVoters(t, s, 0, 1, 5, 6)
	require.NoError(t, s.Converge())
	s.requireFaultTolerance()
	require.NoError(t, s.GetError())
}

func TestRemovedMemberGetsNoLaterBlock(t *testing.T) {
	t.Parallel()
	const removed = 4
	s := startCluster(t, 5)
	s.RemoveMember(removed)
	waitForVoters(t, s, 0, 1, 2, 3)
	s.StartWorkload()
	require.NoError(t, s.RunFor(5*time.Second))
	status := s.GetStatus(removed)
	require.Equal(t, s.ledger.getLatestEpoch().Members[removed].RemovalSequence, status.CommittedSequence)
	require.False(t, status.IsVoting)
	require.Empty(t, s.companies[removed].machine.disk.keys)
	require.Greater(t, s.GetCommittedSequence(), status.CommittedSequence+2*s.options.CheckpointIntervalBlocks)
}

func TestNewViewWithViewChangeOfRemovedMemberIsRejected(t *testing.T) {
	t.Parallel()
	const liar, victim, removed = 1, 2, 4
	s := startCluster(t, 5, liar)
	removedSigner := s.GetSigner(s.GetEpochs()[0].GetActiveKey(removed))
	s.RemoveMember(removed)
	waitForVoters(t, s, 0, 1, 2, 3)
	requireSavedPut(t, s, 0)

	// The primary of view 1 replaces one VIEW-CHANGE, as it would to hide a lock.
	forgedCount := 0
	s.AddFilter(func(packet Packet) bool {
		if packet.To != victim || packet.Message.GetNewView() == nil {
			return true
		}
		if packet.From == liar && forgedCount == 0 {
			forgedCount++
			packet.Message = packet.Message.CloneVT()
			newView := packet.Message.GetNewView()
			index := slices.IndexFunc(newView.ViewChanges, func(vote *wire.Vote) bool { return vote.Member == victim })
			newView.ViewChanges[index] = membership.SignBallot(s.genesis.ClusterID, removed, removedSigner, newView.ViewChanges[index].Ballot)
			newView.PrimarySignature = s.GetSigner(s.GetEpochs()[newView.Epoch].GetActiveKey(liar)).Sign(consensus.BuildNewViewBytes(s.genesis.ClusterID, newView))
			s.Inject(packet)
		}
		return false
	})
	s.Kill(0)
	waitUntil(t, s, func() bool { return hasNotice(s, victim, node.NoticeMessageRejected, "V3") })
	expected := fmt.Sprintf("member=4 epoch=%d", s.GetStatus(victim).Epoch.Number)
	require.Contains(t, s.GetNotices(node.NoticeMessageRejected)[0].Detail, expected)
	require.NoError(t, s.Converge())
}

func TestBlockOfFormerMemberListIsNotCommitted(t *testing.T) {
	t.Parallel()
	const victim, liar, removed = 1, 0, 4
	s := startCluster(t, 5, liar)
	s.RemoveMember(removed)
	waitForVoters(t, s, 0, 1, 2, 3)
	waitUntil(t, s, func() bool { return s.GetStatus(victim).Epoch.Number == 1 })
	s.Partition(victim)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	s.Heal()
	dropMessages(s, func(packet Packet) bool { return packet.To == victim })

	// Even the direct votes of a whole quorum of the former list, the removed member's included, commit nothing.
	head := s.GetCommittedBlock(s.GetStatus(victim).CommittedSequence)
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: 0, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time}, nil)
	proposal := &wire.Proposal{Vote: s.SignBallot(liar, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), Block: block.Encoded}
	s.Inject(Packet{From: liar, To: victim, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: proposal}}})
	for _, phase := range []wire.Phase{wire.Phase_PHASE_PREPARE, wire.Phase_PHASE_COMMIT} {
		for _, member := range []int{liar, 2, 3, removed} {
			require.True(t, s.transmitMessage(s.companies[member].machine.process, victim, wire.Encode(wrapVote(s.SignBallot(member, buildBallot(phase, 0, block))))))
		}
	}
	require.NoError(t, s.RunFor(100*time.Millisecond))
	require.Equal(t, head.Sequence, s.GetStatus(victim).CommittedSequence)
	require.NoError(t, s.Converge())
	require.NotEqual(t, block.Digest, s.GetCommittedBlock(block.Sequence).Digest)
}

func TestViewChangeAfterSignerOfLastCommitIsRemoved(t *testing.T) {
	t.Parallel()
	const lagging, removed = 3, 4
	s := startCluster(t, 5)
	s.Partition(lagging) // So every certificate needs the signature of the member that is being removed.
	// A resent PREPARE would stand in for the primary's proposal (O7).
	dropMessages(s, func(packet Packet) bool {
		return packet.From == 0 && getOwnVote(packet.Message).GetBallot().GetEpoch() > 0
	})
	s.RemoveMember(removed)
	waitForVoters(t, s, 0, 1, 2, 3)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	require.Equal(t, s.GetEpochs()[1].ParentSequence, s.GetCommittedSequence())
	require.Zero(t, s.GetStatus(lagging).Epoch.Number)

	// The lagging member is now needed, and has to accept that certificate.
	s.Kill(removed)
	s.Kill(0)
	s.Heal()
	requireSavedPut(t, s, 0)
	require.Positive(t, s.GetStatus(lagging).View)
	require.Empty(t, s.GetNotices(node.NoticeMessageRejected))
}

// The expelled members' logs end at different blocks, and the lagging replica is then needed.
func TestReplicaThatMissedRemovalsAdoptsTheLatestList(t *testing.T) {
	t.Parallel()
	const lagging = 3
	options := DefaultOptions(9)
	options.Limits.RetainedLogBytes = 1
	s := startClusterWithOptions(t, options)
	s.StartWorkload()
	s.Partition(lagging)
	for _, removed := range []int{8, 7} {
		require.NoError(t, s.RunFor(3*time.Second))
		s.approveChange(s.buildExpulsion(removed))
		waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	}
	require.NoError(t, s.RunFor(3*time.Second))
	s.Kill(2)
	s.Heal()
	requireSavedPut(t, s, 0)
	require.EqualValues(t, 2, s.GetStatus(lagging).Epoch.Version)
}

func TestReplicaIgnoresMemberListThatOnlyFaultCountMembersState(t *testing.T) {
	t.Parallel()
	const lagging = 3
	s := startCluster(t, 7, 0, 1)
	dropMessages(s, func(packet Packet) bool { return packet.To == lagging && packet.From > 1 })
	s.RemoveMember(6)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	stepCount := 0
	observeMessages(s, func(packet Packet) {
		if packet.To == lagging && packet.Message.GetNextMemberList() != nil {
			stepCount++
		}
	})
	require.NoError(t, s.RunFor(2*time.Second))
	require.Greater(t, stepCount, 2)
	require.Zero(t, s.companies[lagging].machine.process.node.GetServingState().Members.Version)
}

func TestReturningReplicaNeedsRestartOnlyIfAtMostFaultCountVotersRemain(t *testing.T) {
	t.Parallel()
	const returning = 4
	for name, testCase := range map[string]struct {
		replacedMembers   []int
		isRestartExpected bool
	}{
		"two of four voters remain":  {replacedMembers: []int{1, 2}},
		"one of four voters remains": {replacedMembers: []int{1, 2, 3}, isRestartExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := DefaultOptions(5)
			options.SpareCount = len(testCase.replacedMembers)
			s := startClusterWithOptions(t, options)
			s.RemoveMember(returning)
			waitForVoters(t, s, 0, 1, 2, 3)
			for index, replaced := range testCase.replacedMembers {
				replaceMember(t, s, options.MemberCount+index, replaced)
			}
			owner := s.companies[returning]
			owner.keepsDiskOnReturn = true
			originalProcess := owner.machine.process
			require.EqualValues(t, 1, originalProcess.node.GetServingState().Members.Version)

			s.AddMember(returning)
			require.NoError(t, s.Converge())
			require.True(t, s.ledger.getLatestEpoch().IsVoter(returning))
			require.Zero(t, s.statistics.RecoveryCount, "the replica must have kept its disk")
			require.Equal(t, testCase.isRestartExpected, !originalProcess.isRunning())
		})
	}
}

// The cluster keeps its quorum, so only the host's view of it prevents the read.
func TestR7HostThatReachesOnlyFaultCountMembersKeepsItsList(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	s.RemoveMember(6)
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	s.addClient()
	outdated := s.clients[len(s.clients)-1]
	outdated.blockedMembers = 0b1111100
	read := s.startRead(outdated, buildGet(0))
	require.NoError(t, s.RunFor(3*time.Second))
	requireSavedPut(t, s, 0)
	require.Nil(t, read.Result)
	require.Zero(t, outdated.exchange.GetMembers().Version)

	outdated.blockedMembers.Remove(2)
	waitUntil(t, s, func() bool { return outdated.exchange.GetMembers().Version > 0 })
	s.Heal()
	waitUntil(t, s, func() bool { return read.Result != nil })
}

func TestR7RequestsStartAgainUnderNewMemberList(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 5)
	s.RemoveMember(4)
	waitUntil(t, s, func() bool {
		return !slices.ContainsFunc(s.machines[:4], func(target *machine) bool {
			return target.process.node.GetServingState().Epoch.IsVoter(4)
		})
	})
	require.True(t, s.clients[0].exchange.GetMembers().IsVoter(4))
	write, read := s.Put(1), s.Get(0)
	isDone := func() bool { return write.Result != nil && read.Result != nil }
	require.NoError(t, s.RunUntil(200*time.Millisecond, isDone), "R7 violated: a frame waited under the earlier list")
	requireVersion(t, s, 1, 1)
}
