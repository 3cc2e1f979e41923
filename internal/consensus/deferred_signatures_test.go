package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/signature"
)

func TestW6InvalidSignaturesExhaustTheAllowanceAndPauseDeferral(t *testing.T) {
	f := newFixtureWithTip(t)
	allowance := f.core.GetDeferralAllowance()
	require.Positive(t, allowance)
	for range allowance {
		require.True(t, f.core.EnqueueRequest(buildWorkload(2, "unsigned"), f.buildRequest(1), &signature.Entry{}))
	}
	require.Zero(t, f.core.GetDeferralAllowance())

	f.runPrimary(100*time.Millisecond, 10*time.Millisecond, buildNoRequests)
	require.Zero(t, f.core.GetQueuedRequestCount())
	require.False(t, f.hasForwarded())
	require.Zero(t, f.core.GetDeferralAllowance())

	f.runPrimary(time.Second, 10*time.Millisecond, buildNoRequests)
	require.Equal(t, allowance, f.core.GetDeferralAllowance())
}
