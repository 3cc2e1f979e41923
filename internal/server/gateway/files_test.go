package gateway

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
)

func provisionGateway(t *testing.T) (*devcluster.Cluster, *config.Gateway) {
	cluster, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), ReplicaCount: 4, GatewayCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	settings, err := config.LoadGateway(cluster.Companies[0].Gateways[0].ConfigPath)
	require.NoError(t, err)
	return cluster, settings
}

func TestStartRefusesAnInvalidConfiguration(t *testing.T) {
	cluster, valid := provisionGateway(t)
	for expected, edit := range map[string]func(*config.Gateway){
		"create-gateway":          func(settings *config.Gateway) { settings.CredentialFile = cluster.Companies[0].OperatorPath },
		"does not belong to org2": func(settings *config.Gateway) { settings.Company = "org2" },
		"not in the member list":  func(settings *config.Gateway) { settings.Company = "org9" },
		"dial_addresses": func(settings *config.Gateway) {
			settings.DialAddresses = map[string]string{"org9": valid.ListenAddress}
		},
		"trust_file": func(settings *config.Gateway) { settings.TrustFile += ".absent" },
	} {
		settings := *valid
		edit(&settings)
		_, err := loadFileSet(&settings, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, config.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestReloadKeepsValidContentAndEndsWithAnotherCluster(t *testing.T) {
	cluster, settings := provisionGateway(t)
	files, err := loadFileSet(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	certificate := files.getCertificate()
	require.NoError(t, os.WriteFile(settings.CredentialFile, []byte("damaged"), config.PrivateFileMode))
	require.Error(t, files.loadCredential())
	require.Same(t, certificate, files.getCertificate())

	first := files.members.Load()
	second, err := first.BuildNextList(first.Members)
	require.NoError(t, err)
	for _, trust := range []*config.Trust{config.NewTrust(cluster.Genesis, second), config.NewTrust(cluster.Genesis, first)} {
		require.NoError(t, config.SaveTrust(settings.TrustFile, trust))
		require.NoError(t, files.reloadTrust())
		require.Equal(t, second.Digest, files.members.Load().Digest)
	}

	require.NoError(t, config.SaveTrust(settings.TrustFile, &config.Trust{Members: second}))
	require.ErrorIs(t, files.pollFiles(t.Context()), errClusterChanged)
}
