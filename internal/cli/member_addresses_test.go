package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func TestReturnWithNewRootKeepsListedAddresses(t *testing.T) {
	createdDirectory, newRootDirectory := filepath.Join(t.TempDir(), "org1"), filepath.Join(t.TempDir(), "new")
	require.NoError(t, provisioning.CreateCompany(createdDirectory, provisioning.CompanyOptions{
		Name: "org1", TrustDomain: "org1.example", ClientAddress: "created.example:1", PeerAddress: "created.example:2", IssuerAddress: "localhost:3",
		Parameters: membership.NewParameters(time.Hour),
	}, time.Now()))
	require.NoError(t, provisioning.CreateRoot(createdDirectory, newRootDirectory, nil, time.Now()))
	members := []client.Member{{Company: "org1", RootDigest: "another", ClientAddress: "listed.example:1", PeerAddress: "listed.example:2"}}
	for directory, expectedHost := range map[string]string{newRootDirectory: "listed.example", createdDirectory: "created.example"} {
		description, err := os.ReadFile(filepath.Join(directory, provisioning.DescriptionFile))
		require.NoError(t, err)
		description, err = keepListedAddresses(description, members, io.Discard)
		require.NoError(t, err)
		parsed, err := config.ParseDescription(description)
		require.NoError(t, err)
		require.Equal(t, []string{expectedHost + ":1", expectedHost + ":2"}, []string{parsed.Member.ClientAddress, parsed.Member.PeerAddress})
	}
}

func TestCommandsRefuseAnAddressThatOthersCannotDial(t *testing.T) {
	for _, address := range []string{":7400", "0.0.0.0:7400", "[::]:7400", " a.example:7400", "a.example:0"} {
		err := provisioning.CreateCompany(filepath.Join(t.TempDir(), "org1"), provisioning.CompanyOptions{
			Name: "org1", TrustDomain: "org1.example", ClientAddress: address, PeerAddress: "[::1]:2", IssuerAddress: "localhost:3",
			Parameters: membership.NewParameters(time.Hour),
		}, time.Now())
		require.ErrorIs(t, err, provisioning.ErrInvalidOptions, address)
		require.ErrorContains(t, provisioning.CheckMemberAddresses("a.example:1", address), "peer address")
	}
	require.NoError(t, provisioning.CheckMemberAddresses("a.example:1", "[::1]:2"))
}
