package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestMovedCompanyReturnsAtItsLastAddresses(t *testing.T) {
	c := startCluster(t, endtoend.Options{})
	moved := c.Companies[6]
	c.KillReplicas(moved.Index)
	// The two ports are swapped, because the cluster has reserved them.
	c.decide("member", "set-address", moved.Name, "--client-address", moved.PeerAddress, "--peer-address", moved.ClientAddress)
	c.decide("member", "remove", moved.Name)
	c.approveAddition(moved.Index)
	listed := c.getGovernance().Members[moved.Index]
	require.Equal(t, []string{moved.PeerAddress, moved.ClientAddress}, []string{listed.ClientAddress, listed.PeerAddress})
}
