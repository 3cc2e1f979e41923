package watcher

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

var threeMembers = []int{2, 3, 4}

func TestH3WaitingWatchesStartInOneRequestThatReturnsTheirValues(t *testing.T) {
	f := newFixture(t, 1)
	watches := f.addValueWatches(100)
	f.runFor(0)
	require.Len(t, f.takeValues(watches), 100)
	require.Len(t, f.subscriptions, 100)
	require.Equal(t, messageCounts{requests: 2, gets: 100}, f.counts, "the first one reads the head")

	watches = f.addValueWatches(100)
	f.runFor(0)
	require.Len(t, f.takeValues(watches), 100)
	require.Equal(t, messageCounts{requests: 3, gets: 200}, f.counts)
}

func TestH3WatchesOfChangesShareTheirSubscription(t *testing.T) {
	f := newFixture(t, 1)
	for index := range 100 {
		f.addChangeWatch(buildKey(index))
		f.runFor(controlDelay / 200)
	}
	f.runFor(controlDelay)
	require.Len(t, f.subscriptions, 100)
	require.Equal(t, messageCounts{requests: 1}, f.counts)
}

func TestH2CheckIsConclusiveBesideSubscriptionsInTransit(t *testing.T) {
	for _, hasArrived := range []bool{false, true} {
		f, watches := startIdleHost(t, 100)
		f.holdsRequests = true
		pending := f.addValueWatches(10)
		f.runFor(0)
		for _, watch := range pending {
			if hasArrived {
				f.subscriptions[watch.id] = watch.KeyOrPrefix
			}
		}
		f.executeBlock()
		f.runFor(4 * CheckInterval)
		require.Equal(t, messageCounts{requests: 1, checks: 4}, f.counts)
		require.Equal(t, Cursor{Sequence: f.sequence + 1}, f.set.GetCursor(watches[0]))
		require.Zero(t, f.set.GetCursor(pending[0]))
		f.releaseRequests()
		require.Len(t, f.takeValues(pending), 10)
		f.runFor(CheckInterval)
		require.Equal(t, messageCounts{requests: 1, gets: 10, checks: 5}, f.counts)
	}
}

func TestH1AllThatIsHintedIsReadInOneRequest(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	changeWatch := f.addChangeWatch(buildKey(0))
	f.runFor(controlDelay)
	f.counts = messageCounts{}
	f.executeBlock(buildKey(0), buildKey(1))
	f.sendHints([]int{0, 1, 2, 3, 4, 5, 6}, f.sequence, watches[0], watches[1], changeWatch)
	require.Equal(t, []string{buildKey(0), buildKey(1)}, f.takeValues(watches))
	require.Equal(t, 1, changeWatch.changeCount)
	f.runFor(2 * CheckInterval)
	require.Equal(t, messageCounts{requests: 1, gets: 2, watchReads: 1, checks: 2}, f.counts)
}

func TestH1BusyKeyIsPacedAndDelaysNoRareChange(t *testing.T) {
	f, watches := startIdleHost(t, 2)
	for range 1000 {
		f.executeBlock(buildKey(0))
		f.sendHints(threeMembers, f.sequence, watches[0])
		f.takeValues(watches)
		f.runFor(time.Millisecond)
	}
	require.InDelta(t, 16, f.counts.gets, 4)
	f.executeBlock(buildKey(1))
	f.sendHints(threeMembers, f.sequence, watches[1])
	require.Contains(t, f.takeValues(watches), buildKey(1))
}

func TestH1BusyKeyDelaysNoRareChangeOfAWatchOfChanges(t *testing.T) {
	f := newFixture(t, 1)
	busy, rare := f.addChangeWatch(buildKey(0)), f.addChangeWatch(buildKey(1))
	for range 1000 {
		f.executeBlock(buildKey(0))
		f.sendHints(threeMembers, f.sequence, busy)
		f.runFor(time.Millisecond)
	}
	require.InDelta(t, 16, f.counts.watchReads, 4)
	f.executeBlock(buildKey(1))
	f.sendHints(threeMembers, f.sequence, rare)
	require.Equal(t, 1, rare.changeCount)
}

func TestH2CheckOfIdleHostTouchesNoWatch(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	before := *watches[0]
	f.executeBlock()
	f.runFor(2 * CheckInterval)
	require.Equal(t, messageCounts{checks: 2}, f.counts)
	require.Equal(t, Cursor{Sequence: f.sequence + 1}, f.set.GetCursor(watches[0]))
	require.Equal(t, before, *watches[0])
}

func TestH2InconclusiveCheckIsRepeatedAndReadsNothing(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	f.executeBlock()
	f.editStatus = func(member int, status *wire.WatchStatus) error {
		status.HasEqualSet = member > 2 || f.counts.checks > 1
		return nil
	}
	f.runFor(CheckInterval + maxRepetitionDelay)
	require.Equal(t, 0, f.counts.requests)
	require.Equal(t, Cursor{Sequence: f.sequence + 1}, f.set.GetCursor(watches[0]))
}

func TestH2RefusedChecksCostOneReadEachAndEndInAnError(t *testing.T) {
	for _, err := range []error{
		hostapi.RefusalError{Refusal: &wire.Refusal{Reason: wire.RefusalReason_REFUSAL_REASON_OVERLOADED}},
		context.DeadlineExceeded,
	} {
		f, watches := startIdleHost(t, 100)
		f.executeBlock()
		f.editStatus = func(int, *wire.WatchStatus) error { return err }
		f.runFor(2 * CheckInterval)
		require.Equal(t, messageCounts{requests: 2, checks: 2}, f.counts)
		require.NoError(t, f.set.TakeError(watches[0]))
		f.runFor(2 * CheckInterval)
		require.ErrorIs(t, f.set.TakeError(watches[0]), hostapi.ErrNoQuorum)
		require.NoError(t, f.set.TakeError(watches[0]))
	}
}

// BenchmarkCheck is one check of an idle host.
func BenchmarkCheck(b *testing.B) {
	for _, watchCount := range []int{100, 10000} {
		b.Run(fmt.Sprint("watch_count=", watchCount), func(b *testing.B) {
			f, _ := startIdleHost(b, watchCount)
			status := &wire.WatchStatus{EpochDigest: f.epoch.Digest[:], HasEqualSet: true, Sequence: f.sequence}
			for b.Loop() {
				f.now = f.now.Add(CheckInterval)
				f.set.BeginEvent(f.now, f.epoch.MemberList)
				check := f.set.TakeEffects().Check
				for member := 0; !f.set.AddStatus(check, member, status, f.epoch, nil); member++ {
				}
				f.set.EndCheck(check)
			}
		})
	}
}
