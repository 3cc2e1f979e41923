package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReplacedVersionIsNotWrittenAgain(t *testing.T) {
	disk := vfs.NewMem()
	directory, err := datadir.OpenDirectory(disk, "/data", datadir.Owner{})
	require.NoError(t, err)
	store, err := directory.OpenStore(nil)
	require.NoError(t, err)
	f := newCheckpointingFixture(t, store)
	var ciphertexts [][]byte
	for _, pattern := range []string{"first", "second", "third"} {
		ciphertexts = append(ciphertexts, bytes.Repeat([]byte(pattern), 100))
		f.applyOperations(wrapPut(&wire.Put{Key: testKey, Ciphertext: ciphertexts[len(ciphertexts)-1], DataKeyVersion: 1}))
	}

	require.NoError(t, store.Close())
	store, err = directory.OpenStore(nil)
	require.NoError(t, err)
	f.machine, err = Open(store, f.Genesis)
	require.NoError(t, err)
	content := disktest.MustReadFile(t, disk, "/data/current/state/0000000001.values")
	for index, ciphertext := range ciphertexts {
		require.Equal(t, 1, bytes.Count(content, ciphertext), "index=%d", index)
		require.Equal(t, ciphertext, f.requireRead(wire.Code_CODE_OK, f.owner, buildGet(testKey, uint64(index+1))).Value.Ciphertext)
	}
}
