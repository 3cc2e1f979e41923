package replica_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/replica"
)

// useEmbeddedGateway replaces the cluster's session with one whose preferred gateway is that of member.
func (c *testCluster) useEmbeddedGateway(member int) {
	settings, err := config.LoadReplica(c.Companies[member].Replica.ConfigPath)
	require.NoError(c.t, err)
	content, err := os.ReadFile(c.Companies[0].ClientConfigPath)
	require.NoError(c.t, err)
	path := c.Companies[0].ClientConfigPath + ".gateway"
	require.NoError(c.t, os.WriteFile(path, fmt.Appendf(nil, "gateway_address = %q\n%s", settings.ClientListenAddress, content), 0o600))
	require.NoError(c.t, c.session.Close())
	c.session, err = client.Open(path)
	require.NoError(c.t, err)
}

func (c *testCluster) sumCounter(name string) (sum uint64) {
	status, err := c.session.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for _, member := range status.Members {
		sum += member.Counters[name]
	}
	return sum
}

func TestQ1ChannelsOutlastTheirGateway(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.useEmbeddedGateway(3)
	c.requireRoundTrip("small")
	c.requireRoundTrip(strings.Repeat("x", 1<<20))
	// A member that the gateway did not reach at first has no channel yet, and the later quorum needs it.
	handshakeCount := uint64(len(c.replicas))
	require.Eventually(t, func() bool {
		_, err := c.session.GetStatus(c.ctx)
		return err == nil && c.session.GetClient().GetStatistics().HandshakeCount == handshakeCount
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, c.replicas[3].stop())
	c.requireRoundTrip("through another gateway")
	require.Equal(t, handshakeCount, c.session.GetClient().GetStatistics().HandshakeCount)
	c.startReplica(3, replica.NewDependencies())
	require.NoError(t, c.replicas[2].stop())
	c.requireRoundTrip("with the restarted member")
	require.Zero(t, c.sumCounter("rejected.Q1"))
}
