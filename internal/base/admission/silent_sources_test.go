package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestManySilentSourcesDelayNoOther(t *testing.T) {
	const silentCount = 16
	config := WindowConfig{
		MinSize: 4, InitialSize: 4, MaxSize: 64, TargetDuration: time.Second, MaxDuration: 2 * time.Second,
	}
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
