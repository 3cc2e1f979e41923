package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newAgentWithoutReplicas() *Agent {
	return &Agent{config: Config{Timeout: DefaultTimeout}, tokens: newTokenStore(), backgroundChecks: newFairQueue(maxBackgroundCheckCount)}
}

func TestMassRenewalBoundsLineageChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, roots := newAgentWithoutReplicas(), buildIdleTokens(maxWorkloadCount)
		for _, root := range roots { // A check that has started blocks on this lock.
			require.NoError(t, root.lineage.Load().scan.lock.acquire(t.Context(), 1, DefaultTimeout))
		}
		a.startLineageChecks(roots)
		defer time.Sleep(time.Hour) // After a failed assertion, the remaining checks time out.
		// The rounds together exceed DefaultTimeout, which must not drop a queued check.
		for range len(roots) / maxBackgroundCheckCount {
			time.Sleep(DefaultTimeout / 3)
			var started []*lineage
			for _, root := range roots {
				if earlier := root.lineage.Load(); earlier.scan.lock.waitingCount.Load() > 0 {
					started = append(started, earlier)
				}
			}
			require.Equal(t, maxBackgroundCheckCount, len(started))
			for _, earlier := range started {
				earlier.verdictTime.Store(new(time.Now()))
				earlier.scan.lock.release(1, true)
			}
		}
	})
}

// Neither the token nor the workload has a session, so a background check that bypasses the queue panics.
func TestQueuedBackgroundChecksBlockNoRequestAndGiveNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, roots, w := newAgentWithoutReplicas(), buildIdleTokens(1), &workload{adoption: &adoption{}}
		require.NoError(t, a.backgroundChecks.acquire(t.Context(), maxBackgroundCheckCount, DefaultTimeout))
		a.startLineageChecks(roots)
		(&workloadSet{agent: a}).startRevocationCheck(w)
		synctest.Wait()
		require.EqualValues(t, 2, a.backgroundChecks.waitingCount.Load())

		startTime := time.Now()
		hasEnded, err := roots[0].lineage.Load().hasEnded(
			t.Context(), &fakeRevocations{revoked: [][]byte{buildFingerprint(0)}}, DefaultTimeout, lineageCheckInterval)
		require.NoError(t, err)
		require.True(t, hasEnded)
		require.Zero(t, time.Since(startTime))

		time.Sleep(2 * DefaultTimeout)
		require.Zero(t, a.backgroundChecks.waitingCount.Load())
		require.False(t, w.adoption.hasVerdict.Load())
		require.False(t, w.adoption.isChecking.Load(), "expected the next reload to be able to repeat the dropped check")
	})
}
