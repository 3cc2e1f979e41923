package agent

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginBacklogDelaysNoOtherWorkload(t *testing.T) {
	buildJWT := func(issuer, subject string, number int) string {
		return "header." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"iss":%q,"sub":%q,"jti":"%d"}`, issuer, subject, number)) + ".signature"
	}
	for name, buildBacklogJWT := range map[string]func(index int) string{
		"one JWT with the same subject": func(int) string { return buildJWT("healthy", "billing", 1) },
		"a fresh JWT for each login":    func(index int) string { return buildJWT("healthy", "batch", index) },
		"two failing providers":         func(index int) string { return buildJWT(fmt.Sprint("failing", index%2), fmt.Sprint(index), 0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			a := &Agent{config: Config{Timeout: time.Minute}, logins: newLoginSet(nil), connections: &connectionLimiter{limit: maxConnectionCount}}
			logIn := func(jwt string, duration time.Duration) error {
				c := &call{agent: a, request: httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)}
				return c.runInLoginQueues(jwt, func() error {
					time.Sleep(duration)
					return nil
				})
			}
			var backlog sync.WaitGroup
			defer backlog.Wait()
			for index := range maxWaitingCount + 2*maxConcurrentLoginCount {
				backlog.Go(func() { _ = logIn(buildBacklogJWT(index), time.Second) }) // Its excess is refused.
			}
			synctest.Wait()
			startTime := time.Now()
			require.NoError(t, logIn(buildJWT("healthy", "billing", 0), 0), name)
			require.Zero(t, time.Since(startTime), name)
		})
	}
}
