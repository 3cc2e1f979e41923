package gateways

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestStatusReportsQuorumAfterSlowGatewayFailover(t *testing.T) {
	// failoverDelay exceeds the status timeout of 1 s, as a failover with handshakes between distant sites does.
	const failoverDelay = 1500 * time.Millisecond
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	gateways := cluster.Companies[0].Gateways
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, gateways...)
	cluster.BlockEmbeddedGateways(0)
	for _, process := range append([]*devcluster.Process{cluster.Companies[0].Replica}, gateways...) {
		require.NoError(t, process.Pause())
		defer func() { require.NoError(t, process.Resume()) }()
	}
	session, resumeErrors := cluster.OpenSession(0), make(chan error, 1)
	time.AfterFunc(failoverDelay, func() { resumeErrors <- gateways[1].Resume() })
	status, err := session.GetStatus(endtoend.NewContext(t))
	require.NoError(t, <-resumeErrors)
	require.NoError(t, err)
	require.True(t, status.HasQuorum, status.Members[1].Error)
	require.False(t, status.Members[0].IsReachable)
}
