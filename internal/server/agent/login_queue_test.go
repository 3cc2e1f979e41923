package agent

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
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

func TestWaitingLoginsLeaveConnectionsFree(t *testing.T) {
	t.Parallel()
	const connectionLimit = 128
	a, hasEnded := newLoginAgent(connectionLimit), make(chan struct{})
	var arrivedCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		protectConnection(request.Context())
		if number := arrivedCount.Add(1); number <= connectionLimit {
			c := &call{agent: a, request: request}
			_ = c.runInLoginQueues(buildJWTSource(buildJWT("healthy", fmt.Sprint(number), 0)), func() error {
				<-hasEnded
				return nil
			})
			<-hasEnded // As in a queue that makes progress, no timeout frees the connection.
		}
	}))
	a.connections = newConnectionLimiter(server.Listener, connectionLimit, slog.New(slog.DiscardHandler))
	server.Listener = a.connections
	server.Config.ConnContext, server.Config.ConnState = attachConnection, recordConnectionState
	server.Start()
	defer server.Close()
	var logins sync.WaitGroup
	defer logins.Wait()
	defer close(hasEnded)
	sendRequest := func(timeout time.Duration) error {
		response, err := (&http.Client{Transport: &http.Transport{}, Timeout: timeout}).Post(server.URL, "", nil)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for range connectionLimit {
		logins.Go(func() { _ = sendRequest(0) })
	}
	require.Eventually(t, func() bool { return arrivedCount.Load() == connectionLimit }, time.Minute, time.Millisecond)
	require.NoError(t, sendRequest(30*time.Second))
}

func buildJWT(issuer, subject string, number int) string {
	return "header." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"iss":%q,"sub":%q,"jti":"%d"}`, issuer, subject, number)) + ".signature"
}

func newLoginAgent(connectionLimit int) *Agent {
	return &Agent{config: Config{Timeout: time.Minute}, logins: newLoginSet(nil, maxLoginWorkloadCount), connections: &connectionLimiter{limit: connectionLimit}}
}

func (a *Agent) newLoginRequest(t *testing.T) *http.Request {
	ctx := context.WithValue(t.Context(), connectionKey{}, &limitedConnection{limiter: a.connections})
	return httptest.NewRequestWithContext(ctx, http.MethodPut, "/", nil)
}

// runLogin holds the login queues for duration, and then returns result.
func (a *Agent) runLogin(t *testing.T, jwt string, duration time.Duration, result error) error {
	c := &call{agent: a, request: a.newLoginRequest(t)}
	return c.runInLoginQueues(buildJWTSource(jwt), func() error {
		time.Sleep(duration)
		return result
	})
}
