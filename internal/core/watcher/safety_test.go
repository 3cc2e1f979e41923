package watcher

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR6DroppedHintsCostOnlyTheReadsOfWhatChanged(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	f.executeBlock(buildKey(7))
	f.runFor(CheckInterval)
	require.Equal(t, []string{buildKey(7)}, f.takeValues(watches))
	require.Equal(t, messageCounts{requests: 3, gets: 1, watchReads: 1, checks: 1}, f.counts)
}

func TestR6DroppedSubscriptionHidesNoChange(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	delete(f.subscriptions, watches[7].id)
	f.executeBlock(buildKey(7))
	f.runFor(f.deadline.Sub(f.now) + maxRepetitionDelay)
	require.Equal(t, []string{buildKey(7)}, f.takeValues(watches))
	require.Equal(t, messageCounts{requests: 3, gets: 1, watchReads: 100, checks: 2}, f.counts)
	f.executeBlock(buildKey(7))
	f.runFor(f.deadline.Sub(f.now))
	require.Equal(t, []string{buildKey(7)}, f.takeValues(watches))
	require.Equal(t, 3, f.counts.checks, "the next period needs no repetition")
}

// Two Byzantine members and two that lag state no change, and one is down.
func TestR6FewerThanAQuorumMoveNoCursorPastAChange(t *testing.T) {
	f, watches := startIdleHost(t, 2)
	f.executeBlock(buildKey(0))
	f.editStatus = func(member int, status *wire.WatchStatus) error {
		if member < 4 {
			status.Subscriptions, status.LastChanges, status.Sequence = nil, nil, []uint64{1 << 60, 10}[member/2]
		} else if member == 6 {
			return context.DeadlineExceeded
		}
		return nil
	}
	f.runFor(CheckInterval + maxRepetitionDelay)
	require.Equal(t, []string{buildKey(0)}, f.takeValues(watches))
}

func TestR6StatusNeedsABindingUnderTheChecksMemberList(t *testing.T) {
	for _, epoch := range []*membership.Epoch{nil, {}} {
		f, watches := startIdleHost(t, 1)
		f.set.BeginEvent(f.now.Add(CheckInterval), f.epoch.MemberList)
		check := f.set.TakeEffects().Check
		for member := range 7 {
			status := &wire.WatchStatus{EpochDigest: f.epoch.Digest[:], HasEqualSet: true, Sequence: 99}
			f.set.AddStatus(check, member, status, epoch, nil)
		}
		f.set.EndCheck(check)
		require.Equal(t, Cursor{Sequence: 11}, f.set.GetCursor(watches[0]))
	}
}

func TestR6CheckMovesNoCursorOfAWatchThatItDidNotCover(t *testing.T) {
	for _, isInTransit := range []bool{true, false} {
		f, _ := startIdleHost(t, 1)
		f.now = f.now.Add(CheckInterval)
		f.set.BeginEvent(f.now, f.epoch.MemberList)
		check := f.set.TakeEffects().Check
		watch := f.addChangeWatch(buildKey(1))
		f.holdsRequests = isInTransit
		f.runFor(2 * controlDelay)
		f.executeBlock(buildKey(1))
		f.answerCheck(check)
		require.Equal(t, Cursor{Sequence: 11}, f.set.GetCursor(watch), "is_in_transit=%t", isInTransit)
	}
}

func TestR6ByzantineMembersOfDifferentTimesDoNotAddUp(t *testing.T) {
	for _, separate := range []func(*fixture){
		func(f *fixture) { f.set.ForgetMember(0) },
		func(f *fixture) { f.runFor(CheckInterval) },
	} {
		f, watches := startIdleHost(t, 1)
		f.sendHints([]int{0, 1}, 1<<60, watches[0])
		separate(f)
		f.sendHints([]int{2}, 1<<60, watches[0])
		require.Zero(t, f.counts.requests)
	}
}

func TestR6FalseHintsDoNotStopAValueForGood(t *testing.T) {
	f, watches := startIdleHost(t, 1)
	f.sendHints(threeMembers, 1<<60, watches[0])
	value, _ := f.set.TakeValue(watches[0])
	require.ErrorIs(t, value.Err, hostapi.ErrNoQuorum)
	f.set.CancelValue(watches[0])
	f.runFor(CheckInterval)
	f.set.RequestValue(watches[0], false)
	f.runFor(0)
	require.Len(t, f.takeValues(watches), 1)
	f.runFor(CheckInterval)
	require.Equal(t, 2, f.counts.gets)
}

func TestR6ReadOfAFalselyHintedBlockDelaysNoChangeBeyondTheNextCheck(t *testing.T) {
	f := newFixture(t, 1)
	watch := f.addChangeWatch(buildKey(0))
	f.runFor(controlDelay)
	f.holdsRequests = true
	f.sendHints(threeMembers, 1<<60, watch)
	f.holdsRequests = false
	f.executeBlock(buildKey(0))
	f.runFor(CheckInterval)
	require.Equal(t, 1, watch.changeCount)
	f.releaseRequests()
	require.Equal(t, 1, watch.changeCount)
	require.NoError(t, f.set.TakeError(watch))
}

func TestP2WaitGetsNoResultOfAnEarlierRead(t *testing.T) {
	f, watches := startIdleHost(t, 1)
	f.executeBlock(buildKey(0))
	f.holdsRequests = true
	f.sendHints(threeMembers, f.sequence, watches[0])
	f.set.CancelValue(watches[0])
	f.set.RequestValue(watches[0], false)
	f.answerRequest(f.held[0])
	require.Empty(t, f.takeValues(watches))
	f.held = f.held[1:]
	f.releaseRequests()
	require.Len(t, f.takeValues(watches), 1)
}

func TestValueIsReadOnlyWhileItsOwnerWaits(t *testing.T) {
	f, watches := startIdleHost(t, 1)
	f.set.CancelValue(watches[0])
	f.executeBlock(buildKey(0))
	f.sendHints(threeMembers, f.sequence, watches[0])
	f.runFor(3 * CheckInterval)
	require.Zero(t, f.counts.requests)
	f.set.RequestValue(watches[0], false)
	f.runFor(0)
	require.Len(t, f.takeValues(watches), 1)
}

func TestSubscriptionEndsOnlyAfterItsRequest(t *testing.T) {
	f := newFixture(t, 1)
	watch := f.addChangeWatch(buildKey(0))
	f.holdsRequests = true
	f.runFor(2 * controlDelay)
	f.set.End(watch, hostapi.ErrClosed)
	f.runFor(time.Second)
	f.releaseRequests()
	f.runFor(time.Second)
	require.Empty(t, f.subscriptions)
	require.Zero(t, f.deadline, "a Set without watches needs no timer")
}

func TestR6UnauthorizedWatchEndsInAnIdleCluster(t *testing.T) {
	f := newFixture(t, 1)
	watches := []*Watch{f.addChangeWatch(buildKey(0)), f.addChangeWatch(buildKey(1))}
	f.editStatus = func(_ int, status *wire.WatchStatus) error {
		status.Subscriptions, status.LastChanges = []uint32{1, 2}, []uint64{math.MaxUint64, math.MaxUint64}
		return nil
	}
	f.editRead = func(read *Read) {
		if index := slices.Index(read.Watches, watches[0]); index >= 0 && read.Query == nil {
			read.Result.WatchResults[index] = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_DENIED})
		}
	}
	f.runFor(CheckInterval + maxRepetitionDelay)
	require.Equal(t, CodeError{wire.Code_CODE_DENIED}, f.set.TakeError(watches[0]))
	require.NoError(t, f.set.TakeError(watches[1]))
}

// Members 0 and 1 are Byzantine. Hints are lost, members lack subscriptions, and requests are late or fail.
func TestR6RandomFaultsHideAndRepeatNoChange(t *testing.T) {
	for seed := range uint64(40) {
		runRandomFaults(t, newFixture(t, seed), rand.New(rand.NewPCG(seed, 1)))
	}
}

func injectFaults(f *fixture, random *rand.Rand) {
	f.editStatus = func(member int, status *wire.WatchStatus) error {
		if member < 2 {
			status.Sequence, status.Subscriptions = random.Uint64N(2*f.sequence), []uint32{random.Uint32N(9)}
			status.LastChanges = []uint64{random.Uint64N(2 * f.sequence)}
		}
		status.HasEqualSet = status.HasEqualSet && random.IntN(8) > 0
		return nil
	}
	f.editRead = func(read *Read) {
		if random.IntN(8) == 0 {
			read.Outcome = Outcome{Err: []error{hostapi.ErrNoQuorum, hostapi.ErrRateLimited}[random.IntN(2)]}
		}
	}
}

// runOwner appends the changes that the watch has delivered, or the last change of its value.
func runOwner(f *fixture, watch *Watch, delivered []uint64) []uint64 {
	if watch.value == nil {
		pages, _ := f.set.TakePages(watch)
		for _, page := range pages {
			for change := range page.IterateChanges() {
				delivered = append(delivered, change.Sequence)
			}
		}
	} else if value, _ := f.set.TakeValue(watch); value != nil {
		if f.set.CancelValue(watch); value.Err == nil {
			f.set.MarkRead(watch, max(value.Sequence, value.LastChange))
			delivered = append(delivered, value.LastChange)
		}
		f.set.RequestValue(watch, false)
	}
	return delivered
}

func runRandomFaults(t *testing.T, f *fixture, random *rand.Rand) {
	watches, delivered := f.addValueWatches(4), make([][]uint64, 8)
	for index := range 4 {
		watches = append(watches, f.addChangeWatch(buildKey(index)))
	}
	injectFaults(f, random)
	for range 500 {
		index := random.IntN(len(watches))
		switch watch := watches[index]; random.IntN(8) {
		case 0:
			f.executeBlock(watch.KeyOrPrefix)
			f.sendHints(random.Perm(7)[:random.IntN(7)], f.sequence, watch)
		case 1:
			f.sendHints([]int{0, 1}, random.Uint64N(2*f.sequence), watch)
		case 2:
			f.releaseRequests()
			f.holdsRequests = random.IntN(2) == 0
		case 3:
			f.executeBlock()
		case 4, 5:
			delivered[index] = runOwner(f, watch, delivered[index])
		default:
			f.runFor(time.Duration(random.Int64N(int64(2 * time.Second))))
		}
	}
	f.editRead = nil
	f.releaseRequests()
	for range 14 {
		f.runFor(CheckInterval / 10)
		for index, watch := range watches {
			delivered[index] = runOwner(f, watch, delivered[index])
		}
	}
	for index := range 4 {
		require.Equal(t, f.getLastChange(buildKey(index)), delivered[index][len(delivered[index])-1])
		require.Equal(t, f.changes[buildKey(index)], delivered[4+index])
	}
}
