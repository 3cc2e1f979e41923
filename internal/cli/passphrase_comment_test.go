package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommentLineIsNoPassphrase(t *testing.T) {
	const passphrase = "#the actual passphrase"
	flags := encryptionFlags{passphrasePath: filepath.Join(t.TempDir(), "passphrase")}
	for _, comment := range []string{"# Heptad root passphrase", "Passphrase of the root:"} {
		require.NoError(t, os.WriteFile(flags.passphrasePath, []byte(comment+"\n"+passphrase+"\n"), 0o600))
		_, err := flags.readPassphrase()
		require.ErrorContains(t, err, "2 non-empty lines")
		require.NotContains(t, err.Error(), passphrase)
	}
	require.NoError(t, os.WriteFile(flags.passphrasePath, []byte("\n"+passphrase+"\r\n\n"), 0o600))
	actual, err := flags.readPassphrase()
	require.NoError(t, err)
	require.Equal(t, passphrase, string(actual))
}
