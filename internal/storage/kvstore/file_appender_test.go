package kvstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

func TestPacerDelaysOnlyCommitsThatAreNotBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer writebackPacer
		measureWrites := func() time.Duration {
			start := time.Now()
			for range pacedBytesPerSecond / diskfile.WritebackBytes {
				pacer.waitForTurn()
			}
			return time.Since(start)
		}
		isBehind := false
		pacer.startCommit(func() bool { return isBehind })
		require.InEpsilon(t, time.Second, measureWrites(), 0.05)
		isBehind = true
		require.Zero(t, measureWrites())
		isBehind = false
		pacer.finishCommit()
		require.Zero(t, measureWrites())
	})
}
