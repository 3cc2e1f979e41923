package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/service"
)

func TestCredentialsAreRenewedWhenOldOrNotYetValid(t *testing.T) {
	const rotationInterval, clockSkew = 15 * time.Minute, 30 * time.Second
	issueTime := time.Date(2030, time.January, 1, 12, 0, 0, 0, time.UTC)
	credentials := &channelCredentials{
		notBefore: issueTime.Add(-clockSkew), Credentials: service.Credentials{NotAfter: issueTime.Add(2 * rotationInterval)},
	}
	for clockOffset, expectedDelay := range map[time.Duration]time.Duration{
		0:                        rotationInterval,
		rotationInterval:         0,
		-clockSkew:               rotationInterval + clockSkew,
		-clockSkew - time.Second: 0,
	} {
		require.Equal(t, expectedDelay, credentials.computeRenewalDelay(issueTime.Add(clockOffset), rotationInterval), "clock_offset=%v", clockOffset)
	}
}

func TestCredentialsThatTheCAShortenedAreNotRenewedAtOnce(t *testing.T) {
	issueTime := time.Date(2030, time.January, 1, 12, 0, 0, 0, time.UTC)
	credentials := &channelCredentials{
		issueTime: issueTime, Credentials: service.Credentials{NotAfter: issueTime.Add(8 * time.Minute)},
	}
	require.Equal(t, 2*time.Minute, credentials.computeRenewalDelay(issueTime, 15*time.Minute))
}
