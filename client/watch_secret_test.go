package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecretWatcherRepeatsOnlyTransientRefusals(t *testing.T) {
	for _, test := range []struct {
		refusal, expected error
		duration          time.Duration
	}{
		{ErrOverloaded, nil, time.Minute},
		{errValuePredatesGrant, nil, reencryptionTimeout / 2},
		{errValuePredatesGrant, errValuePredatesGrant, time.Minute},
		{ErrRateLimited, ErrRateLimited, time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			endTime := time.Now().Add(test.duration)
			require.Equal(t, test.expected, retryWatchedRead(t.Context(), func() error {
				if time.Now().Before(endTime) {
					return test.refusal
				}
				return nil
			}))
		})
	}
}
