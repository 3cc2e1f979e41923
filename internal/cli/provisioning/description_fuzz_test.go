package provisioning_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzLoadDescription(fuzz *testing.F) {
	genesis := pkitest.NewCluster(pkitest.Options{}).Genesis
	valid, err := protojson.Marshal(&wire.CompanyDescription{
		FormatVersion: wire.FormatVersion, Member: genesis.Epoch.Members[0], Keys: genesis.Message.Members[0], Parameters: genesis.Message.Parameters,
	})
	require.NoError(fuzz, err)
	fuzz.Add(valid)
	path := filepath.Join(fuzz.TempDir(), "description.json")
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if description, err := provisioning.LoadDescription(path); err == nil {
			require.True(t, description.Member != nil && description.Keys != nil && description.Parameters != nil)
		}
	})
}
