//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	// onTimeLatency is the longest latency of an operation that counts as goodput.
	onTimeLatency = 500 * time.Millisecond
	callerTimeout = 2 * time.Second
	// One operation in operationsPerWrite is a write.
	operationsPerWrite = 20
	// framesPerHost covers the windows of reads and of writes. A frame has one message in flight per member.
	framesPerHost = 6
)

// loadPhase counts the operations that were offered during one phase, whenever they end.
type loadPhase struct {
	offeredCount                      int
	onTimeReadCount, onTimeWriteCount int
	maxInFlightMessageCount           int
}

func (p *loadPhase) getOnTimeCount() int { return p.onTimeReadCount + p.onTimeWriteCount }

// offerLoad starts operations on random hosts at ratePerSecond, whether or not earlier ones have ended.
func offerLoad(t *testing.T, s *Simulation, ratePerSecond int, duration time.Duration) *loadPhase {
	phase, interval := &loadPhase{}, time.Second/time.Duration(ratePerSecond)
	for ; time.Duration(phase.offeredCount)*interval < duration; phase.offeredCount++ {
		sender, startTime := drawElement(s.random, s.clients...), s.now
		countIfOnTime := func(count *int) func() {
			return func() {
				if s.now-startTime <= onTimeLatency {
					*count++
				}
			}
		}
		if phase.offeredCount%operationsPerWrite != 0 {
			read := s.newRead(sender, buildGet(0))
			s.submitRead(read, false)
			read.onDone, read.core.CallerDeadline = countIfOnTime(&phase.onTimeReadCount), s.GetTime().Add(callerTimeout)
			s.scheduleAfter(callerTimeout, func() { sender.host.CancelRead(read.core) })
		} else {
			s.queueWrite(sender, s.buildTransaction(s.buildPut(1, nil)), nil, longDeadline).onDone = countIfOnTime(&phase.onTimeWriteCount)
		}
		s.flushClient(sender)
		require.NoError(t, s.RunFor(interval))
		phase.maxInFlightMessageCount = max(phase.maxInFlightMessageCount, s.inFlightMessageCount)
		if limit := len(s.clients) * framesPerHost * len(s.machines); s.inFlightMessageCount > limit {
			require.FailNow(t, "the messages in flight grew with the load", "message_count=%d limit=%d", s.inFlightMessageCount, limit)
		}
	}
	return phase
}

func TestOverloadEndsWithSurge(t *testing.T) {
	t.Parallel()
	for gatewayCount := range 2 {
		t.Run(fmt.Sprint("gateway_count=", gatewayCount), func(t *testing.T) { requireOverloadEndsWithSurge(t, gatewayCount) })
	}
}

func requireOverloadEndsWithSurge(t *testing.T, gatewayCount int) {
	t.Parallel()
	const memberCount, quorumSize, hostCount = 4, 3, 16
	options := DefaultOptions(memberCount)
	options.ClientCount, options.SessionCount, options.CheckpointIntervalBlocks = hostCount, 1, 1024
	options.NetworkLatency, options.Gateways.SeparateCount = 250*time.Microsecond, gatewayCount
	options.CPUCosts = CPUCosts{Message: 50 * time.Microsecond, Read: 100 * time.Microsecond, Write: 100 * time.Microsecond}
	s := startClusterWithOptions(t, options)
	// Saturation is the rate at which the reads and writes alone take all of the front ends' time. Messages make it unreachable.
	groupCost := (operationsPerWrite-1)*quorumSize*options.CPUCosts.Read + memberCount*options.CPUCosts.Write
	saturation := int(operationsPerWrite * memberCount * time.Second / groupCost)

	before := offerLoad(t, s, saturation/2, 250*time.Millisecond)
	onset := offerLoad(t, s, 3*saturation, 3*time.Second)
	surge := offerLoad(t, s, 3*saturation, time.Second)
	recovery := offerLoad(t, s, saturation/2, time.Second)
	after := offerLoad(t, s, saturation/2, 250*time.Millisecond)
	require.NoError(t, s.RunFor(onTimeLatency))
	t.Logf("saturation=%d before=%+v onset=%+v surge=%+v recovery=%+v after=%+v", saturation, before, onset, surge, recovery, after)

	require.Equal(t, before.offeredCount, before.getOnTimeCount())
	require.Greater(t, surge.onTimeReadCount, saturation*2/5, "the goodput of reads collapsed in the surge")
	require.Greater(t, surge.onTimeWriteCount, saturation/operationsPerWrite, "the goodput of writes collapsed in the surge")
	require.GreaterOrEqual(t, after.getOnTimeCount(), after.offeredCount*99/100, "the overload outlived the surge")
	require.Empty(t, s.GetNotices(node.NoticeViewEntered))
}
