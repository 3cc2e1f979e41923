package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A new host sends its first request once it has q channels. The hosts differ in whether the silent member is among
// them.
func TestF1SilentMemberAmongTheFirstChannelsDelaysANewHostBriefly(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, byzantineMember)
	s.machines[byzantineMember].process.alterItem = func(_ *exchangeLink, original item) []item {
		if original.kind == exchange.KindHandshake {
			return []item{original}
		}
		return nil
	}
	var longest time.Duration
	for range 10 {
		startTime, read := s.now, s.startRead(s.newClient("host", s.clients[0].keys...), buildGet(0))
		require.NoError(t, s.RunUntil(200*time.Millisecond, func() bool { return read.Result != nil }), "F1 violated")
		longest = max(longest, s.now-startTime)
	}
	require.Greater(t, longest, 100*time.Millisecond, "no host has needed the silent member")
}

func TestF1EquallySlowGatewaysCauseFewFailovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		options := buildGatewayOptions()
		options.Seed = seed
		s := startGatewayCluster(t, options)
		delayAtGateways(50*time.Millisecond, 400*time.Millisecond, s.listGateways()...)
		measureRequests(t, s, 30*time.Second)
		t.Logf("%+v", s.clients[0].exchange.GetCounters())
		require.LessOrEqual(t, getMoveCount(s), uint64(30/5), "one per 5 s")
		require.EqualValues(t, 7, getHandshakeCount(s.clients[0]))
	}
}

func TestF2HostAddsLittleToAnOverloadOfAllGateways(t *testing.T) {
	t.Parallel()
	const readCount, readInterval = 6, 6 * time.Second
	s := startExchangeCluster(t)
	sender := s.clients[0]
	initialCount := sender.exchange.GetCounters().RequestCount
	delayAtGateways(3*time.Second, 3*time.Second, s.listGateways()...)
	for range readCount {
		s.Get(0)
		require.NoError(t, s.RunFor(readInterval))
	}
	t.Logf("%d %+v", initialCount, sender.exchange.GetCounters())
	require.EqualValues(t, 7, getHandshakeCount(sender))
	require.Less(t, sender.exchange.GetCounters().RequestCount-initialCount, uint64(4*readCount*readInterval/time.Second))

	repairGateways(s.listGateways()...)
	require.NoError(t, s.RunFor(6*time.Second))
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
}

func TestF1SlowMemberCausesNoDialOrCopy(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	dialCount := getDialCount(s.clients[0])
	delayRepliesOfMember(s, 3, 400*time.Millisecond)
	require.Zero(t, measureRequests(t, s, 15*time.Second).recoveryTime)
	require.Equal(t, dialCount, getDialCount(s.clients[0]))
	require.Zero(t, getMoveCount(s))
}

func TestP4HostSoonUsesARepairedStandby(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	s.clients[0].hasOnlySeparateGateways = true
	dropAtGateways(s.listGateways()...)
	read := s.Get(0)
	require.NoError(t, s.RunFor(5*time.Second))
	repairGateways(s.gateways[1])
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
}

func TestP4RefusedHandshakesDoNotDelayTheNextOne(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	for _, target := range s.listGateways() {
		target.tamperItem = func(c *exchangeConnection, original item, _ direction) bool {
			part := decodeItem[wire.HandshakePart](original, exchange.KindHandshake)
			if part != nil {
				part.Data = nil
				c.injectItem(0, buildItem(exchange.KindHandshake, part), toHost)
			}
			return part == nil
		}
	}
	write := s.Put(0)
	require.NoError(t, s.RunFor(5*time.Second))
	require.Nil(t, write.Request)
	repairGateways(s.listGateways()...)
	require.NoError(t, s.RunUntil(1500*time.Millisecond, func() bool { return write.IsDone }))
}

// A stall has raised the lifetime of a batch. The quorum then needs a member that has lost the host's channel.
func TestF4ReadThatAwaitsLiarRepairsRestartedMember(t *testing.T) {
	t.Parallel()
	const restartedMember = 2
	s := startCluster(t, 4, byzantineMember)
	host := connectNewClient(t, s)
	for member := range 4 {
		s.scheduleAfter(900*time.Millisecond, s.Pause(member))
	}
	s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(950*time.Millisecond))

	s.adversary.isSilent, s.adversary.replyStrategy = true, withholdReplies
	read := s.startRead(host, buildGet(0))
	s.Kill(restartedMember)
	s.Start(restartedMember)
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
}

func TestR6WatchFollowsItsKeyBesideByzantineGatewaysAndTwoByzantineMembers(t *testing.T) {
	t.Parallel()
	for index, lie := range itemLies {
		strategy := []replyStrategy{forgeReplies, varyReplies, withholdReplies}[index%3]
		t.Run(fmt.Sprintf("%s/reply_strategy=%d", lie.name, strategy), func(t *testing.T) {
			t.Parallel()
			options := buildGatewayOptions(0, 3)
			options.Seed = uint64(index)
			s := startGatewayCluster(t, options)
			var version uint64
			watches := newWatchDriver(&fleet{Simulation: s}, s.clients[0].exchange)
			watches.watchValue(keyNames[1], func(value *wire.KeyValue) {
				require.GreaterOrEqual(t, value.GetCurrentVersion(), version)
				require.LessOrEqual(t, value.GetCurrentVersion(), s.model.getLatestState().keys[1].version)
				version = value.GetCurrentVersion()
			})
			measureRequests(t, s, time.Second)
			require.Positive(t, version)

			s.adversary.lies.LiesToClients = true
			s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = strategy })
			for _, liar := range options.Liars {
				s.machines[liar].process.withholdsHints = true
			}
			corruptItemGateways(s, lie.build)
			measureRequests(t, s, 4*time.Second)
			timeout := 2 * time.Second
			if lie.name == "drop_notices" { // Only a check of the watches shows that (H2).
				timeout = 12 * time.Second
			}
			isCurrent := func() bool { return version == s.model.getLatestState().keys[1].version }
			startTime := s.now
			require.NoError(t, s.RunUntil(timeout, isCurrent), "R6 violated")
			require.Positive(t, s.statistics.LieCount)
			if lie.name == "drop_notices" {
				knownbugtest.ExpectFailure(t, `is not less than "2s"`, func(t require.TestingT) {
					require.Less(t, s.now-startTime, 2*time.Second)
				})
			}
		})
	}
}

// The newest batch gets the budget first, and that is always a probe.
func TestF1ProbesDoNotKeepAHostAtAGatewayThatEndsEveryRequest(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	sender := s.clients[0]
	endRequests := func(c *exchangeConnection, original item, _ direction) bool {
		content := decodeContent(original)
		if content != nil {
			end := &wire.RequestEnd{Number: content.Number, Reason: wire.EndReason_END_REASON_NO_QUORUM}
			c.injectItem(0, buildItem(exchange.KindRequestEnd, end), toHost)
		}
		return content == nil
	}
	for _, target := range s.listGateways() {
		target.tamperItem = endRequests
	}
	s.scheduleEvery(probeInterval, func() { s.startProbe(sender) })
	write := s.Put(0)
	require.NoError(t, s.RunFor(10*time.Second)) // This spends the budget.
	repairGateways(s.listGateways()...)
	for connection, target := range sender.exchange.gateways {
		if target.tamperItem = dropItems; connection == sender.exchange.GetCurrentGateway() {
			target.tamperItem = endRequests
		}
	}
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }), "F1 violated")
}
