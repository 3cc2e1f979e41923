package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

func TestInstallFilesNamesOwnCompanyInCopiedTrustFile(t *testing.T) {
	trust, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	trust.Company = "org1"
	directory, outputDirectory := createCompanyDirectory(t, trust, []byte("key\n")), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, provisioning.IssuerConfigFile), []byte("company = \"org_2\" # Ours.\n"), 0o600))
	// The sed of macOS takes the argument after -i as a suffix, so this one refuses the option.
	sedPath, err := exec.LookPath("sed")
	require.NoError(t, err)
	toolDirectory := t.TempDir()
	script := "#!/bin/sh\nfor argument; do case $argument in -*i*) exit 1 ;; esac; done\nexec '" + sedPath + "' \"$@\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(toolDirectory, "sed"), []byte(script), 0o700))
	t.Setenv("PATH", toolDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	runInstallFiles(t, directory, outputDirectory)
	for _, path := range []string{directory, outputDirectory} {
		actual, err := config.LoadTrust(filepath.Join(path, provisioning.TrustFile))
		require.NoError(t, err)
		require.Equal(t, "org_2", actual.Company)
		require.Equal(t, trust.Members.Digest, actual.Members.Digest)
	}
}
