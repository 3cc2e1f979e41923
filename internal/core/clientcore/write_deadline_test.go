package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
)

func TestW4LifetimeStartsAtFirstAttemptAndOutcomeIsFetchedAfterIt(t *testing.T) {
	const lifetime = 10 * time.Second
	f := newFixture(t, localRoundTrip)
	f.editFrameReplies(replicatest.DropReplies, allMembers...)
	f.stopMembers(0, 1, 2)
	write := f.startDefaultWrite()
	write.write.Deadline, write.write.Lifetime, write.write.OutcomeTimeout = time.Time{}, lifetime, 3*lifetime
	f.runFor(2 * lifetime)
	f.isDown = [7]bool{}
	repairTime := f.now
	f.runFor(2 * lifetime)
	require.WithinDuration(t, repairTime.Add(lifetime), write.write.Deadline, time.Second)
	f.SetScript(nil, allMembers...)
	f.requireSuccess(write)
}

func TestSentWriteEndsAtItsDeadline(t *testing.T) {
	const lifetime, outcomeTimeout = 10 * time.Second, 5 * time.Second
	for name, startWrite := range map[string]func(*fixture) *request{
		"large frame": func(f *fixture) *request {
			f.delayReplies(time.Hour)
			return f.startWrite(f.session, testKey, strings.Repeat("v", largeValueBytes))
		},
		"queued again without a quorum": func(f *fixture) *request {
			f.delayReplies(time.Hour)
			write := f.startDefaultWrite()
			f.scheduleEvent(time.Second, func() {
				f.host.CloseConnections(f.now, errConnectionClosed)
				f.isDown = [7]bool{true, true, true}
				f.host.DissolveWriteFrames()
			})
			return write
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			f.stopMembers(0, 1, 2)
			write := startWrite(f)
			write.write.Deadline, write.write.OutcomeTimeout = f.now.Add(lifetime), outcomeTimeout
			f.isDown = [7]bool{}
			f.waitForCompletion(write)
			require.True(t, write.write.WasSent())
			require.ErrorContains(t, write.err, "deadline has passed")
			require.Equal(t, lifetime+outcomeTimeout, write.latency)
		})
	}
}
