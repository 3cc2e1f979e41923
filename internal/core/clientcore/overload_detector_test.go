package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySlowFrameCountsAsSlowNetwork(t *testing.T) {
	for frameDelay, expectedCount := range map[time.Duration]int{time.Millisecond: 0, 2 * targetFrameDelay: 1} {
		detector := overloadDetector{slowFrameCount: minSlowFrameCount}
		detector.countNetworkFrame(frameDelay)
		require.Equal(t, expectedCount, detector.networkFrameCount, "frame_delay=%s", frameDelay)
	}
}
