package operations_test

import (
	"crypto/rand"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

func TestInstallFilesAdvisesNoRemovalOfOnlyCopyOfKey(t *testing.T) {
	trust, err := config.LoadTrust(filepath.Join(repositoryRoot, "internal/cli/backup/testdata/format-1/trust.toml"))
	require.NoError(t, err)
	encrypter, err := keyfile.NewPassphraseEncrypter([]byte("a long random passphrase"))
	require.NoError(t, err)
	var plain, encrypted, headerless [2][]byte
	for index := range plain {
		key, err := envelope.NewPrivateWrappingKey(rand.Reader)
		require.NoError(t, err)
		plain[index] = key.Encode()
		encrypted[index] = encrypter.EncryptKeys(plain[index])
		headerless[index] = regexp.MustCompile(`Public-Key: .*\n\n`).ReplaceAll(encrypted[index], nil) // As of v0.4.0.
	}
	bothKeys := encrypter.EncryptKeys(slices.Concat(plain[1], plain[0]))
	for name, test := range map[string]struct {
		installed, replacement []byte
		isRemovalAdvised       bool
	}{
		"first encryption":            {plain[0], encrypted[0], true},
		"kept key":                    {encrypted[0], bothKeys, true},
		"lost key":                    {encrypted[0], encrypted[1], false},
		"lost unencrypted key":        {plain[0], encrypted[1], false},
		"lost earlier key":            {bothKeys, encrypted[1], false},
		"no headers":                  {headerless[0], headerless[1], false},
		"lost earlier key, no header": {slices.Concat(encrypted[1], headerless[0]), encrypted[1], false},
	} {
		outputDirectory := t.TempDir()
		installIssuerFiles(t, outputDirectory, trust, test.installed)
		directory := createCompanyDirectory(t, trust, test.replacement)
		scriptPath := filepath.Join(repositoryRoot, "deploy/install-files")
		output, err := exec.CommandContext(t.Context(), scriptPath, "issuer", directory, outputDirectory).CombinedOutput()
		require.NoError(t, err, string(output))
		require.Equal(t, test.isRemovalAdvised, strings.Contains(string(output), "remove it"), "%s: %s", name, output)
		require.Equal(t, !test.isRemovalAdvised, strings.Contains(string(output), "append it"), "%s: %s", name, output)
	}
}
