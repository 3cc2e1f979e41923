package devcluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

func TestGatewaysTakeThePortsThatTheirHostHasLeft(t *testing.T) {
	require.Equal(t, []gatewayPorts{{"a", 8, 6}, {"a", 7, 5}}, assignGatewayPorts([]string{"a"}, 1, 2))
	require.Equal(t, []gatewayPorts{{"a", 8, -1}, {"a", 7, -1}}, assignGatewayPorts([]string{"a", "a"}, 2, 2))
	require.Equal(t, []gatewayPorts{{"a", 8, 6}, {"b", 8, 4}, {"a", 7, 5}, {"b", 7, 3}}, assignGatewayPorts([]string{"a", "b"}, 2, 4))
	for _, options := range []Options{{GatewayCount: -1}, {GatewayCount: 5}, {GatewayCount: 1, IssuerCount: 3}} {
		options.Directory = t.TempDir()
		_, err := Open(options)
		require.ErrorIs(t, err, ErrInvalidOptions, "%+v", options)
	}
}

func TestGatewayCountOfAnExistingClusterCanOnlyRise(t *testing.T) {
	options := Options{Directory: t.TempDir(), ReplicaCount: 4}
	require.NoError(t, openCluster(t, options).Close())
	for _, options.GatewayCount = range []int{2, 0} {
		cluster := openCluster(t, options)
		company := cluster.Companies[3]
		gateway, err := config.LoadGateway(filepath.Join(company.Directory, "gateway-2.toml"))
		require.NoError(t, err)
		require.FileExists(t, gateway.CredentialFile)
		client, err := config.LoadClient(company.ClientConfigPath)
		require.NoError(t, err)
		require.Equal(t, config.AddressList{company.GatewayAddresses[0], gateway.ListenAddress}, client.GatewayAddress)
		require.NoError(t, cluster.Close())
	}
	options.GatewayCount = 1
	_, err := Open(options)
	require.ErrorContains(t, err, "has gateway count 2, not 1")
}
