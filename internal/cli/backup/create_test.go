package backup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedPartsDoNotTimeOutWhileOthersArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, partCount = 10 * time.Second, 8
		var hasFired atomic.Bool
		timer := &partTimer{timeout: timeout, timer: time.AfterFunc(timeout, func() { hasFired.Store(true) })}
		timer.addPending(partCount)
		for range partCount {
			time.Sleep(timeout - time.Second)
			timer.addPending(-1)
		}
		time.Sleep(2 * timeout) // The local disk is slow.
		require.False(t, hasFired.Load())
		timer.addPending(1)
		time.Sleep(timeout + time.Second)
		require.True(t, hasFired.Load())
	})
}
