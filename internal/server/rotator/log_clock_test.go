package rotator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

func TestFastClockDoesNotShortenPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, skew = time.Hour, 10 * time.Minute
		status := client.ClusterStatus{HasQuorum: true, LogTimeOffset: -skew}
		r := &Rotator{}
		r.logClock.getStatus = func(context.Context) (client.ClusterStatus, error) { return status, nil }
		c := &Credential{rotator: r, policy: credrotation.Policy{Period: period}}
		publicationTime := time.Now().Add(-skew)
		observation := credrotation.Observation{
			Record: credrotation.Record{PublishedUsername: "a", PublishedPassword: "p"}, RecordTime: publicationTime,
			PublishedUsername: "a", PublishedPassword: "p", PublishedTime: publicationTime,
		}
		for _, expectedDelay := range []time.Duration{skew, time.Second, 0} {
			time.Sleep(time.Until(publicationTime.Add(skew + period - expectedDelay)))
			delay, err := c.computeStartDelay(t.Context(), observation)
			require.NoError(t, err)
			require.Equal(t, expectedDelay, delay)
		}
		time.Sleep(maxLogTimeAge)
		status.HasQuorum = false
		_, err := c.computeStartDelay(t.Context(), observation)
		require.ErrorIs(t, err, client.ErrNoQuorum)
	})
}
