package agent

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestStalledLoginsHoldAtMostQuarterOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit, loginCount = 512, 1000
		a := &Agent{config: Config{Timeout: 10 * time.Second}, logins: newLoginSet(nil, maxLoginWorkloadCount), connections: &connectionLimiter{limit: connectionLimit}}
		var logins sync.WaitGroup
		defer logins.Wait()
		var pendingCount, successCount atomic.Int64
		startLogins := func(issuer string, duration time.Duration, result error) {
			for index := range loginCount {
				jwt := "header." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"iss":%q,"sub":"%d"}`, issuer, index)) + ".signature"
				c := &call{agent: a, request: a.newLoginRequest(t)}
				pendingCount.Add(1)
				logins.Go(func() {
					defer pendingCount.Add(-1)
					if c.runInLoginQueues(buildJWTSource(jwt), func() error { time.Sleep(duration); return result }) == nil {
						successCount.Add(1)
					}
				})
				synctest.Wait()
			}
		}

		startLogins("failing", a.config.Timeout, newStatusError(http.StatusServiceUnavailable, "keys are unavailable"))
		time.Sleep(time.Second)
		require.EqualValues(t, connectionLimit/4, pendingCount.Load())

		startLogins("healthy", 100*time.Millisecond, nil)
		logins.Wait()
		require.EqualValues(t, loginCount, successCount.Load(), "expected no timeout in a queue that makes progress")
	})
}

func TestStalledProvidersDoNotShortenTimeoutOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 512
		a := newLoginAgent(connectionLimit)
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for index := range 2 * connectionLimit {
			jwt := buildJWT(fmt.Sprint("failing", index%2), fmt.Sprint(index), 0)
			stalled.Go(func() { _ = a.runLogin(t, jwt, a.config.Timeout, errShuttingDown) })
		}
		synctest.Wait()
		var healthy errgroup.Group
		for index := range 60 {
			healthy.Go(func() error {
				return a.runLogin(t, buildJWT("healthy", fmt.Sprint(index), 0), 2*excessLoginTimeout, nil)
			})
		}
		require.NoError(t, healthy.Wait())
	})
}
