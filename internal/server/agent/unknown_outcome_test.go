package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

// Without peer links, the read before a DELETE succeeds and its write cannot commit, however long either takes.
func TestSentWriteWithoutReceiptHasUnknownOutcome(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	network, err := proxy.StartNetwork(t.Context(), cluster.Cluster, 0)
	require.NoError(t, err)
	cluster.KillReplicas(endtoend.AllMembers...)
	cluster.StartReplicas(endtoend.AllMembers...)
	cluster.WaitUntilServing(endtoend.AllMembers...)
	caller := agenttest.StartAgent(t, agent.Config{
		ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout, SettleTimeout: time.Second,
	})
	waitForDelete := func() {
		endtoend.WaitUntil(t, func() error {
			response, err := caller.Send(t.Context(), "DELETE", dataPath+"settled", "")
			if err == nil && response.Status != 204 {
				err = fmt.Errorf("status=%d body=%s", response.Status, response.Body)
			}
			return err
		})
	}
	waitForDelete()

	repairLinks := network.CutPeerLinks()
	require.Contains(t, string(caller.Require(t, 424, "DELETE", dataPath+"unsettled", "").Body), "may have been applied")
	repairLinks()
	waitForDelete()
}
