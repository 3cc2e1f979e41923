package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Package clientcore tests faulty relays, on a simulated clock.
func TestR8OnlyDefaultReadsAreRelayed(t *testing.T) {
	for _, hasDirectReads := range []bool{true, false} {
		c := startCluster(t)
		relayedCount := c.SetRelayScript(func(answers []*wire.FrameAnswer) []*wire.FrameAnswer { return answers })
		session := c.openSessionWithOptions(0, convertKey(c.Companies[0].Operator), client.Options{HasDirectReads: hasDirectReads})
		for range 100 {
			_, err := session.Get(c.ctx, testKey)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		require.Equal(t, hasDirectReads, relayedCount.Load() == 0, "relayed_count=%d", relayedCount.Load())
		require.Zero(t, session.GetClient().GetStatistics().ForgedRelayedAnswerCount)
	}
}
