package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// getInterval is that of a host of a large fleet.
const getInterval = time.Second / 7

func (f *fixture) requireNoGatewayChange() {
	f.t.Helper()
	require.Zero(f.t, f.host.GetCounters().GatewayChangeCount)
}

func TestF1ByzantineGatewayDelaysOnlyItsOpenRequests(t *testing.T) {
	for name, start := range map[string]func(*gateway){
		"silent":            func(g *gateway) { g.fromHost = dropAll },
		"slow":              func(g *gateway) { g.extraDelay = 400 * ms },
		"feigns overload":   func(g *gateway) { g.endDecidedRequests(wire.EndReason_END_REASON_OVERLOADED) },
		"feigns no quorum":  func(g *gateway) { g.endDecidedRequests(wire.EndReason_END_REASON_NO_QUORUM) },
		"feigns lost links": func(g *gateway) { g.endDecidedRequests(wire.EndReason_END_REASON_UNREACHABLE) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, siteRoundTrips)
			start(f.gateways[0])
			gets := f.startGets(20*ms, 5*time.Second)
			require.Less(t, f.requireSuccess(gets...), 180*ms)
			require.LessOrEqual(t, countLate(gets, 45*ms), 7)
			require.Equal(t, 1, f.getCurrentGateway())
			require.LessOrEqual(t, f.host.GetCounters().CopyCount, uint64(1+len(gets)/64))
		})
	}
}

func TestF1EndOfConnectionOrLinksNeedsNoTimeout(t *testing.T) {
	for name, fail := range map[string]func(*gateway){
		"connection": (*gateway).resetConnection,
		"links": func(g *gateway) {
			for member := range 3 {
				g.disconnectLink(member + 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, siteRoundTrips)
			get, write := f.startGet(f.session), f.startPut(f.session, testKey, "value")
			fail(f.gateways[0])
			require.Less(t, f.requireSuccess(get, write), 41*ms)
			require.Equal(t, 1, f.members[0].handshakeCount)
		})
	}
}

func TestF1HostPassesSeveralByzantineGateways(t *testing.T) {
	for name, isKept := range map[string]filter{
		"silent": dropAll,
		"drop only a revocation": func(kind exchange.Kind, payload []byte) bool {
			return kind != exchange.KindRequest ||
				decodeRequest(payload).content.Class != wire.RequestClass_REQUEST_CLASS_REVOCATION
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrips)
			for _, g := range f.gateways[:companyGatewayCount+1] {
				g.fromHost = isKept
			}
			revocation := f.startRevocation("other")
			f.requireSuccess(f.startGets(getInterval, 5*time.Second)...)
			require.Less(t, f.requireSuccess(revocation), 3*time.Second)
		})
	}
}

func TestF1NewHostPassesGatewaysThatDropHandshakes(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.gateways[0].fromHost, f.gateways[1].fromHost = dropAll, dropAll
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 2500*ms)
}

func TestF1HostBypassesGatewayThatBlocksCorrectMembersBesideByzantineOnes(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.SetScript(replicatest.ForgeReplies, 0, 1)
	f.gateways[0].disconnectLink(5)
	f.gateways[0].disconnectLink(6)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), time.Second)
	gets := f.startGets(getInterval, 5*time.Second)
	f.requireSuccess(gets...)
	require.LessOrEqual(t, countLate(gets, 5*ms), 2)
}

func TestF1SampleExposesGatewayThatAnswersJustInTime(t *testing.T) {
	for _, delay := range []time.Duration{100 * ms, 121 * ms} {
		f := newColdFixture(t, localRoundTrips)
		f.gateways[0].extraDelay = delay
		f.requireSuccess(f.startGets(getInterval, 15*time.Second)...)
		require.Equal(t, 1, f.getCurrentGateway(), "delay %s", delay)
	}
}

func TestF1TimeoutHasAnUpperBound(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.gateways[0].extraDelay = 300 * ms
	f.requireSuccess(f.startGets(getInterval, 2*time.Second)...)
	require.Equal(t, 1, f.getCurrentGateway())
}

func TestF1HostReturnsToItsGatewayAfterADoublingPeriod(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	for _, period := range []time.Duration{10 * time.Second, 20 * time.Second} {
		f.gateways[0].fromHost = dropAll
		f.startGets(getInterval, time.Second)
		f.gateways[0].fromHost = nil
		f.startGets(getInterval, period-2*time.Second)
		require.Equal(t, 1, f.getCurrentGateway())
		require.Less(t, f.requireSuccess(f.startGets(getInterval, 4*time.Second)...), 2*ms)
		require.Equal(t, 0, f.getCurrentGateway())
	}
}

func TestHostWithoutGatewaysUsesItsCompanysEmbeddedOne(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.replaceHost(0)
	f.requireSuccess(f.startGet(f.session))
	require.Equal(t, companyGatewayCount, f.getCurrentGateway())
}

func TestHostReadsWhileEachGatewayReachesOnlyItsOwnMember(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	for _, g := range f.gateways {
		for member := range memberCount {
			if g.index != companyGatewayCount+member {
				g.disconnectLink(member)
			}
		}
	}
	get := f.startGet(f.session)
	f.runFor(30 * time.Second)
	knownbugtest.ExpectFailure(t, `the get has no result`, func(t require.TestingT) {
		require.True(t, get.isDone && get.err == nil, "the get has no result: err=%v", get.err)
	})
}

func TestNewStandbyCarriesARequestForItsAccount(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.startGets(time.Second, 3*time.Second)
	require.Equal(t, 1, f.countRequests(func(sent sentRequest) bool { return sent.gateway == 1 }))
}

func TestHostThatOnlyAsksSingleMembersSendsOneRequestForItsAccount(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	for member := range memberCount {
		f.requireSuccess(f.startStatus(member))
	}
	require.Equal(t, 1, f.countRequests(func(sent sentRequest) bool { return sent.QuorumSize == 5 }))
}

func TestF1StallOfTheMembersMovesNoHost(t *testing.T) {
	for stall := 30 * ms; stall < 900*ms; stall += stall / 3 {
		f := newFixture(t, siteRoundTrips)
		for member := range f.members {
			f.members[member].pauseEndTime = f.now.Add(stall)
		}
		f.gateways[0].extraDelay = 5 * ms
		f.requireSuccess(f.startGet(f.session), f.startPut(f.session, testKey, "value"))
		f.runFor(time.Second)
		f.requireNoGatewayChange()
	}
}

func TestF1DistantHostKeepsItsGatewaysAndStillLeavesALostOne(t *testing.T) {
	const roundTrip = 250 * ms
	f := newFixture(t, repeatRoundTrip(roundTrip))
	f.gateways[0].extraDelay = 160 * ms
	require.Less(t, f.requireSuccess(f.startGets(getInterval, 10*time.Second)...), 2*roundTrip)
	require.EqualValues(t, 2, f.host.GetCounters().DialCount)
	f.gateways[0].fromHost = dropAll
	require.Less(t, f.requireSuccess(f.startGets(getInterval, 5*time.Second)...), 2*time.Second)
	require.Equal(t, 1, f.getCurrentGateway())
}

func TestF1LargeWriteGetsTimeForItsSize(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].extraDelay = 1500 * ms
	f.requireSuccess(f.startPut(f.session, testKey, string(make([]byte, 256<<10))))
	require.Len(t, f.requests, 1)
}

// reportDelay has the members state a delay of their own.
func (f *fixture) reportDelay(delay time.Duration, members ...int) {
	f.editNotices(func(message *wire.MemberMessage) {
		if message.Load != nil {
			message.Load.DelayMs = uint32(delay / ms)
		}
	}, members...)
}

func TestF1OnlyDelayOfCorrectMembersExcusesAGatewayAndNotForLong(t *testing.T) {
	for reportingCount, isExcused := range map[int]bool{2: false, 5: true} {
		f := newFixture(t, localRoundTrips)
		f.reportDelay(100*ms, allMembers[:reportingCount]...)
		f.gateways[0].fromHost = dropAll
		f.startGets(getInterval, time.Second)
		require.Equal(t, isExcused, f.getCurrentGateway() == 0)
		f.startGets(getInterval, 3*time.Second)
		require.Equal(t, 1, f.getCurrentGateway())
	}
}

func TestF1RequestOnTheFormerGatewayIsSentAgainAfterAReturn(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].resetConnection()
	f.runFor(2 * time.Second)
	f.requireSuccess(f.startGet(f.session))
	f.gateways[1].fromHost = dropAll
	write := f.startPut(f.session, testKey, "value")
	f.startGet(f.session)
	require.Less(t, f.requireSuccess(write), 350*ms)
	require.Equal(t, 0, f.getCurrentGateway())
}

func TestF1ArrivingBytesExtendTheDeadlinesOfABulkRead(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].extraDelay = 3 * time.Second
	read := f.queueRead(f.session, buildList(), 0)
	for f.applyEffects(); !read.isDone; f.runFor(100 * ms) {
		f.host.HandleProgress(f.now, f.gateways[0].connection, 16<<10)
		require.True(t, f.host.HasTransfer(f.now, read.startTime))
	}
	require.Len(t, f.requests, 1)
}
