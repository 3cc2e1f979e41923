package engine

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLoginGuardLimitsRefusedLogins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newLoginGuard()
		countLogins := func(result error) int {
			var loginCount atomic.Int64
			var callers sync.WaitGroup
			for range 16 {
				callers.Go(func() {
					assert.Equal(t, result, guard.runLogin(t.Context(), func() error {
						loginCount.Add(1)
						time.Sleep(time.Second)
						return result
					}))
				})
			}
			callers.Wait()
			return int(loginCount.Load())
		}
		startTime := time.Now()
		require.Equal(t, 16, countLogins(nil))
		require.Equal(t, 2*time.Second, time.Since(startTime), "logins after the first run concurrently")
		time.Sleep(concurrentLoginWindow)
		require.Equal(t, 16, countLogins(io.EOF))
		require.Equal(t, 1, countLogins(ErrPasswordRefused))
		time.Sleep(minRefusalDelay)
		require.Equal(t, 1, countLogins(ErrPasswordRefused))
		time.Sleep(minRefusalDelay)
		require.Zero(t, countLogins(ErrPasswordRefused))
		time.Sleep(minRefusalDelay)
		require.Equal(t, 16, countLogins(nil))
	})
}

func TestClassifyPostgreSQLError(t *testing.T) {
	noEncryption := &pgconn.PgError{Code: "28000"}
	for _, test := range []struct {
		causes                            []error
		isLoginRefused, isPasswordRefused bool
	}{
		{[]error{&pgconn.PgError{Code: "28P01"}}, true, true},
		{[]error{noEncryption, &pgconn.PgError{Code: "28P01"}}, true, true},
		{[]error{&pgconn.PgError{Code: "08P01", Message: "SASL authentication failed"}}, true, true},
		{[]error{&pgconn.PgError{Code: "08P01", Message: "no more connections allowed (max_client_conn)"}}, false, false},
		{[]error{noEncryption}, true, false},
		{[]error{fmt.Errorf("tls error: %w", io.EOF), noEncryption}, false, false},
	} {
		err := classifyPostgreSQLError(fmt.Errorf("failed to connect: %w", errors.Join(test.causes...)))
		require.Equal(t, test.isLoginRefused, errors.Is(err, ErrLoginRefused), "%v", err)
		require.Equal(t, test.isPasswordRefused, errors.Is(err, ErrPasswordRefused), "%v", err)
	}
}
