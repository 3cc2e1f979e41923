package endtoend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

func TestAuditAndBackupOutlastSlowAndLostConnections(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, Options{})
	operator, keys := cluster.OpenSession(0), generateKeys(1200, 400)
	putKeys(t, operator, keys)

	network, err := proxy.StartNetwork(t.Context(), cluster.Cluster, 0)
	require.NoError(t, err)
	network.SetBandwidth(1_000_000) // One page of the audit log takes 4 s.
	summary, err := cluster.openNetworkSession(network).ListAudit(NewContext(t), client.AuditOptions{}, func(client.AuditEntry) error { return nil })
	require.NoError(t, err)
	require.Empty(t, summary.Gaps)
	require.Greater(t, summary.EntryCount, uint64(len(keys)))

	checkpoint, err := operator.RequestCheckpoint(NewContext(t))
	require.NoError(t, err)
	expected, err := checkpoint.ReadPart(NewContext(t), 0)
	require.NoError(t, err)
	cluster.PauseReplicas(0)
	resumeErr := make(chan error, 1)
	time.AfterFunc(5*time.Second, func() { resumeErr <- cluster.Companies[0].Replica.Resume() }) // The client closes the connection after 3.5 s.
	actual, err := checkpoint.ReadPart(NewContext(t), 0)
	require.NoError(t, <-resumeErr)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
