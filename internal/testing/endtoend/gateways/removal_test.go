package gateways

import (
	"testing"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestGatewayOfRemovedCompanyLosesItsLinks(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1})
	removed := cluster.Companies[6].Gateways[0]
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, removed)
	for member := range 5 {
		cluster.RequireCommand(member, "member", "remove", "org7")
	}
	cluster.WaitForGatewayLinks(0, removed)
}
