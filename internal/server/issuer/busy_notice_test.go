package issuer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyAnIssuerThatTheClusterAnswersPostponesTheNextOne(t *testing.T) {
	t.Parallel()
	const postponedDelay = 2 * issuerapi.PendingNoticeInterval
	f := newFixture(t)
	second := f.startSecondIssuer()
	f.stopService()
	f.readCluster = func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps() == nil {
			<-ctx.Done()
		}
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, ctx.Err()
	}
	f.startService(maxConnectionCount)
	// A loaded machine can delay a notice or a call, so one attempt with the expected outcome suffices.
	requireFailover := func(isPostponed bool) {
		for deadline := time.Now().Add(time.Minute); ; {
			startTime := time.Now()
			require.True(t, startTime.Before(deadline), "no call had is_postponed=%t", isPostponed)
			_, err := f.newListCaller(second.settings.ListenAddress).Renew(t.Context(), f.operator, f.generateSigner())
			require.NoError(t, err)
			if (time.Since(startTime) >= postponedDelay) == isPostponed {
				return
			}
		}
	}
	requireFailover(false)

	var otherCalls sync.WaitGroup
	defer otherCalls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	otherCalls.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = f.caller.UnwrapDataKeys(ctx, f.operator, []issuerapi.DataKeyName{{Namespace: "org1/default", Version: 1}})
		}
	})
	requireFailover(true)
}
