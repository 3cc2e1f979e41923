package host_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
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

func TestNewStandbyCarriesARequestForItsAccount(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.startGets(time.Second, 3*time.Second)
	require.Equal(t, 1, f.countRequests(func(sent sentRequest) bool { return sent.gateway == 1 }))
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
	f := newFixture(t, [memberCount]time.Duration{
		roundTrip, roundTrip, roundTrip, roundTrip, roundTrip, roundTrip, roundTrip,
	})
	require.Less(t, f.requireSuccess(f.startGets(getInterval, 10*time.Second)...), roundTrip+20*ms)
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

// refuseRequests has every gateway refuse a share of the requests, as late as a gateway may.
func (f *fixture) refuseRequests(share float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, g := range f.gateways {
		g.fromHost = func(kind exchange.Kind, payload []byte) bool {
			if kind != exchange.KindRequest || random.Float64() >= share {
				return true
			}
			end := &wire.RequestEnd{Number: decodeRequest(payload).content.Number, Reason: wire.EndReason_END_REASON_OVERLOADED}
			f.schedule(time.Duration(20+random.IntN(100))*ms, func() { g.sendItem(exchange.KindRequestEnd, end) })
			return false
		}
	}
}

func TestF2OverloadCausesFewMessagesAndEndsWithItsCause(t *testing.T) {
	for _, roundTrips := range [][memberCount]time.Duration{localRoundTrips, siteRoundTrips} {
		f := newFixture(t, roundTrips)
		f.reportDelay(10*ms, allMembers...)
		f.refuseRequests(2.0 / 3)
		gets := f.startGets(getInterval/3, 30*time.Second)
		require.Less(t, float64(len(f.requests)), 1.15*float64(len(gets)))
		require.Greater(t, len(gets)-countLate(gets, 150*ms), len(gets)/3)

		f.refuseRequests(0)
		f.requests = nil
		require.Less(t, f.requireSuccess(f.startGets(getInterval, 3*time.Second)...), 41*ms)
		for _, get := range gets {
			require.True(t, get.isDone)
		}
		require.Positive(t, f.countRequests(func(sent sentRequest) bool {
			return sent.content.Class == wire.RequestClass_REQUEST_CLASS_BULK
		}), "the backlog must not compete with new reads")
		f.requireSuccess(gets...)
		f.requireNoGatewayChange()
		require.EqualValues(t, 2, f.host.GetCounters().DialCount)
	}
}

func TestP4ServiceResumesSoonAfterAnyOutage(t *testing.T) {
	for name, setOutage := range map[string]func(f *fixture, isOut bool){
		"members restart": func(f *fixture, isOut bool) {
			if isOut {
				f.stopMembers(allMembers...)
			} else {
				f.startMembers(allMembers[:5]...)
			}
		},
		"members are silent": func(f *fixture, isOut bool) {
			if f.SetScript(nil, allMembers...); isOut {
				f.SetScript(replicatest.DropReplies, 0, 1, 2)
			}
		},
		"gateways are down, and one returns": func(f *fixture, isOut bool) {
			for _, g := range f.gateways {
				if g.isDown = isOut || g.index != 5; isOut && g.connection != nil {
					g.resetConnection()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const outage = 40 * time.Second
			f := newFixture(t, localRoundTrips)
			setOutage(f, true)
			operations := append(f.startGets(getInterval, outage), f.startPut(f.session, testKey, "value"))
			counters := f.host.GetCounters()
			require.Less(t, counters.RepetitionCount, uint64(12*outage/time.Second))
			require.Less(t, counters.RequestCount, uint64(2*len(operations)))
			setOutage(f, false)
			endTime := f.now
			f.requireSuccess(operations...)
			require.Less(t, f.now.Sub(endTime), 4*time.Second)
		})
	}
}

func TestL2OnlyOpenLoopExcessIsRefused(t *testing.T) {
	const timeout = 3 * time.Second
	list := buildList()
	t.Run("open loop", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var reads []*operation
		for range 2000 { // The lane serves 1,600 per second.
			for range 8 {
				reads = append(reads, f.queueRead(f.session, list, timeout))
			}
			f.applyEffects()
			f.runFor(2 * ms)
		}
		f.waitForCompletion(reads...)
		promptCount := 0
		for _, read := range reads[len(reads)/2:] {
			if read.err != nil {
				require.ErrorIs(t, read.err, hostapi.ErrOverloaded)
			} else if read.latency < 200*ms {
				promptCount++
			}
		}
		require.Greater(t, promptCount, len(reads)/2/3)
	})
	t.Run("closed loop", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var start func()
		start = func() {
			read := f.queueRead(f.session, list, timeout)
			read.onCompletion = func() {
				require.NoError(t, read.err)
				start()
			}
			f.applyEffects()
		}
		for range 2000 {
			start()
		}
		f.runFor(5 * time.Second)
	})
}

func TestF4ReturningMemberIsRepairedAtAPace(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	for index := range 5 {
		f.requireSuccess(f.startGet(f.newSession(fmt.Sprint(index))))
	}
	f.subscribe(1)
	f.stopMembers(3)
	f.startGets(getInterval, time.Second)
	f.startMembers(3)
	f.requests = nil
	f.startGets(getInterval, time.Second)
	require.Equal(t, 1, f.members[3].handshakeCount)
	require.Less(t, f.requireSuccess(f.startGets(getInterval, 30*time.Second)...), 2*ms)
	require.Equal(t, 2, f.members[3].handshakeCount)
	require.Equal(t, 1, f.countRequests(hasProofs))
	require.Equal(t, 1, f.countRequests(func(sent sentRequest) bool {
		return sent.Members == 1<<3 && len(sent.control.Sessions) == 6 && len(sent.control.Subscriptions) == 1
	}))
	f.requireNoGatewayChange()
}

func TestF4MemberThatWasDownAtTheStartIsRepairedAtAPace(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.stopMembers(3)
	f.startGets(getInterval, 40*time.Second)
	f.startMembers(3)
	f.startGets(getInterval, time.Second)
	require.Zero(t, f.members[3].handshakeCount)
	f.startGets(getInterval, 30*time.Second)
	require.Equal(t, 1, f.members[3].handshakeCount)
}

func TestF1NewHostPassesGatewaysThatAnswerNoDial(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	for _, g := range f.gateways[:3] {
		g.ignoresDials = true
	}
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 2500*ms)
}

func TestF4MembersThatAQuorumNeedsAreRepairedAtOnce(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	f.stopMembers(0, 1, 2)
	f.startMembers(0, 1, 2)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 200*ms)
	f.runFor(time.Second)
	f.requireNoGatewayChange()
}

func TestF4FalseRejectionsLeaveChannelsInUseAndCauseFewHandshakes(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	g := f.gateways[0]
	g.fromHost = func(kind exchange.Kind, payload []byte) bool {
		for member := 0; member < memberCount && kind == exchange.KindRequest; member++ {
			g.sendItem(exchange.KindNotice, &wire.Notice{
				Member: uint32(member), Number: decodeRequest(payload).content.Number,
				Rejection: wire.Rejection_REJECTION_UNKNOWN_CHANNEL,
			})
		}
		return true
	}
	gets := f.startGets(20*ms, 10*time.Second)
	require.Less(t, f.requireSuccess(gets...), 10*ms)
	require.Less(t, f.members[0].handshakeCount, len(gets)/8)
}

func TestHostReplacesChannelsThatHaveExpired(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	f.runFor(11 * time.Minute)
	f.stopMembers(allMembers...)
	f.startMembers(allMembers...)
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 2*39*ms+2*ms)
}

// confirmWatches has the members state that they have the host's subscriptions.
func (f *fixture) confirmWatches(members ...int) {
	f.editNotices(func(message *wire.MemberMessage) {
		if message.WatchStatus != nil {
			message.WatchStatus.HasEqualSet = true
		}
	}, members...)
}

func TestSubscriptionsShareRequests(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	for id := range uint32(1000) {
		f.subscribe(id)
	}
	f.runFor(time.Second)
	subscriptionCount := 0
	for _, sent := range f.requests {
		subscriptionCount += len(sent.control.Subscriptions)
	}
	require.Equal(t, 1000, subscriptionCount)
	require.Less(t, len(f.requests), 10)
}

func TestH2WatchCheckTravelsWithAGetAndLeadsToRepairs(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.confirmWatches(allMembers[1:]...)
	f.subscribe(1)
	f.startGets(getInterval, time.Second)
	f.requests = nil
	checks := f.startWatchCheck()
	f.runFor(100 * ms)
	f.requireSuccess(append(checks, f.startGet(f.session))...)
	require.Len(t, f.requests, 1)
	f.runFor(31 * time.Second)
	require.Len(t, f.requests, 2)
	require.True(t, f.requests[1].Members == 1 && f.requests[1].control.ReplacesSubscriptions)
	require.Less(t, f.requireSuccess(f.startWatchCheck()...), 2*ms)
}

func TestIdleHostLeavesGatewayThatWithholdsHintsOrIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		withheld         []int
		isSilent, isLeft bool
	}{
		"hints of f members":   {withheld: []int{0, 1}},
		"hints of f+1 members": {withheld: []int{0, 1, 2}, isLeft: true},
		"silent":               {isSilent: true, isLeft: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrips)
			f.confirmWatches(allMembers...)
			f.subscribe(1)
			f.requireSuccess(f.startWatchCheck()...)
			f.gateways[0].toHost = dropAll
			if f.sendHints(test.withheld...); !test.isSilent {
				f.gateways[0].toHost = nil
			}
			f.requireSuccess(f.startWatchCheck()...)
			f.runFor(time.Second)
			require.Equal(t, test.isLeft, f.getCurrentGateway() == 1)
			f.sendHints(allMembers...)
			require.Len(t, f.hints, memberCount)
		})
	}
}
