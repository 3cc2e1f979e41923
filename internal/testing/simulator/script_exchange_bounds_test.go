package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// A firewall forgets the connections twice, the second time just as the host has a new one.
func TestP4HostReplacesSilentConnectionsToItsOnlyGateways(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int{1, 2} {
		options := buildGatewayOptions()
		options.Gateways.SeparateCount = gatewayCount
		s := startLinkedCluster(t, options)
		sender := s.clients[0]
		sender.hasOnlySeparateGateways = true
		measureRequests(t, s, 6*time.Second)
		require.Len(t, sender.gatewaySockets, gatewayCount, "working connections stay open")
		dropConnectionState(sender)
		read := s.Get(0)
		hasNewConnection := func() bool { return len(sender.gatewaySockets) > gatewayCount }
		require.NoError(t, s.RunUntil(7*time.Second, hasNewConnection), "P4 violated")
		dropConnectionState(sender)
		require.NoError(t, s.RunUntil(7*time.Second, func() bool { return read.Result != nil }), "P4 violated")
	}
}

func TestF1SlowMembersCloseNoCurrentConnection(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	for member := range 7 {
		s.machines[member].process.alterItem = func(*exchangeLink, item) []item { return nil }
	}
	s.Get(0)
	require.NoError(t, s.RunFor(20*time.Second))
	require.False(t, s.clients[0].gatewaySockets[0].isClosed)
}

// The gateway refuses what its window cannot take, so a host may upload a write again.
func TestF3BacklogOfLargeWritesReachesTheMembersOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 28
	options := buildLocalExchangeOptions(4)
	options.LaneLatencies[node.ExecutionLane] = 200 * time.Millisecond
	s := startClusterWithOptions(t, options)
	s.options.ValuePaddingBytes = 1000 << 10
	firstSequence := s.GetCommittedSequence() + 1
	doneCount := keepWritesActive(s, writeCount, writeCount)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return *doneCount == writeCount }))
	orderedCount := 0
	for sequence := firstSequence; sequence <= s.GetCommittedSequence(); sequence++ {
		orderedCount += len(s.GetCommittedBlock(sequence).Requests)
	}
	require.Equal(t, writeCount, orderedCount)
}

// The timeout of a write includes its bytes at the minimum rate, which is 7.8 s here.
func TestF1GatewayDelaysLargePutByOneTimeoutAtMost(t *testing.T) {
	t.Parallel()
	limitsByDelay := map[time.Duration]time.Duration{150 * time.Millisecond: time.Second, time.Hour: 9 * time.Second}
	for delay, limit := range limitsByDelay {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			s := startExchangeCluster(t)
			s.gateways[0].tamperItem, s.options.ValuePaddingBytes = buildItemDelay(delay, delay), 1000<<10
			write, startTime := s.Put(0), s.now
			require.NoError(t, s.RunUntil(limit, func() bool { return write.IsDone }))
			if delay == time.Hour {
				knownbugtest.ExpectFailure(t, `is not less than "3s"`, func(t require.TestingT) {
					require.Less(t, s.now-startTime, 3*time.Second)
				})
			}
		})
	}
}

// Seven copies of the writes take 17 s on the link, which all gateways share.
func TestWritesFinishBehindSaturatedLinksOfAllGateways(t *testing.T) {
	t.Parallel()
	const hostCount, writesPerHost = 20, 4
	s, uplink := startHostsBehindSlowSiteLink(t, buildGatewayOptions(), hostCount)
	s.options.ValuePaddingBytes = 15_000
	var writes []*Write
	for index := range hostCount * writesPerHost {
		sender := s.clients[index%hostCount]
		writes = append(writes, s.startWrite(sender, s.buildTransaction(s.buildPut(1, nil)), nil, longDeadline))
	}
	countOpen := func() int {
		return len(slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool { return write.IsDone }))
	}
	require.NoError(t, s.RunFor(25*time.Second))
	openCount := countOpen()
	require.NoError(t, s.RunUntil(25*time.Second, func() bool { return countOpen() == 0 }), "F3 violated")
	require.Less(t, uplink.sentBytes, 2*len(writes)*7*s.options.ValuePaddingBytes, "F2 violated")
	knownbugtest.ExpectFailure(t, `^Should be zero`, func(t require.TestingT) { require.Zero(t, openCount) })
}
