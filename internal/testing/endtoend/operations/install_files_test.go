package operations_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// createCompanyDirectory returns a directory that has only trust, wrappingKey and the keys of later roots.
func createCompanyDirectory(t *testing.T, trust *config.Trust, wrappingKey []byte, laterKeys ...[]byte) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "keys"), 0o700))
	for _, name := range []string{provisioning.IssuerConfigFile, provisioning.GenesisFile, provisioning.IssuerAuthorityFile, provisioning.EnrollmentCertificateFile} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, provisioning.IssuerWrappingKeyFile), wrappingKey, 0o600))
	for index, key := range laterKeys {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("keys/issuer-wrapping-key-%d.pem", index)), key, 0o600))
	}
	require.NoError(t, config.SaveTrust(filepath.Join(directory, provisioning.TrustFile), trust))
	return directory
}

func installIssuerFiles(t *testing.T, outputDirectory string, trust *config.Trust, wrappingKey []byte, laterKeys ...[]byte) {
	runInstallFiles(t, createCompanyDirectory(t, trust, wrappingKey, laterKeys...), outputDirectory)
}

func runInstallFiles(t *testing.T, directory, outputDirectory string) {
	output, err := exec.CommandContext(t.Context(), filepath.Join(repositoryRoot, "deploy/install-files"), "issuer", directory, outputDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestInstallFilesKeepsLaterMemberListAndEarlierWrappingKey(t *testing.T) {
	first, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	members, err := membership.DecodeMemberList(wire.Encode(&wire.MemberList{
		FormatVersion: wire.FormatVersion, Members: first.Members.Members, Version: 1, EarlierDigests: [][]byte{first.Members.Digest[:]},
	}))
	require.NoError(t, err)
	later, restored := &config.Trust{ClusterID: first.ClusterID, Members: members}, &config.Trust{ClusterID: wire.Digest{1}, Members: first.Members}
	var keys [2][]byte
	for index := range keys {
		key, err := envelope.NewPrivateWrappingKey(rand.Reader)
		require.NoError(t, err)
		keys[index] = key.Encode()
	}
	outputDirectory := t.TempDir()
	installIssuerFiles(t, outputDirectory, first, keys[0])
	for _, step := range []struct{ installed, expected *config.Trust }{{later, later}, {first, later}, {restored, restored}} {
		installIssuerFiles(t, outputDirectory, step.installed, keys[1])
		actual, err := config.LoadTrust(filepath.Join(outputDirectory, provisioning.TrustFile))
		require.NoError(t, err)
		require.Equal(t, step.expected.ClusterID, actual.ClusterID)
		require.Equal(t, step.expected.Members.Digest, actual.Members.Digest)
		actualKeys, err := os.ReadFile(filepath.Join(outputDirectory, provisioning.IssuerWrappingKeyFile))
		require.NoError(t, err)
		require.Equal(t, keys[1], actualKeys, "a damaged key of the host must not stop the issuer")
	}
	installIssuerFiles(t, outputDirectory, restored, slices.Concat(keys[0], keys[1]))
	archivePaths, err := filepath.Glob(filepath.Join(outputDirectory, provisioning.IssuerWrappingKeyFile+".replaced-*"))
	require.NoError(t, err)
	require.Len(t, archivePaths, 1)
	archivedKey, err := os.ReadFile(archivePaths[0])
	require.NoError(t, err)
	require.Equal(t, keys[0], archivedKey)
}

func TestInstallFilesIncludesWrappingKeyOfNewRoot(t *testing.T) {
	trust, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	outputDirectory := t.TempDir()
	for range 2 {
		installIssuerFiles(t, outputDirectory, trust, []byte("first\n"), []byte("later\n"))
	}
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "keys/issuer-wrapping-key*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	actual, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, "first\nlater\n", string(actual))
}

func TestInstallFilesAfterLossOfCompanyKeys(t *testing.T) {
	directory, outputDirectory := t.TempDir(), t.TempDir()
	hostKeyPath := filepath.Join(outputDirectory, provisioning.IssuerWrappingKeyFile)
	writeFile := func(path, content string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	requireResult := func(expectedExitStatus int, expectedHostKey string) {
		command := exec.CommandContext(t.Context(), filepath.Join(repositoryRoot, "deploy/install-files"), "issuer", directory, outputDirectory)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitStatus, command.ProcessState.ExitCode(), string(output))
		actual, err := os.ReadFile(hostKeyPath)
		require.NoError(t, err)
		require.Equal(t, expectedHostKey, string(actual))
	}
	writeFile(hostKeyPath, "first\n")
	for _, name := range []string{provisioning.IssuerConfigFile, provisioning.GenesisFile, provisioning.TrustFile, provisioning.EnrollmentCertificateFile, provisioning.IssuerAuthorityFile} {
		requireResult(1, "first\n")
		writeFile(filepath.Join(directory, name), "")
	}
	requireResult(1, "first\n")
	writeFile(filepath.Join(directory, "keys/issuer-wrapping-key-1.pem"), "later\n")
	requireResult(0, "later\n")
	archivePaths, err := filepath.Glob(hostKeyPath + ".replaced-*")
	require.NoError(t, err)
	require.Len(t, archivePaths, 1)
}

func TestInstallFilesCopiesKeySetsThatTheHostLacks(t *testing.T) {
	trust, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	directory, outputDirectory := createCompanyDirectory(t, trust, []byte("key\n")), t.TempDir()
	rules := "jwks_file = \"first keys.json\" # \"a\"\r\n  jwks_file='keys/second.json'\njwks_file = \"held.json\"\njwks_file = \"absent.json\"\n"
	for name, content := range map[string]string{provisioning.IssuerConfigFile: rules, "first keys.json": "source", "keys/second.json": "source", "held.json": "source"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "held.json"), []byte("host"), 0o600))
	runInstallFiles(t, directory, outputDirectory)
	for name, expected := range map[string]string{"first keys.json": "source", "keys/second.json": "source", "held.json": "host"} {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), name)
	}
}
