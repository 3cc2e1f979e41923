package operations_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestInstallFilesAdvisesNoRemovalOfOnlyCopyOfKey(t *testing.T) {
	trust, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	encodeKey := func(body string) []byte {
		return []byte("-----BEGIN HEPTAD ENCRYPTED KEY-----\n" + body + "\n-----END HEPTAD ENCRYPTED KEY-----\n")
	}
	outputDirectory := t.TempDir()
	installIssuerFiles(t, outputDirectory, trust, encodeKey("AAAA"))
	directory := createCompanyDirectory(t, trust, encodeKey("BBBB"))
	scriptPath := filepath.Join(repositoryRoot, "deploy/install-files")
	output, err := exec.CommandContext(t.Context(), scriptPath, "issuer", directory, outputDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, string(output), "remove it") })
}
