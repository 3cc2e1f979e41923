package clientcore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// reportQueueDelay returns a script that reports what getDelay returns for each request.
func reportQueueDelay(getDelay func(request *wire.ClientMessage) time.Duration) replicatest.Script {
	return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		reply.QueueDelayMs = uint32(getDelay(request).Milliseconds())
		return reply
	}
}

func TestL2OnlyQueueDelayOfCorrectMemberShortensFrames(t *testing.T) {
	for reportingCount, expectedLength := range map[int]int{2: wire.MaxFrameLength, 5: 3} {
		t.Run(fmt.Sprint("reporting_count=", reportingCount), func(t *testing.T) {
			runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
				f.SetScript(reportQueueDelay(func(*wire.ClientMessage) time.Duration { return time.Hour }), allMembers[:reportingCount]...)
				f.requireSuccess(f.startRepeatedly(300, 0, func() *request { return start(f.session) })...)
				require.Equal(t, expectedLength, slices.Max(append(f.listReadFrameLengths(), f.listWriteFrameLengths()...)))
			})
		})
	}
}

// Each delay is below the timeout of a bulk frame.
func TestL2SlowMembersCauseNoRefusalOfBulkReads(t *testing.T) {
	for _, delay := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			f.callerTimeout = callerTimeout
			faulty := []int{f.findSource(), 1}
			f.SetScript(reportQueueDelay(func(*wire.ClientMessage) time.Duration { return delay }), faulty...)
			f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration {
				if slices.Contains(faulty, member) {
					return delay
				}
				return 0
			}
			f.requireSuccess(f.startRepeatedly(1200, 10*time.Millisecond, func() *request { return f.startValueRead(testKey) })...)
		})
	}
}

// With many hosts no frame is full, and the replicas' queues grow with the length of everyone's frames.
func TestL2SurgeOfManyHostsWaitsInTheHosts(t *testing.T) {
	const delayPerRead, readsPerSecond = 25 * time.Millisecond, 120
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	getDelay := func(request *wire.ClientMessage) time.Duration {
		return time.Duration(len(replicatest.DecodeReads(request.GetRead()))) * delayPerRead
	}
	f.SetScript(reportQueueDelay(getDelay), allMembers...)
	f.getReplyDelay = func(_ int, request *wire.ClientMessage) time.Duration { return getDelay(request) }
	surge := f.startRepeatedly(30*readsPerSecond, time.Second/readsPerSecond, f.startDefaultGet)
	timely := slices.DeleteFunc(surge, func(read *request) bool {
		return !read.isDone || read.err != nil || read.latency > 500*time.Millisecond
	})
	require.Greater(t, len(timely), int(30*time.Second/delayPerRead)*9/10)

	later := f.startRepeatedly(140, 2*delayPerRead, f.startDefaultGet)[40:]
	f.requireSuccess(later...)
	require.Less(t, findMaxLatency(later), 100*time.Millisecond)
}
