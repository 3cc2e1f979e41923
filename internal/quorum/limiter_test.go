package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/quorum"
)

// queueModel is a cluster that serves the reads of several hosts in the order of their arrival.
type queueModel struct {
	now          time.Time
	limiters     [2]quorum.Limiter
	activeCounts [2]int
	queue        []queuedRead
}

type queuedRead struct {
	host      int
	startTime time.Time
}

type loadResult struct {
	servedCounts [2]int
	refusedCount int
	maxLatency   time.Duration
}

// runLoad takes the capacity and the offered loads in reads per millisecond.
func (m *queueModel) runLoad(duration time.Duration, capacity int, loads [2]int) (result loadResult) {
	for range duration.Milliseconds() {
		for host, load := range loads {
			for range load {
				if m.limiters[host].AdmitOperation(m.activeCounts[host]) {
					m.activeCounts[host]++
					m.queue = append(m.queue, queuedRead{host, m.now})
				} else {
					result.refusedCount++
				}
			}
		}
		m.now = m.now.Add(time.Millisecond)
		servedCount := min(capacity, len(m.queue))
		for _, read := range m.queue[:servedCount] {
			latency := m.now.Sub(read.startTime)
			m.limiters[read.host].RecordOperation(m.now, latency, 0, m.activeCounts[read.host])
			m.activeCounts[read.host]--
			result.servedCounts[read.host]++
			result.maxLatency = max(result.maxLatency, latency)
		}
		m.queue = m.queue[servedCount:]
	}
	return result
}

func TestLimiterShedsOverloadFairlyAndRecovers(t *testing.T) {
	model := &queueModel{now: pkitest.DefaultTime}
	model.runLoad(3*time.Second, 40, [2]int{90, 30})
	overload := model.runLoad(time.Second, 40, [2]int{90, 30})
	require.Equal(t, 40_000, overload.servedCounts[0]+overload.servedCounts[1])
	require.InEpsilon(t, overload.servedCounts[0], overload.servedCounts[1], 0.1)
	require.Less(t, overload.maxLatency, 50*time.Millisecond)

	model.runLoad(100*time.Millisecond, 40, [2]int{10, 10})
	require.Equal(t, loadResult{servedCounts: [2]int{10_000, 10_000}, maxLatency: time.Millisecond}, model.runLoad(time.Second, 40, [2]int{10, 10}))
}

func TestLimiterRefusesNothingDuringOrAfterStall(t *testing.T) {
	model := &queueModel{now: pkitest.DefaultTime}
	for range 3 {
		require.Zero(t, model.runLoad(400*time.Millisecond, 0, [2]int{5, 5}).refusedCount)
		require.Zero(t, model.runLoad(time.Second, 40, [2]int{5, 5}).refusedCount)
	}
}
