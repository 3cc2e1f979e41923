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
		host, err := client.New(c.trust, client.Options{HasDirectReads: hasDirectReads})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		session, err := host.NewSession(client.SessionConfig{Credential: convertKey(c.Companies[0].Operator), IssuerAddress: c.getIssuerAddress(0)})
		require.NoError(t, err)
		for range 100 {
			_, err := session.Get(c.ctx, testKey)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		require.Equal(t, hasDirectReads, relayedCount.Load() == 0, "relayed_count=%d", relayedCount.Load())
		require.Zero(t, host.GetStatistics().ForgedRelayedAnswerCount)
	}
}
