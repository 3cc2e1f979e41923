package clientcore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// chooseLiars returns f members, the host's relay among them.
func (f *fixture) chooseLiars() []int {
	f.requireSuccess(f.startDefaultGet())
	relay := f.findRelay()
	return []int{relay, (relay + 1) % len(allMembers)}
}

// setReadDelays also lets only the liars state that they are busy.
func (f *fixture) setReadDelays(liars []int, liarDelay, correctDelay time.Duration) {
	f.SetScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		reply.IsBusy = false
		return reply
	}, allMembers...)
	f.SetScript(nil, liars...)
	f.getReplyDelay = func(member int, request *wire.ClientMessage) time.Duration {
		switch {
		case request.GetRead() == nil:
			return 0
		case slices.Contains(liars, member):
			return liarDelay
		}
		return correctDelay
	}
}

// Each delay is below the timeout of a bulk frame.
func TestL2SlowRelayCausesNoRefusalOfBulkReads(t *testing.T) {
	for _, delay := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			f.setReadDelays(f.chooseLiars(), delay, 0)
			f.requireSuccess(f.startRepeatedly(1200, 10*time.Millisecond, func() *request { return f.startValueRead(testKey) })...)
		})
	}
}

func TestL2BusyRelayDoesNotTurnSlowNetworkIntoOverload(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.setReadDelays(f.chooseLiars(), 1010*time.Millisecond, 300*time.Millisecond)
	f.requireSuccess(f.startRepeatedly(600, 10*time.Millisecond, f.startDefaultGet)...)
}

func TestL2UnsolicitedBusyAnswersDoNotTurnStallIntoOverload(t *testing.T) {
	const unknownFrameID = 1 << 62
	f, liars := newFixture(t, 300*time.Millisecond), []int{0, 1}
	f.setReadDelays(liars, 3*time.Second, 3*time.Second)
	f.scheduleEvent(2*time.Second, func() { f.setReadDelays(liars, 0, 0) })
	f.requireSuccess(f.startRepeatedly(600, 10*time.Millisecond, func() *request {
		for _, liar := range liars {
			f.links[liar].deliverReply(&wire.ReplicaMessage{RequestId: unknownFrameID, IsBusy: true})
		}
		return f.startDefaultGet()
	})...)
}

func TestL2RelayCannotProlongOverload(t *testing.T) {
	const delay = 200 * time.Millisecond
	f := newFixture(t, localRoundTrip)
	f.startShortage(f.startDefaultGet)
	f.startShortage(f.startDefaultGet) // It must not end by itself before the last reads begin.
	f.delayReplies(delay)
	reads := f.startRepeatedly(1000, 10*time.Millisecond, f.startDefaultGet)
	require.Less(t, len(listAdmitted(t, reads[900:])), 100, "expected an overload")

	frames := f.listReadFrames()
	f.setReadDelays([]int{frames[len(frames)-1].member}, delay, 0)
	f.startRepeatedly(500, 10*time.Millisecond, f.startDefaultGet)
	f.requireSuccess(f.startRepeatedly(2000, 10*time.Millisecond, f.startDefaultGet)...)
}

// The revocation of a signing key and a suspension begin with this read.
func TestL2MembershipReadIsNeverRefused(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(400 * time.Millisecond)
	var floodReads, membershipReads []*request
	for range 20 {
		floodReads = append(floodReads, f.startRepeatedly(50, 10*time.Millisecond, func() *request { return f.startValueRead(testKey) })...)
		membershipReads = append(membershipReads, f.startRead(f.session, &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}))
	}
	require.Less(t, len(listAdmitted(t, floodReads)), len(floodReads), "expected an overload")
	f.requireSuccess(membershipReads...)
}
