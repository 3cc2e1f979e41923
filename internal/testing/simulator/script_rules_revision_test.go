package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	options.Liars, options.HasBaseRules = []int{primary}, hasBaseRules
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
