package datadir

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyKeyGeneratedAfterMoveShowsRecovery(t *testing.T) {
	buildKey := func(seed byte, generation uint64) SigningKey {
		privateKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
		return SigningKey{PrivateKey: privateKey, Chain: &wire.CertificateChain{Certificates: [][]byte{{1}}}, Generation: generation}
	}
	currentKey := buildKey(1, 5)
	for name, testCase := range map[string]struct {
		movedKey   SigningKey
		isExpected bool
	}{
		"earlier generation":   {buildKey(2, 4), true},
		"uninstalled key":      {buildKey(2, 5), true},
		"copy":                 {currentKey, false},
		"copy before rotation": {buildKey(2, 6), false},
	} {
		fileSystem := vfs.NewMem()
		saveKey := func(key SigningKey) {
			directory, err := OpenDirectory(fileSystem, "data", Owner{Member: "org1"})
			require.NoError(t, err)
			require.NoError(t, directory.SaveSigningKey(key))
			require.NoError(t, directory.Close())
		}
		saveKey(testCase.movedKey)
		movedPath, err := MoveAside(fileSystem, "data")
		require.NoError(t, err)
		hasKey := func() bool {
			return HasKeyAfterMove(fileSystem, "data", filepath.Base(movedPath), currentKey.PrivateKey[ed25519.SeedSize:])
		}
		require.False(t, hasKey(), name)
		saveKey(currentKey)
		require.Equal(t, testCase.isExpected, hasKey(), name)
	}
}
