package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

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

func TestR7HostWithoutQuorumOfChannelsProvesItsSessionOnce(t *testing.T) {
	f := newColdFixture(t, localRoundTrips)
	f.stopMembers(0, 1, 2)
	f.startGet(f.session)
	f.runFor(4 * time.Second)
	require.Equal(t, 1, f.countRequests(hasProofs), "the members can state no later list")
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

func TestF4MemberThatReportsALostSessionAfterTheDecisionGetsItsToken(t *testing.T) {
	f := newColdFixture(t, siteRoundTrips)
	f.editNotices(func(message *wire.MemberMessage) {
		for _, result := range message.Sessions {
			result.ResumptionToken = []byte("token")
		}
	}, 6)
	f.startGets(time.Second, 2*time.Second)
	f.requests = nil
	f.SetScript(refuseReads(wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED), 6)
	f.startGets(time.Second, time.Second)
	f.SetScript(nil, 6)
	f.startGets(time.Second, 31*time.Second)
	require.Equal(t, 1, f.countRequests(func(sent sentRequest) bool {
		return hasProofs(sent) && sent.Members == 1<<6 && string(sent.control.Sessions[0].ResumptionToken) == "token"
	}))
}

func TestOverdueRequestIsRepeatedOnNewChannels(t *testing.T) {
	f := newColdFixture(t, [memberCount]time.Duration{ms, ms, ms, ms, ms, 100 * ms, 100 * ms})
	f.SetScript(replicatest.DropReplies, 0, 1)
	for _, g := range f.gateways[1:] {
		g.isDown = true
	}
	require.Less(t, f.requireSuccess(f.startGet(f.session)), 700*ms)
}

func TestRefusedSubscriptionsAreSentAgain(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.refuseRequests(1)
	f.subscribe(1)
	f.runFor(ms)
	f.refuseRequests(0)
	f.requests = nil
	f.runFor(31 * time.Second)
	require.Equal(t, memberCount, f.countRequests(func(sent sentRequest) bool {
		return len(sent.control.Subscriptions) == 1
	}))
}

func TestHintsThatAreLostAtDifferentTimesDoNotAddUp(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.confirmWatches(allMembers...)
	f.subscribe(1)
	f.requireSuccess(f.startWatchCheck()...)
	for member := range memberCount {
		f.gateways[0].toHost = dropAll
		f.sendHints(member)
		f.gateways[0].toHost = nil
		f.requireSuccess(f.startWatchCheck()...)
	}
	f.requireNoGatewayChange()
}
