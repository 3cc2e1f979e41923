package agent

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestLoginBacklogDelaysNoOtherWorkload(t *testing.T) {
	for name, buildBacklogJWT := range map[string]func(index int) string{
		"one JWT with the same subject": func(int) string { return buildJWT("healthy", "billing", 1) },
		"a fresh JWT for each login":    func(index int) string { return buildJWT("healthy", "batch", index) },
		"two failing providers":         func(index int) string { return buildJWT(fmt.Sprint("failing", index%2), fmt.Sprint(index), 0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newLoginAgent(maxConnectionCount)
			var backlog sync.WaitGroup
			defer backlog.Wait()
			for index := range maxWaitingCount + 2*maxConcurrentLoginCount {
				backlog.Go(func() { _ = a.runLogin(t, buildBacklogJWT(index), time.Second, nil) }) // The excess of one JWT is refused.
			}
			synctest.Wait()
			startTime := time.Now()
			require.NoError(t, a.runLogin(t, buildJWT("healthy", "billing", 0), 0, nil), name)
			require.Zero(t, time.Since(startTime), name)
		})
	}
}

func TestForgedClaimsCannotMakeLoginFail(t *testing.T) {
	for name, buildForgedJWT := range map[string]func(index int) string{
		"the same subject":  func(index int) string { return buildJWT("healthy", "billing", 1+index) },
		"the same provider": func(index int) string { return buildJWT("healthy", fmt.Sprint(index), 0) },
		"many providers":    func(index int) string { return buildJWT(fmt.Sprint(index), "", 0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newLoginAgent(maxConnectionCount)
			var backlog sync.WaitGroup
			defer backlog.Wait()
			for index := range 2 * maxWaitingCount {
				backlog.Go(func() { _ = a.runLogin(t, buildForgedJWT(index), time.Millisecond, client.ErrDenied) })
			}
			synctest.Wait()
			require.NoError(t, a.runLogin(t, buildJWT("healthy", "billing", 0), 0, nil), name)
		})
	}
}

// Known issue: only refusing a burst of correct logins would keep connections free for other callers.
func TestWaitingLoginsLeaveConnectionsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 512
		a := newLoginAgent(connectionLimit)
		var logins sync.WaitGroup
		defer logins.Wait()
		var endedCount atomic.Int64 // A login protects its connection until it ends.
		for index := range connectionLimit {
			logins.Go(func() {
				defer endedCount.Add(1)
				_ = a.runLogin(t, buildJWT("healthy", fmt.Sprint(index), 0), 100*time.Millisecond, nil)
			})
		}
		synctest.Wait()
		knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, endedCount.Load()) })
	})
}

func buildJWT(issuer, subject string, number int) string {
	return "header." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"iss":%q,"sub":%q,"jti":"%d"}`, issuer, subject, number)) + ".signature"
}

func newLoginAgent(connectionLimit int) *Agent {
	return &Agent{config: Config{Timeout: time.Minute}, logins: newLoginSet(nil, maxLoginWorkloadCount), connections: &connectionLimiter{limit: connectionLimit}}
}

// runLogin holds the login queues for duration, and then returns result.
func (a *Agent) runLogin(t *testing.T, jwt string, duration time.Duration, result error) error {
	c := &call{agent: a, request: httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)}
	return c.runInLoginQueues(jwt, func() error {
		time.Sleep(duration)
		return result
	})
}
