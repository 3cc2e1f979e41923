package agent

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

func TestRepeatedLoginsDoNotStallQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit, loadDuration = 512, 4 * excessLoginTimeout
		a, startTime := newLoginAgent(connectionLimit), time.Now()
		runLogin := func(index int, availableTime time.Time) error {
			c := &call{agent: a, request: a.newLoginRequest(t)}
			defer func() { c.cancel() }()
			return c.runInLoginQueues(buildJWTSource(buildJWT("provider", fmt.Sprint(index), 0)), func() error {
				if time.Now().Before(availableTime) {
					return issuerapi.ErrUnavailable
				}
				return nil
			})
		}
		var logins sync.WaitGroup
		defer logins.Wait()
		errs, endTimes := make([]error, connectionLimit/2), make([]time.Time, connectionLimit/2)
		for index := range errs {
			logins.Go(func() { errs[index], endTimes[index] = runLogin(index, startTime.Add(loadDuration)), time.Now() })
			synctest.Wait()
		}
		require.NoError(t, runLogin(len(errs), startTime))
		require.Zero(t, time.Since(startTime), "expected no wait for a login that needs no load of keys")

		logins.Wait()
		for index, err := range errs {
			if index < connectionLimit/4 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, issuerapi.ErrUnavailable)
				require.LessOrEqual(t, endTimes[index].Sub(startTime), excessLoginTimeout)
			}
		}
		startTime = time.Now()
		require.ErrorIs(t, runLogin(0, startTime.Add(time.Hour)), issuerapi.ErrUnavailable)
		require.InDelta(t, a.config.Timeout, time.Since(startTime), float64(time.Second))
	})
}
