package connpool

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
)

// Each of four replicas admits a read if its bucket is not in debt, and their debts end at different times.
func TestRetriesFindAQuorumOfBuckets(t *testing.T) {
	const quorumSize, readerCount, readCount, timeout = 3, 8, 4, 10 * time.Second
	for _, debtDuration := range []time.Duration{256 * time.Millisecond, 1500 * time.Millisecond} {
		racetest.RunInBubble(t, func(t *testing.T) {
			var mutex sync.Mutex
			var debtEndTimes [4]time.Time
			for member := range debtEndTimes {
				debtEndTimes[member] = time.Now().Add(debtDuration * time.Duration(member) / 4)
			}
			read := func() error {
				mutex.Lock()
				defer mutex.Unlock()
				admittedCount := 0
				for member, endTime := range debtEndTimes {
					if !time.Now().Before(endTime) {
						admittedCount, debtEndTimes[member] = admittedCount+1, time.Now().Add(debtDuration)
					}
				}
				if admittedCount < quorumSize {
					return hostapi.ErrRateLimited
				}
				return nil
			}
			gate := NewRetryGate()
			var readers sync.WaitGroup
			for range readerCount {
				readers.Go(func() {
					for range readCount {
						assert.NoError(t, gate.RunRequest(t.Context(), timeout, hostapi.ErrRateLimited, read))
					}
				})
			}
			readers.Wait()
			refuse := func() error { return hostapi.ErrRateLimited }
			require.ErrorIs(t, gate.RunRequest(t.Context(), timeout, hostapi.ErrRateLimited, refuse), hostapi.ErrRateLimited)
		})
	}
}
