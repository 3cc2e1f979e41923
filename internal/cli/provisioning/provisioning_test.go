package provisioning

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newOptions(name string) CompanyOptions {
	return CompanyOptions{
		Name: name, TrustDomain: name + ".example",
		ClientAddress: name + ".example:1", PeerAddress: name + ".example:2", IssuerAddress: "localhost:3",
		Parameters: membership.NewParameters(15 * time.Minute),
	}
}

// createCompanies creates org8 to org11 on consecutive days, and returns their descriptions' paths.
func createCompanies(t *testing.T) (paths []string) {
	for index := range 4 {
		directory := t.TempDir()
		require.NoError(t, CreateCompany(directory, newOptions(fmt.Sprint("org", 8+index)), time.Now().AddDate(0, 0, -index)))
		paths = append(paths, filepath.Join(directory, DescriptionFile))
	}
	return paths
}

func signByAll(t *testing.T, genesis *membership.Genesis, descriptionPaths []string) {
	for _, path := range descriptionPaths {
		signed, err := SignGenesis(filepath.Dir(path), filepath.Join(filepath.Dir(path), RootFile), genesis)
		require.NoError(t, err)
		genesis.Signatures = append(genesis.Signatures, signed)
	}
}

func TestJoinAndLoadRequireEverySignature(t *testing.T) {
	paths := createCompanies(t)
	genesis, err := AssembleGenesis(paths)
	require.NoError(t, err)
	signByAll(t, genesis, paths)
	otherGenesis, err := AssembleGenesis(append([]string{editDescription(t, paths[0], func(d *wire.CompanyDescription) { d.Member.PeerAddress = "other.example:2" })}, paths[1:]...))
	require.NoError(t, err)
	signByAll(t, otherGenesis, paths[3:])
	valid, directory := genesis.Signatures, filepath.Dir(paths[0])
	for expected, last := range map[string]membership.GenesisSignature{
		"no signature of org11":               valid[0],
		"signature of org11 is not valid":     otherGenesis.Signatures[0],
		"signature of org11 is not valid for": {Company: "org11", Signature: valid[0].Signature},
		`"org12" is not a member`:             {Company: "org12", Signature: valid[3].Signature},
	} {
		genesis.Signatures = append(slices.Clone(valid[:3]), last)
		require.ErrorContains(t, JoinCluster(directory, genesis), expected)
		require.NoFileExists(t, filepath.Join(directory, GenesisFile))
		path := filepath.Join(t.TempDir(), GenesisFile)
		require.NoError(t, config.SaveSignedGenesis(path, genesis))
		_, err = config.LoadSignedGenesis(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestCompaniesAgreeOnGenesisAndKeepTheirKeys(t *testing.T) {
	paths := createCompanies(t)
	genesis, err := AssembleGenesis(paths)
	require.NoError(t, err)
	for member, path := range paths {
		own, err := AssembleGenesis(slices.Concat(paths[member:], paths[:member]))
		require.NoError(t, err)
		require.Equal(t, genesis.ClusterID, own.ClusterID)
		directory := filepath.Dir(path)
		signByAll(t, own, paths)
		require.NoError(t, JoinCluster(directory, own))
		require.NoError(t, JoinCluster(directory, own))

		replica, err := config.LoadReplica(filepath.Join(directory, ReplicaConfigFile))
		require.NoError(t, err)
		require.Equal(t, member, genesis.Epoch.FindMember(replica.Company))
		data, err := datadir.OpenDirectory(vfs.Default, replica.DataDirectory, datadir.Owner{ClusterID: genesis.ClusterID, Member: replica.Company})
		require.NoError(t, err)
		keys, err := data.LoadSigningKeys()
		require.NoError(t, err)
		require.NoError(t, data.Close())
		require.Len(t, keys, 2)
		require.ElementsMatch(t, [][]byte{genesis.Epoch.Keys[member].ActiveKey, genesis.Epoch.Keys[member].StandbyKey}, [][]byte{keys[0].PrivateKey[32:], keys[1].PrivateKey[32:]})
		for _, name := range stagedSigningKeyFiles {
			require.NoFileExists(t, filepath.Join(directory, name))
		}
		for _, name := range []string{OperatorFile, EnrollmentFile, IssuerAuthorityFile, IssuerWrappingKeyFile, RootFile, RecoveryKeyFile} {
			info, err := os.Stat(filepath.Join(directory, name))
			require.NoError(t, err)
			require.Equal(t, config.PrivateFileMode, info.Mode().Perm(), name)
		}
		trust, err := config.LoadTrust(filepath.Join(directory, TrustFile))
		require.NoError(t, err)
		require.Equal(t, genesis.Epoch.MemberList.Digest, trust.Members.Digest)
	}
}

func editDescription(t *testing.T, path string, edit func(*wire.CompanyDescription)) string {
	description, err := LoadDescription(path)
	require.NoError(t, err)
	edit(description)
	encoded, err := protojson.Marshal(description)
	require.NoError(t, err)
	editedPath := filepath.Join(t.TempDir(), DescriptionFile)
	require.NoError(t, os.WriteFile(editedPath, encoded, config.PublicFileMode))
	return editedPath
}

func TestAssembleGenesisRefusesInvalidDescriptions(t *testing.T) {
	paths := createCompanies(t)
	for name, test := range map[string]struct {
		edit     func(*wire.CompanyDescription)
		expected error
	}{
		"other parameters":      {func(d *wire.CompanyDescription) { d.Parameters.RotationIntervalNs++ }, membership.ErrInvalidGenesis},
		"replaced wrapping key": {func(d *wire.CompanyDescription) { d.Keys.IssuerWrappingKey.PublicKey[0]++ }, envelope.ErrInvalidWrappingKey},
		"created too early":     {func(d *wire.CompanyDescription) { d.CreatedAtNs -= int64(2 * MaxCreationSpread) }, pki.ErrNotYetValid},
		"repeated name":         {func(d *wire.CompanyDescription) { d.Member.Name = "org9" }, membership.ErrInvalidMemberList},
		"no member":             {func(d *wire.CompanyDescription) { d.Member = nil }, config.ErrInvalid},
		"format version":        {func(d *wire.CompanyDescription) { d.FormatVersion++ }, wire.ErrFormatVersion},
	} {
		_, err := AssembleGenesis(append([]string{editDescription(t, paths[0], test.edit)}, paths[1:]...))
		require.ErrorIs(t, err, test.expected, name)
	}
	_, err := AssembleGenesis(nil)
	require.ErrorIs(t, err, membership.ErrInvalidGenesis)
}

func TestCompanyJoinsOnlyOneClusterThatHoldsItsDescription(t *testing.T) {
	paths := createCompanies(t)
	genesis, err := AssembleGenesis(paths)
	require.NoError(t, err)
	editedPath := editDescription(t, paths[0], func(d *wire.CompanyDescription) { d.Member.PeerAddress = "other.example:2" })
	other, err := AssembleGenesis(append([]string{editedPath}, paths[1:]...))
	require.NoError(t, err)
	require.ErrorIs(t, JoinCluster(filepath.Dir(paths[0]), other), membership.ErrInvalidGenesis)
	_, err = SignGenesis(filepath.Dir(paths[0]), filepath.Join(filepath.Dir(paths[0]), RootFile), other)
	require.ErrorIs(t, err, membership.ErrInvalidGenesis)
	signByAll(t, genesis, paths)
	require.NoError(t, JoinCluster(filepath.Dir(paths[1]), genesis))
	require.ErrorIs(t, JoinCluster(filepath.Dir(paths[1]), other), fs.ErrExist)
}

func TestCreateCompanyChangesNothingOnFailure(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "company")
	for _, edit := range []func(*CompanyOptions){
		func(options *CompanyOptions) { options.Name = "Org 1" },
		func(options *CompanyOptions) { options.TrustDomain = "" },
		func(options *CompanyOptions) { options.PeerAddress = "no-port" },
		func(options *CompanyOptions) { options.Parameters = nil },
	} {
		options := newOptions("org1")
		edit(&options)
		require.ErrorIs(t, CreateCompany(directory, options, time.Now()), ErrInvalidOptions)
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	require.NoError(t, CreateCompany(directory, newOptions("org1"), time.Now()))
	require.ErrorIs(t, CreateCompany(directory, newOptions("org1"), time.Now()), fs.ErrExist)
}

func TestReissuedCredentialsOutliveTheFirst(t *testing.T) {
	paths := createCompanies(t)
	genesis, err := AssembleGenesis(paths)
	require.NoError(t, err)
	directory, later := filepath.Dir(paths[0]), time.Now().Add(serviceLifetime+year)
	require.ErrorIs(t, ReissueCredentials(directory, filepath.Join(filepath.Dir(paths[1]), RootFile), later), ErrInvalidOptions)
	require.NoError(t, ReissueCredentials(directory, filepath.Join(directory, RootFile), later))
	for name, role := range map[string]pki.Role{OperatorFile: pki.RoleOperator, EnrollmentFile: pki.RoleReplicaEnrollment} {
		credential, err := config.LoadCredential(filepath.Join(directory, name))
		require.NoError(t, err)
		_, err = genesis.Epoch.VerifyChain(credential.Chain, later, role)
		require.NoError(t, err)
	}
}
