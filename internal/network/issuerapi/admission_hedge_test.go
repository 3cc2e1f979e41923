package issuerapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR10WaitForTheClusterDoesNotCountAsSilenceOfTheIssuer(t *testing.T) {
	var delay, delayDuringCheck time.Duration
	checkAdmission := func(context.Context, *wire.CertificateChain) error {
		delayDuringCheck = delay
		return nil
	}
	caller := NewCaller(Config{Address: "issuer.invalid:1", CheckAdmission: checkAdmission})
	call := &pendingCall{admissionTime: time.Now(), resetHedge: func(next time.Duration) { delay = next }}
	require.NoError(t, caller.endpoints[0].checkAdmission(t.Context(), nil, call))
	require.Equal(t, stallTimeout, delayDuringCheck)
	require.Equal(t, hedgeDelay, delay)
}
