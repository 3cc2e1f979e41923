package responder

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// churnState is what a member holds for workloads.
type churnState struct{ accountCount, channelCount, sessionCount int }

func (f *fixture) getChurnState() (state churnState) {
	state.accountCount, state.channelCount = f.server.accounts.GetCounts()
	state.sessionCount = int(f.counters.SessionCount.Load())
	return state
}

// runChurn logs in three workloads per interval for an hour. None closes its session: two run on hosts that stay, and
// one on a new host that vanishes. It calls observe after each IdleTimeout.
func (f *fixture) runChurn(interval time.Duration, observe func(elapsed time.Duration)) {
	f.extendCertificates()
	hosts := []*testHost{f.connectOperator(), f.connectOperator()}
	for step := 1; time.Duration(step)*interval <= time.Hour; step++ {
		f.link.connectHost(f.IssueWorkload(0, fmt.Sprint("job", step)))
		for index, host := range hosts {
			key := f.IssueWorkload(0, fmt.Sprint("job", step, "-", index))
			require.Equal(f.t, reasonNone, host.openSession(uint32(1+step), key), "step=%d", step)
		}
		f.advanceTime(interval)
		f.handshakes, f.link.notices = nil, nil // The fixture would retain them.
		clear(f.link.answers)
		if elapsed := time.Duration(step) * interval; elapsed%IdleTimeout == 0 {
			observe(elapsed)
		}
	}
}

func TestF4VanishedWorkloadsDoNotAccumulate(t *testing.T) {
	const interval = 20 * time.Second
	const retainedCount = int(IdleTimeout/interval) - 1
	f := newFixture(t)
	f.runChurn(interval, func(elapsed time.Duration) {
		expected := churnState{retainedCount + 1, retainedCount + 2, 3 * retainedCount}
		require.Equal(t, expected, f.getChurnState(), "elapsed=%v", elapsed)
	})
	f.advanceTime(IdleTimeout)
	f.requireNoChannel()
}

// BenchmarkHourOfChurn logs the heap for the logins of the largest company in `consortium`, 120 per second.
func BenchmarkHourOfChurn(b *testing.B) {
	for b.Loop() {
		f := newFixture(b, func(config *Config) { config.ChannelLimit = 256 << 10 })
		f.runChurn(25*time.Millisecond, func(elapsed time.Duration) {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.Logf("elapsed=%v %+v heap_mib=%d", elapsed, f.getChurnState(), memory.HeapAlloc>>20)
		})
	}
}
