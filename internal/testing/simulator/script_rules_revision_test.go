package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestO3ProposalWithEarlierRulesIsNotCommitted(t *testing.T) {
	t.Parallel()
	requireOnlyRulesInForce(t, false)
	requireOnlyRulesInForce(t, true)
}

func requireOnlyRulesInForce(t *testing.T, hasBaseRules bool) {
	const primary, memberCount = 0, 4
	options := DefaultOptions(memberCount)
	options.Liars, options.HasBaseRules, options.AdmitsWritesBeforeSwitch = []int{primary}, hasBaseRules, true
	for revision := range rules.Current + 1 {
		s := startClusterWithOptions(t, options)
		requireSavedPut(t, s, 0)
		dropMessages(s, func(packet Packet) bool { return packet.From == primary && !isMessageKind(packet, "status") })
		require.NoError(t, s.RunFor(20*time.Millisecond))

		head := s.GetCommittedBlock(s.GetCommittedSequence())
		header := operation.BlockHeader{Epoch: head.Epoch, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time, Rules: revision}
		block := operation.NewBlock(header, nil)
		for backup := 1; backup < memberCount; backup++ {
			s.Inject(Packet{From: primary, To: backup, Message: wrapProposal(s.SignBallot(primary, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), block)})
		}
		requireSavedPut(t, s, 0)
		require.Equal(t, revision == options.getRules(), block.Digest == s.GetCommittedBlock(block.Sequence).Digest)
	}
}

func TestM9WriteIsRefusedUntilProtocolVersionIsSwitched(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.HasBaseRules = true
	s := New(options)
	outsider := s.newClient("host", s.clients[0].keys...) // An error of one of s.clients would fail the simulation.
	write := s.startWrite(outsider, s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	waitUntil(t, s, func() bool { return write.IsDone })
	require.ErrorIs(t, write.exchange.Err, hostapi.ErrRefused)
	require.Nil(t, write.recordedResult, "M9 violated")

	change := wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_ProtocolVersion{ProtocolVersion: 2}})
	members, counter := s.ledger.getLatestEpoch().MemberList, s.readMembership().GetDecisionCounter()
	for member := range members.GetQuorumSize() {
		approval := members.SignApproval(s.genesis.ClusterID, change, s.companies[member].Operator.Credential)
		approve := &wire.Approve{Change: change, DecisionCounter: counter, Approval: approval}
		command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: approve}}
		write = s.SendCommand(member, command)
		waitUntil(t, s, func() bool { return write.IsDone })
	}
	require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
	require.NoError(t, s.RunFor(time.Second))
	requireSavedPut(t, s, 0)
}
