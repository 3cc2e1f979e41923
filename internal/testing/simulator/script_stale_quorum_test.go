package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// f Byzantine members answer as the correct ones that have missed a write. Together they are q-1. Every gateway is
// Byzantine too: it asks only those members, and assembles a decision from their statements, whose tags are valid.
func TestQ2OneStatementFewerThanQuorumDecidesNothing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		memberCount           int
		laggingMembers, liars []int
	}{{4, []int{2}, []int{3}}, {7, []int{3, 4}, []int{5, 6}}} {
		s := startClusterWithOptions(t, buildLocalExchangeOptions(test.memberCount, test.liars...))
		reader, staleCount := s.clients[1], s.genesis.Epoch.GetQuorumSize()-1
		s.startRead(reader, buildGet(0))
		require.NoError(t, s.RunFor(50*time.Millisecond))
		dropMessages(s, func(packet Packet) bool { return slices.Contains(test.laggingMembers, packet.To) })
		requireSavedPut(t, s, 0)

		s.adversary.lies.LiesToClients = true
		s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = copyLaggingReplica })
		require.NoError(t, s.RunFor(2*time.Millisecond))
		reader.blockedMembers = 1<<test.laggingMembers[0] - 1
		decisionCount := lowerQuorumSizeAtGateways(t, s, staleCount)
		read := s.startRead(reader, buildGet(0))
		require.NoError(t, s.RunFor(2*time.Second), "P2 violated: q-1 stale statements decided a read")
		require.Nil(t, read.Result)
		statistics := reader.exchange.GetStatistics()
		require.Positive(t, *decisionCount)
		require.EqualValues(t, *decisionCount, statistics.UnconfirmedReadCount)
		require.Zero(t, statistics.ForgedRecordCount+statistics.InactiveKeyReplyCount+statistics.WrongEpochReplyCount+
			statistics.MalformedReplyCount, "only the number of statements must fail")

		for _, target := range s.listGateways() {
			target.tamperItem = nil
		}
		s.Heal()
		waitUntil(t, s, func() bool { return read.Result != nil })
		require.EqualValues(t, 2, read.Result.GetValue().GetCurrentVersion())
	}
}

// lowerQuorumSizeAtGateways has every gateway decide on quorumSize statements. decisionCount counts its decisions, each
// of which must have version 1 of its key.
func lowerQuorumSizeAtGateways(t *testing.T, s *Simulation, quorumSize int) (decisionCount *int) {
	decisionCount = new(0)
	for _, target := range s.listGateways() {
		target.tamperItem = func(c *exchangeConnection, original item, to direction) bool {
			if decision := decodeItem[wire.Decision](original, exchange.KindDecision); decision != nil {
				result := &wire.QueryResult{}
				require.NoError(t, result.UnmarshalVT(decision.Result))
				require.EqualValues(t, 1, result.GetValue().GetCurrentVersion())
				require.Equal(t, quorumSize, quorum.MemberSet(decision.Members).GetCount())
				*decisionCount++
			}
			request := decodeItem[wire.HostRequest](original, exchange.KindRequest)
			if request != nil {
				request.QuorumSize = uint32(quorumSize)
				c.injectItem(0, buildItem(exchange.KindRequest, request), to)
			}
			return request == nil
		}
	}
	return decisionCount
}
