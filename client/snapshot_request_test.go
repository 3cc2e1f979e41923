package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

func TestSnapshotTimeoutUnderRateLimit(t *testing.T) {
	const timeout = 10 * time.Second
	cluster, err := replicatest.NewCluster(time.Now, nil)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		// The snapshot has read paidKeyCount keys. After refusalDuration, an attempt succeeds or gets no reply.
		paidKeyCount    int
		refusalDuration time.Duration
		isAnswered      bool
		expected        error
	}{
		"own debt":                 {MaxGetManyKeys, 2 * timeout, true, nil},
		"debt of other callers":    {1, 2 * timeout, true, ErrRateLimited},
		"refusals beyond own debt": {MaxGetManyKeys, 5 * timeout, true, ErrRateLimited},
		"timeout during a retry":   {1, timeout * 7 / 10, false, ErrRateLimited},
		"outage after refusals":    {MaxGetManyKeys, time.Second, false, ErrNoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := connpool.NewPool(connpool.Config{Members: cluster.Genesis.Epoch.MemberList})
				defer pool.Close()
				read := &snapshotRead{session: &Session{client: &Client{pool: pool}}, options: SnapshotOptions{RequestTimeout: timeout}, retries: connpool.NewRetryGate()}
				read.rate.recordBatch(test.paidKeyCount, nil)
				startTime := time.Now()
				err := read.sendRequest(t.Context(), func(ctx context.Context) error {
					if time.Since(startTime) < test.refusalDuration {
						return convertReadError(hostapi.ErrRateLimited, "key")
					}
					if test.isAnswered {
						return nil
					}
					<-ctx.Done()
					return fmt.Errorf("%w: %w", ErrNoQuorum, ctx.Err())
				})
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}
