package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startOverduePut returns once a put of key 0 has been proposed, and its deadline is a clock skew in the past.
// isDropped selects the votes that are lost meanwhile. No view change is possible.
func startOverduePut(t *testing.T, s *Simulation, isDropped func(packet Packet) bool) {
	t.Helper()
	const lifetime = time.Second
	isProposed := false
	dropMessages(s, func(packet Packet) bool {
		isProposed = isProposed || len(packet.Message.GetProposal().GetBlock()) > 200
		return isProposed && (isDropped(packet) || isMessageKind(packet, "status"))
	})
	s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, lifetime)
	require.NoError(t, s.RunFor(lifetime+s.options.MaxClockSkew+time.Second))
	require.True(t, isProposed)
}

func TestW7ReadWaitsForOverdueWriteThatCanStillCommit(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		s := startClusterWithOptions(t, buildLocalExchangeOptions(4))
		startOverduePut(t, s, func(packet Packet) bool { return isMessageKind(packet, "prepare") && packet.To != 0 })
		for member := 1; member < 4 && isRestarted; member++ {
			s.Kill(member)
			s.Start(member)
		}
		if isRestarted {
			s.Heal()
			dropMessages(s, func(packet Packet) bool { return !isMessageKind(packet, "status") })
		}
		requireVersion(t, s, 1, 0)
		read := s.Get(0)
		require.NoError(t, s.RunFor(time.Second))
		require.Nil(t, read.Result, "is_restarted=%t", isRestarted)
		s.Heal()
		waitUntil(t, s, func() bool { return read.Result != nil })
		requireSavedPut(t, s, 1)
		requireVersion(t, s, 0, read.Result.Value.GetCurrentVersion())
	}
}

// Only two correct members and a liar hold the block, so a quorum answers. Their PREPAREs later vouch for its time (O8).
func TestW7OverdueWriteThatQuorumHasNotSeenNeverCommits(t *testing.T) {
	t.Parallel()
	const liar = 2
	s := startClusterWithOptions(t, buildLocalExchangeOptions(7, liar))
	var heldPackets []Packet
	startOverduePut(t, s, func(packet Packet) bool {
		if packet.To > liar && isMessageKind(packet, "proposal", "prepare") {
			heldPackets = append(heldPackets, packet)
		}
		return packet.To > liar
	})
	// The liar answers as if it had not prepared the block.
	s.companies[liar].machine.process.node.GetServingState().PreparedWrites = nil
	requireVersion(t, s, 0, 1)
	s.Heal()
	for _, packet := range heldPackets {
		s.Inject(packet)
	}
	requireSavedPut(t, s, 1)
	requireVersion(t, s, 0, 1)
}

func TestW7AbandonedBranchHoldsNoReadAfterRepair(t *testing.T) {
	t.Parallel()
	options := buildLocalExchangeOptions(7)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	s.Partition(4, 5, 6)
	for range 20 {
		s.addClient()
		s.startWrite(s.clients[len(s.clients)-1], s.buildTransaction(s.buildPut(0, nil)), nil, time.Second)
		require.NoError(t, s.RunFor(10*time.Millisecond))
	}
	require.NoError(t, s.RunFor(35*time.Second))
	s.Heal()
	requireSavedPut(t, s, 1)
	read := s.Get(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }))
}
