package gateways

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestRequestsSurviveAKilledAndAPausedGateway(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	gateways := cluster.Companies[0].Gateways
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, gateways...)
	cluster.BlockEmbeddedGateways(0)
	host := startCheckedHost(t, cluster)
	for _, gateway := range gateways {
		require.NoError(t, gateway.Kill())
		host.requireProgress(gateway.Name + " is killed")
		require.NoError(t, gateway.Start())
		cluster.WaitForGatewayLinks(endtoend.ReplicaCount, gateway)
	}
	for _, gateway := range gateways {
		require.NoError(t, gateway.Pause())
		host.requireProgress(gateway.Name + " is paused")
		require.NoError(t, gateway.Resume())
		cluster.WaitForGatewayLinks(endtoend.ReplicaCount, gateway)
	}
	host.stopAndReadBack()
}

func TestHostsBypassByzantineGatewaysBesideTwoByzantineReplicas(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	replicas := map[string]byzantine.Remote{
		"stale_read":  restartAsByzantine(t, cluster.Companies[0].Replica, byzantineReplicaCommand),
		"forge_reply": restartAsByzantine(t, cluster.Companies[3].Replica, byzantineReplicaCommand),
	}
	cluster.WaitUntilServing(endtoend.AllMembers...)
	var gateways []byzantine.Remote
	for _, gateway := range cluster.Companies[0].Gateways {
		gateways = append(gateways, restartAsByzantine(t, gateway, byzantineGatewayCommand))
	}
	for mode, replica := range replicas {
		_, err := replica.SetMode(t.Context(), mode)
		require.NoError(t, err)
	}
	for _, mode := range workload.ByzantineGatewayModes {
		cluster.WaitForGatewayLinks(endtoend.ReplicaCount, cluster.Companies[0].Gateways...)
		t.Run(mode, func(t *testing.T) {
			setModes := func(mode string) (effectCount int) {
				for _, gateway := range gateways {
					outcome, err := gateway.SetMode(t.Context(), mode)
					require.NoError(t, err)
					effectCount += outcome.EffectCount
				}
				return effectCount
			}
			host := startCheckedHost(t, cluster)
			setModes(mode)
			defer func() { require.Positive(t, setModes("")) }()
			host.requireProgress("both gateways are Byzantine")
			start := time.Now()
			require.Equal(t, "both gateways are Byzantine4", cluster.RunCommand(0, "kv", "get", host.key).Stdout)
			t.Logf("a new process took %v", time.Since(start))
			host.stopAndReadBack()
		})
	}
	for mode, replica := range replicas {
		outcome, err := replica.SetMode(t.Context(), "")
		require.NoError(t, err)
		require.Positive(t, outcome.EffectCount, mode)
	}
}

// restartAsByzantine returns the control of a process that stays correct until its mode is set.
func restartAsByzantine(t *testing.T, process *devcluster.Process, command string) byzantine.Remote {
	executable, err := os.Executable()
	require.NoError(t, err)
	remote := byzantine.Remote{ControlPath: process.ConfigPath + ".control"}
	process.Command = []string{executable, command, process.ConfigPath, remote.ControlPath}
	require.NoError(t, process.Restart())
	require.NoError(t, process.WaitUntilListening(endtoend.NewContext(t)))
	return remote
}
