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
