package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// The primary proposes each small write when the next one has arrived, so a recent write always precedes
// the large one in its company's queue.
func TestV5RecentWritesDoNotHideAnIgnoredRequest(t *testing.T) {
	f := newFixtureWithTip(t)
	require.True(t, f.core.EnqueueRequest(buildWorkload(2, "ignored"), 0, f.buildRequest(256<<10)))
	var waiting []*operation.Request
	f.runPrimary(time.Second, 10*time.Millisecond, func() []*operation.Request {
		proposed := waiting
		waiting = []*operation.Request{f.buildPuts(1)}
		require.True(t, f.core.EnqueueRequest(buildWorkload(2, fmt.Sprint(f.requestCount)), 0, waiting[0]))
		return proposed
	})
	require.True(t, f.hasForwarded(), "V5 violated: a request was not forwarded within ten timeouts")
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
}
