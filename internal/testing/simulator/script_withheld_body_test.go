package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The liars send no COMMIT, so each block needs every correct member. The primary withholds the body from one of
// them in turn. That fetch counts toward the others' commit latency, and must not lengthen their own fetches.
func TestPrimaryThatWithholdsBodiesCannotLengthenFetches(t *testing.T) {
	t.Parallel()
	liars, correctMembers := []int{0, 6}, []int{1, 2, 3, 4, 5}
	s := startClusterWithOptions(t, buildLocalOptions(liars...))
	dropMessages(s, func(packet Packet) bool {
		return slices.Contains(liars, packet.From) && !isMessageKind(packet, "status")
	})
	rewriteStatuses(s, liars, func(_ int, status *wire.Status) { status.RequestedView = 0 })
	require.NoError(t, s.RunFor(20*time.Millisecond))
	block := s.GetCommittedBlock(s.GetCommittedSequence())
	for index := range 30 {
		block = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: block.Sequence + 1, Parent: block.Digest, Time: s.GetTime().UnixNano()}, nil)
		vote := s.SignBallot(0, buildBallot(wire.Phase_PHASE_PREPARE, 0, block))
		for _, backup := range correctMembers {
			message := wrapProposal(vote, block)
			if backup == correctMembers[index%len(correctMembers)] {
				message = &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote}}}
			}
			s.Inject(Packet{From: 0, To: backup, Message: message})
		}
		startTime := s.now
		waitUntil(t, s, func() bool {
			return !slices.ContainsFunc(correctMembers, func(member int) bool { return s.GetStatus(member).CommittedSequence < block.Sequence })
		})
		require.Less(t, s.now-startTime, 100*time.Millisecond, "V4 violated: index=%d view=%d", index, s.GetStatus(1).View)
	}
}
