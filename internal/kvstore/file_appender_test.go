package kvstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerSpreadsCommitsAndYieldsToBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer writebackPacer
		measureCommit := func(byteCount int) time.Duration {
			start := time.Now()
			pacer.startCommit(byteCount)
			defer pacer.finishCommit()
			for range byteCount / writebackBytes {
				pacer.waitForTurn()
			}
			return time.Since(start)
		}
		require.InEpsilon(t, time.Second/2, measureCommit(minPacedBytesPerSecond/2), 0.05)
		require.InEpsilon(t, time.Second/8, measureCommit(minPacedBytesPerSecond/2), 0.05)
		require.InEpsilon(t, time.Second/32, measureCommit(minPacedBytesPerSecond/2), 0.05)
		time.Sleep(time.Minute)
		require.InEpsilon(t, maxPacedDuration, measureCommit(10*minPacedBytesPerSecond), 0.05)
		require.Zero(t, measureCommit(writebackBytes))
	})
}
