package provisioning

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDescriptionOfNewRootHasListedAddresses(t *testing.T) {
	descriptionPaths, outputDirectory := createCompanies(t), filepath.Join(t.TempDir(), "new")
	genesis, err := AssembleGenesis(descriptionPaths)
	require.NoError(t, err)
	own, err := LoadDescription(descriptionPaths[0])
	require.NoError(t, err)
	moved := &wire.Member{Name: own.Member.Name, ClientAddress: "moved.example:1", PeerAddress: "moved.example:2"}
	members, err := genesis.Epoch.ApplyStep(&wire.MemberListStep{Change: wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: moved}})})
	require.NoError(t, err)
	directory := filepath.Dir(descriptionPaths[0])
	require.NoError(t, config.SaveTrust(filepath.Join(directory, TrustFile), config.NewTrust(genesis, members)))

	require.NoError(t, CreateRoot(directory, outputDirectory, nil, time.Now()))
	description, err := LoadDescription(filepath.Join(outputDirectory, DescriptionFile))
	require.NoError(t, err)
	require.Equal(t, moved.ClientAddress, description.Member.ClientAddress)
	require.Equal(t, moved.PeerAddress, description.Member.PeerAddress)
}
