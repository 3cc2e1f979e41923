package client

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestInstallWithoutWrapOfOwnerIsNotBuilt(t *testing.T) {
	genesis, path := pkitest.NewCluster(pkitest.Options{}).Genesis, t.TempDir()+"/trust.toml"
	require.NoError(t, config.SaveTrust(path, config.NewTrust(genesis, genesis.Epoch.MemberList)))
	trust, err := LoadTrust(path)
	require.NoError(t, err)
	key, err := envelope.NewDataKey(rand.Reader)
	require.NoError(t, err)
	name := issuerapi.DataKeyName{Namespace: "org1/default", Version: 1}
	_, err = trust.buildInstall(&wire.Namespace{OriginClusterId: genesis.ClusterID[:]}, name, key)
	require.ErrorIs(t, err, ErrDenied)
	require.ErrorContains(t, err, "heptad company publish-keys")
}
