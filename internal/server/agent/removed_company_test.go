package agent_test

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestRemovedCompanyKeepsItsMounts(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	cluster.RequireCommand(6, "kv", "put", "org7/default/key", "value")
	cluster.RequireCommand(6, "namespace", "grant", "org7/default", "spiffe://org1.example/")
	for member := range 5 {
		cluster.RequireCommand(member, "member", "remove", "org7")
	}
	cluster.RequireCommand(0, "kv", "put", nativePrefix+"key", "value") // It saves the new member list.
	caller := agenttest.StartAgent(t, agent.Config{
		ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout, Mounts: []string{"partner=org7/default"},
	})
	caller.Require(t, 200, "GET", "org7/data/default/key", "")
	caller.Require(t, 200, "GET", "partner/data/key", "")
}
