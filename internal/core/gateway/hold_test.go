package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

func TestHintsWaitUntilTheHostCanActOnThem(t *testing.T) {
	f := newFixture(t)
	for change := range 2 {
		for member, expectedCount := range []int{0, 0, 3, 3, 3, 3, 3} {
			f.sendReply(member, channel.HintGroup, 0)
			if expectedCount > 0 || change == 0 {
				require.Len(t, f.hostSink.flushed, 7*change+expectedCount)
			}
		}
	}
	f.effects.Now = f.effects.Now.Add(maxHoldTime)
	f.HandleTick(&f.effects)
	f.effects.Flush()
	require.Len(t, f.hostSink.flushed, 14)
}

func TestUpdatesWaitForTheQuorumAndThenForOneTick(t *testing.T) {
	f := newFixture(t)
	runTick := func() {
		f.HandleTick(&f.effects)
		f.effects.Flush()
	}
	for member := range 5 {
		require.Empty(t, f.hostSink.flushed)
		f.sendReply(member, 0x81, 0)
		f.sendReply(member, channel.UpdateGroup, 0)
		if member < 4 {
			runTick()
		}
	}
	require.Len(t, f.hostSink.flushed, 9)
	runTick()
	require.Len(t, f.hostSink.flushed, 10)
}

func TestQuorumWaitIsCountedOncePerRequest(t *testing.T) {
	f := newFixture(t)
	f.effects.Now = time.UnixMicro(1<<32 - 1500) // The stored time wraps around during the request.
	for member := range 7 {
		f.sendReply(member, 0x81, 0)
		f.effects.Now = f.effects.Now.Add(750 * time.Microsecond)
	}
	require.Equal(t, WaitHistogram{Counts: [16]uint64{4: 1}, SumUs: 3000}, f.GetStatistics().QuorumWaits)
}

func TestRepliesShareOnePacketWhileLinksAreDown(t *testing.T) {
	for lostCount := 1; lostCount <= 2; lostCount++ {
		f := newFixture(t)
		for member := 7 - lostCount; member < 7; member++ {
			f.SetLink(member, nil, &f.effects)
		}
		f.effects.Flush()
		f.hostSink.flushed = nil
		for member := range 5 {
			require.Empty(t, f.hostSink.flushed)
			f.sendReply(member, 0x81, 0)
		}
		require.Len(t, f.hostSink.flushed, 5)
	}
}

func TestBusyGatewaySendsWhatFollowsTheQuorumInOnePacket(t *testing.T) {
	f := newFixture(t)
	for range minBusyHostCount {
		f.holdPackets(f.AddHost(&testSink{}, func() {}, &f.effects), f.effects.Now.Add(maxHoldTime))
	}
	runTick := func() {
		f.effects.Now = f.effects.Now.Add(TickInterval)
		f.HandleTick(&f.effects)
		f.effects.Flush()
	}
	runTick()
	for member := range 7 {
		f.sendReply(member, 0x81, 0)
	}
	f.sendReply(0, channel.UpdateGroup, 0)
	f.sendReply(0, 0, 0)
	runTick()
	require.Len(t, f.hostSink.flushed, 5)
	runTick()
	require.Len(t, f.hostSink.flushed, 9)
}

func TestShortRepliesAfterQuorumShareOnePacketAmongManyHosts(t *testing.T) {
	f := newFixture(t)
	for range minBusyHostCount {
		f.AddHost(&testSink{}, func() {}, &f.effects)
	}
	for member := range f.links {
		f.sendReply(member, 0x81, 0)
	}
	require.Len(t, f.hostSink.flushed, 5)
	f.HandleTick(&f.effects)
	f.effects.Flush()
	require.Len(t, f.hostSink.flushed, 7)
}
