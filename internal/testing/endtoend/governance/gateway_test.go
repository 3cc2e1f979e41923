package governance_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestGatewayLinksToAnAddedMemberAndSavesTheList(t *testing.T) {
	c := startCluster(t, endtoend.Options{GatewayCount: 2})
	company := c.Companies[0]
	genesisTrust, err := os.ReadFile(company.TrustPath)
	require.NoError(t, err)
	// No other process may update a gateway's trust file.
	var trustPaths []string
	require.NoError(t, company.EditGatewayConfig(func(settings *config.Gateway) {
		settings.TrustFile = filepath.Join(t.TempDir(), "trust.toml")
		trustPaths = append(trustPaths, settings.TrustFile)
		require.NoError(t, os.WriteFile(settings.TrustFile, genesisTrust, config.PublicFileMode))
	}))
	running, stopped := company.Gateways[0], company.Gateways[1]
	require.NoError(t, running.Restart())
	stopped.Stop()
	c.WaitForGatewayLinks(endtoend.ReplicaCount, running)
	c.BlockEmbeddedGateways(0)
	session := c.OpenSession(0)
	endtoend.PutValue(t, session, "org1/default/before", []byte("value"))

	added := c.Companies[c.addNewCompany()]
	require.NoError(t, stopped.Start())
	c.WaitForGatewayLinks(endtoend.ReplicaCount+1, running, stopped)
	// Six of eight members are exactly a quorum.
	c.KillReplicas(1, 2)
	write := endtoend.PutValue(t, session, "org1/default/after", []byte("value"))
	require.NotEmpty(t, endtoend.FindSigningKey(write.Receipt, added.Name))
	for _, path := range trustPaths {
		trust, err := config.LoadTrust(path)
		require.NoError(t, err)
		require.True(t, trust.Members.IsVoter(added.Index))
	}
}
