//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// offerCheckedLoad is offerLoad with ten reads per write. As in the client library, a write follows its key check.
func offerCheckedLoad(t *testing.T, s *Simulation, ratePerSecond int, duration, maxLatency time.Duration,
) *loadPhase {
	phase, interval := &loadPhase{}, time.Second/time.Duration(ratePerSecond)
	for ; time.Duration(phase.offeredCount)*interval < duration; phase.offeredCount++ {
		sender, startTime, query := drawElement(s.random, s.clients...), s.now, buildGet(0)
		isWrite := phase.offeredCount%11 == 0
		if isWrite {
			query.Kind = &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Key: query.GetGet().Key}}
		}
		countIfOnTime := func(count *int) {
			if s.now-startTime <= maxLatency {
				*count++
			}
		}
		read := s.newRead(sender, query)
		read.isUnmodeled = isWrite
		s.submitRead(read, false)
		read.core.CallerDeadline = s.GetTime().Add(10 * time.Second)
		read.onDone = func() {
			if !isWrite {
				countIfOnTime(&phase.onTimeReadCount)
				return
			}
			write := s.queueWrite(sender, s.buildTransaction(s.buildPut(1, nil)), nil, longDeadline)
			write.onDone = func() { countIfOnTime(&phase.onTimeWriteCount) }
			s.scheduleAfter(0, func() { s.flushClient(sender) })
		}
		s.flushClient(sender)
		require.NoError(t, s.RunFor(interval))
	}
	return phase
}

// startScaledFleet models 1,000 hosts and one core per replica, with a 20th of the hosts and 20 times the CPU costs.
// saturation is the measured rate of those, divided by 20.
func startScaledFleet(t *testing.T) (s *Simulation, saturation int) {
	const hostCount = 50
	options := DefaultOptions(7)
	options.ClientCount, options.SessionCount, options.CheckpointIntervalBlocks = hostCount, 1, 1024
	options.NetworkLatency = 250 * time.Microsecond
	options.CPUCosts = CPUCosts{
		Message: 1200 * time.Microsecond, Read: 200 * time.Microsecond, Write: 3 * time.Millisecond,
	}
	return startClusterWithOptions(t, options), 800
}

func TestSurgeOfManyHostsKeepsGoodputFromItsStart(t *testing.T) {
	t.Parallel()
	s, saturation := startScaledFleet(t)
	offerCheckedLoad(t, s, saturation/2, time.Second, onTimeLatency)
	start := offerCheckedLoad(t, s, 3*saturation, time.Second/2, onTimeLatency)
	onset := offerCheckedLoad(t, s, 3*saturation, time.Second, onTimeLatency)
	offerCheckedLoad(t, s, 3*saturation, onTimeLatency, onTimeLatency)
	// No read of onset is on time, so start bounds the bug's beginning, and TestSurgeOfManyHostsKeepsGoodput its end.
	require.Greater(t, start.onTimeReadCount, 150)
	knownbugtest.ExpectFailure(t, `is not greater than "654"`, func(t require.TestingT) {
		require.Greater(t, onset.onTimeReadCount, saturation*10/11*9/10)
	})
}

func TestSurgeOfManyHostsKeepsGoodput(t *testing.T) {
	t.Parallel()
	s, saturation := startScaledFleet(t)
	const normalLatency, surgeSeconds = 100 * time.Millisecond, 2
	offerCheckedLoad(t, s, saturation/2, time.Second, normalLatency)
	offerCheckedLoad(t, s, 3*saturation, 3*time.Second, onTimeLatency)
	surge := offerCheckedLoad(t, s, 3*saturation, surgeSeconds*time.Second, onTimeLatency)
	offerCheckedLoad(t, s, saturation/2, 2*time.Second, normalLatency)
	after := offerCheckedLoad(t, s, saturation/2, 2*time.Second, normalLatency)
	require.NoError(t, s.RunFor(onTimeLatency))
	t.Logf("surge=%+v after=%+v", surge, after)
	require.Greater(t, surge.onTimeReadCount, surgeSeconds*saturation*10/11*9/10)
	require.Greater(t, surge.onTimeWriteCount, surgeSeconds*saturation/11*9/10)
	require.GreaterOrEqual(t, after.getOnTimeCount(), after.offeredCount*99/100, "the overload outlived the surge")
}
