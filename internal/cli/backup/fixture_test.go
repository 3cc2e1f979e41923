package backup

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fixture is a private copy of what `make fixtures` wrote. No test reads the clock.
type fixture struct {
	*Company
	backupPath string
	expected   map[string]Info
}

func loadFixture(t testing.TB, formatVersion int) fixture {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprintf("testdata/format-%d", formatVersion))))
	company, err := LoadCompany(directory)
	require.NoError(t, err)
	f := fixture{Company: company, backupPath: filepath.Join(directory, "certified.backup")}
	require.NoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, "expected.json")), &f.expected))
	return f
}

func readFile(t testing.TB, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestEveryFormatsFixtureOpens(t *testing.T) {
	for formatVersion := 1; formatVersion <= wire.FormatVersion; formatVersion++ {
		f := loadFixture(t, formatVersion)
		_, err := config.LoadSignedGenesis(f.replica.GenesisFile)
		require.NoError(t, err)
		file, err := f.OpenSource(f.backupPath)
		require.NoError(t, err)
		require.NoError(t, file.VerifyChunks(t.Context(), nil))
		expected := f.expected["backup"]
		expected.UndatedSigners = expected.Signers
		require.Equal(t, expected, file.Info)
		names, _, err := state.ListLaterWrites(file.GetReader(), 0, 100)
		require.NoError(t, err)
		require.Contains(t, names, "the revocation of spiffe://org1.example/revoked")
		require.NoError(t, file.Close())

		// Equal digests show that this build executes the WAL's blocks as the fixture's build did.
		for name, sequence := range map[string]uint64{"disk": mvcc.Latest, "backup": file.Sequence} {
			info, err := f.Export(t.Context(), filepath.Join(f.directory, name), sequence, nil)
			require.NoError(t, err)
			require.Equal(t, f.expected[name].StateDigest, info.StateDigest)
		}
		_, err = f.Export(t.Context(), filepath.Join(f.directory, "unreachable"), f.expected["disk"].Sequence+1, nil)
		require.ErrorContains(t, err, "cannot reproduce sequence")
		require.NoError(t, f.useStore(f.replica.DataDirectory, f.genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
			f.requireSecrets(t, directory, store)
			return nil
		}))
	}
}

func (f fixture) requireSecrets(t *testing.T, directory *datadir.Directory, store *kvstore.Store) {
	signingKeys, err := directory.LoadSigningKeys()
	require.NoError(t, err)
	require.Len(t, signingKeys, 2)
	wal, records, err := directory.OpenWAL()
	require.NoError(t, err)
	require.NoError(t, wal.Close())
	_, err = node.ReplayDisk(f.genesis, store, records, mvcc.Latest)
	require.NoError(t, err)
	machine, err := state.Open(store, f.genesis)
	require.NoError(t, err)
	defer machine.GetDatabase().Close()
	operator := &membership.Identity{Identity: pki.Identity{ID: "spiffe://org1.example/heptad/operator/admin", Role: pki.RoleOperator}}
	issuer := &membership.Identity{Identity: pki.Identity{ID: "spiffe://org1.example/heptad/issuer", Role: pki.RoleIssuer}}
	readQuery := func(reader *membership.Identity, query *wire.Query) *wire.QueryResult {
		answer, err := machine.Read(reader, query, mvcc.Latest)
		require.NoError(t, err)
		result := &wire.QueryResult{}
		require.NoError(t, result.UnmarshalVT(answer.Result))
		require.Equal(t, wire.Code_CODE_OK, result.Code)
		return result
	}
	wrappingKeys, err := envelope.DecodePrivateWrappingKeys(readFile(t, filepath.Join(f.directory, provisioning.IssuerWrappingKeyFile)))
	require.NoError(t, err)
	for key, expected := range map[string]string{"org1/default/in-checkpoint": "first value", "org1/default/in-wal": "second value"} {
		value := readQuery(operator, &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: key}}}).Value
		id := envelope.DataKeyID{ClusterID: f.genesis.ClusterID, Namespace: "org1/default", Version: value.GetVersion().GetDataKeyVersion()}
		query := &wire.WrapsQuery{Namespace: id.Namespace, DataKeyVersion: id.Version, Subject: &wire.Subject{Id: operator.ID}}
		wraps := readQuery(issuer, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}}).Wraps
		dataKey, err := wrappingKeys.UnwrapAny(id, envelope.Recipient{Company: "org1", Role: pki.RoleIssuer}, wraps)
		require.NoError(t, err)
		actual, err := envelope.DecryptValue(dataKey, key, value.Ciphertext)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestNewerFormatsAreRefusedByName(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	content := readFile(t, f.backupPath)
	content[len(fileMagic)]++
	err := f.verifyContent(t, content)
	require.ErrorIs(t, err, wire.ErrFormatVersion)
	require.ErrorContains(t, err, "the backup has version 2, this build reads version 1")

	ownerPath := filepath.Join(f.replica.DataDirectory, "current", "OWNER")
	owner := readFile(t, ownerPath)
	owner[8] = byte(rules.Base + 1)
	checksumOffset := len(owner) - 4
	binary.LittleEndian.PutUint32(owner[checksumOffset:], crc32.Checksum(owner[:checksumOffset], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, os.WriteFile(ownerPath, owner, 0o600))
	err = f.useStore(f.replica.DataDirectory, f.genesis, nil)
	require.ErrorIs(t, err, wire.ErrFormatVersion)
	require.NotErrorIs(t, err, diskfile.ErrCorrupt, "a replica would move a corrupt directory aside")
	require.ErrorContains(t, err, fmt.Sprintf(
		"OWNER: unsupported format version: file has version %d, this build reads version %d", rules.Base+1, rules.Base))
	require.Equal(t, owner, readFile(t, ownerPath))
}
