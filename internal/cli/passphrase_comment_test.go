package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestCommentLineIsNoPassphrase(t *testing.T) {
	const comment = "# Heptad root passphrase"
	flags := encryptionFlags{passphrasePath: filepath.Join(t.TempDir(), "passphrase")}
	require.NoError(t, os.WriteFile(flags.passphrasePath, []byte(comment+"\nthe actual passphrase\n"), 0o600))
	passphrase, err := flags.readPassphrase() // A refusal is correct too.
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, comment, string(passphrase), err) })
}
