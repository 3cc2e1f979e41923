package watcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func failRead(read *Read) { read.Outcome = Outcome{Err: hostapi.ErrNoQuorum} }

// expireRequests lets the held requests time out, and acts as owners that wait again after an error. It returns the
// number of those errors.
func (f *fixture) expireRequests(watches []*Watch) (errorCount int) {
	f.runFor(ReadTimeout)
	expired := f.held
	f.held, f.editRead = nil, failRead
	for _, request := range expired {
		f.answerRequest(request)
	}
	f.editRead = nil
	f.runFor(0)
	for _, watch := range watches {
		if value, err := f.set.TakeValue(watch); err != nil || value != nil {
			if err == nil {
				err = value.Err
			}
			require.ErrorIs(f.t, err, hostapi.ErrNoQuorum)
			errorCount++
			f.set.CancelValue(watch)
			f.set.RequestValue(watch, false)
		}
	}
	f.runFor(0)
	return errorCount
}

func (f *fixture) changeKeys(watches ...*Watch) {
	var keys []string
	for _, watch := range watches {
		keys = append(keys, watch.KeyOrPrefix)
	}
	f.executeBlock(keys...)
	f.sendHints(threeMembers, f.sequence, watches...)
}

func TestH4FailedValuesCostOneReadPerTimeoutAndRecoverInFiveRequests(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	f.holdsRequests = true
	f.changeKeys(watches...)
	require.Equal(t, 100, f.expireRequests(watches))
	f.counts = messageCounts{}
	for range 12 {
		require.Equal(t, 99, f.expireRequests(watches), "only the owner whose read starts next gets no error")
	}
	require.Equal(t, 12, f.counts.gets)
	f.counts = messageCounts{}
	f.releaseRequests()
	require.Len(t, f.takeValues(watches), 100)
	require.Equal(t, messageCounts{requests: 4, gets: 100}, f.counts, "the first request was open already")
}

func TestH4OpenRepetitionDelaysNoOtherChange(t *testing.T) {
	f, watches := startIdleHost(t, 3)
	f.holdsRequests = true
	f.changeKeys(watches[:2]...)
	require.Equal(t, 2, f.expireRequests(watches))
	f.holdsRequests = false
	f.changeKeys(watches[2])
	require.Equal(t, []string{buildKey(2)}, f.takeValues(watches))
}

func TestH4ValueThatKeepsFailingDelaysAnotherByOneTimeout(t *testing.T) {
	f, watches := startIdleHost(t, 2)
	f.holdsRequests = true
	f.changeKeys(watches...)
	f.expireRequests(watches)
	require.Equal(t, watches[:1], f.held[0].Reads[0].Watches)
	f.expireRequests(watches)
	require.Equal(t, watches[1:], f.held[0].Reads[0].Watches)
}

func TestH4FailedReadOfChangesIsReportedOnlyToWatchesThatAreBehind(t *testing.T) {
	f, watches := startIdleHost(t, 100)
	reading, queued := f.addChangeWatch(buildKey(100)), f.addChangeWatch(buildKey(101))
	f.runFor(controlDelay)
	f.holdsRequests = true
	f.changeKeys(reading)
	f.changeKeys(queued)
	require.Zero(t, f.expireRequests(watches))
	require.ErrorIs(t, f.set.TakeError(reading), hostapi.ErrNoQuorum)
	require.ErrorIs(t, f.set.TakeError(queued), hostapi.ErrNoQuorum)
	require.NoError(t, f.set.TakeError(reading))
}

func TestH2AnsweredReadReplacesTheProbeOfAFailedCheck(t *testing.T) {
	f, watches := startIdleHost(t, 2)
	f.editStatus = func(member int, _ *wire.WatchStatus) error {
		if member == 0 {
			f.now = f.now.Add(controlDelay)
			f.set.BeginEvent(f.now, f.epoch.MemberList)
			f.changeKeys(watches[0])
			require.Len(t, f.takeValues(watches[:1]), 1)
		}
		return hostapi.ErrNoQuorum
	}
	f.runFor(2 * CheckInterval)
	require.Equal(t, messageCounts{requests: 2, gets: 2, checks: 2}, f.counts)
	require.NoError(t, f.set.TakeError(watches[1]))
	f.runFor(2 * CheckInterval)
	require.ErrorIs(t, f.set.TakeError(watches[1]), errUnchecked)
}
