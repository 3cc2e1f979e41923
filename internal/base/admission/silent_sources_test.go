package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

var silentWindowConfig = WindowConfig{
	MinSize: 4, InitialSize: 4, MaxSize: 64, TargetDuration: time.Second, MaxDuration: 2 * time.Second,
}

// Until their first slots end, silent sources resemble correct hosts of a saturated cluster.
func TestManySilentSourcesDelayNoOther(t *testing.T) {
	const silentCount = 16
	config := silentWindowConfig
	var waitDuration time.Duration
	synctest.Test(t, func(t *testing.T) {
		window, startTime := NewWindow[int](config), time.Now()
		for source := range silentCount + 1 {
			_, err := window.Acquire(t.Context(), source)
			require.NoError(t, err)
		}
		waitDuration = time.Since(startTime)
		time.Sleep(config.MaxDuration)
	})
	require.LessOrEqual(t, waitDuration, config.MaxDuration)
	knownbugtest.ExpectFailure(t, `^"2s" is not less than "1s"`, func(t require.TestingT) {
		require.Less(t, waitDuration, config.TargetDuration)
	})
}

// runBesideSilentSources returns the longest wait of the calls of acquire, which start after each of silentCount
// sources has begun to take slots and never release them. With queuedCount, each also keeps that many calls waiting.
func runBesideSilentSources(
	t *testing.T, silentCount, queuedCount int, acquire func(window *Window[int], index int),
) (longestWait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow[int](silentWindowConfig)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		for source := range silentCount {
			for range 1 + queuedCount {
				go func() {
					for ctx.Err() == nil {
						_, _ = window.Acquire(ctx, source)
						time.Sleep(silentWindowConfig.MaxDuration + time.Millisecond)
					}
				}()
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		for index := range 20 {
			startTime := time.Now()
			acquire(window, index)
			longestWait = max(longestWait, time.Since(startTime))
			time.Sleep(130 * time.Millisecond)
		}
		cancel()
		time.Sleep(time.Minute)
	})
	return longestWait
}

func TestSourcesThatStaySilentDelayNoOther(t *testing.T) {
	for _, queuedCount := range []int{0, 3} {
		require.Zero(t, runBesideSilentSources(t, 64, queuedCount, func(window *Window[int], index int) {
			release, _ := window.Acquire(context.Background(), -1-index%2)
			release(true)
		}), "queuedCount=%d", queuedCount)
	}
}

func TestExtraSlotsOfSilentSourcesStarveNoWaiter(t *testing.T) {
	longestWait := runBesideSilentSources(t, 12, 0, func(window *Window[int], _ int) {
		for range 2 { // The second call waits in the queue.
			release, _ := window.Acquire(context.Background(), -1)
			defer release(true)
		}
	})
	require.LessOrEqual(t, longestWait, silentWindowConfig.MaxDuration)
}
