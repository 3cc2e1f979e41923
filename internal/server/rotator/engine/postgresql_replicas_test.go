package engine

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestRememberedRefusalIsNotRenewedBesideSilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, err := pgconn.ParseConfig("postgres://admin:password@127.0.0.1:1,127.0.0.1:2/db?sslmode=disable")
		require.NoError(t, err)
		settings.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
		settings.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		guards := make([]loginGuard, 2)
		guards[1].recordResult(ErrPasswordRefused)
		time.Sleep(minRefusalDelay - time.Second) // The delay ends while the call waits for the first host.
		require.ErrorIs(t, selectPrimary(t.Context(), settings, guards), ErrHostUnavailable)
		_, refusal := guards[1].getRecentResult()
		require.NoError(t, refusal)
	})
}
