package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestC8PacerKeepsGuaranteedShareAndRecovers(t *testing.T) {
	const responseBytes, interval = 100_000, 10 * time.Millisecond
	var pacer linkPacer
	now := time.Unix(1, 0)
	for range 100 {
		now = now.Add(interval)
		pacer.recordResponse(responseBytes, now.Add(-interval), now)
	}
	for range 50 {
		pacer.adjustRate(true)
	}
	pacer.chargeRequest(responseBytes, now)
	require.InEpsilon(t, 4*interval, pacer.nextSendTime.Sub(now), 0.01)
	for range 10 {
		pacer.adjustRate(false)
	}
	require.Zero(t, pacer.rateLimit)
}

func TestShortResponseIsPacedByItsOwnSize(t *testing.T) {
	sendTime := time.Unix(1000, 0)
	expectedDelays := map[int]time.Duration{1000: 100 * time.Millisecond, 9000: 500 * time.Millisecond}
	for byteCount, expectedDelay := range expectedDelays {
		pacer := linkPacer{rateLimit: 10_000}
		pacer.chargeRequest(5000, sendTime)
		pacer.recordResponse(1, sendTime.Add(-time.Second), sendTime) // That of an earlier request changes nothing.
		pacer.recordResponse(byteCount, sendTime, sendTime.Add(50*time.Millisecond))
		require.Equal(t, expectedDelay, pacer.nextSendTime.Sub(sendTime), "byte_count=%d", byteCount)
	}
}
