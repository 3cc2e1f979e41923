package datadir

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const testPath = "/replica/data"

var testOwner = Owner{ClusterID: wire.Digest{1}, Member: "acme"}

func openDirectory(t testing.TB, fileSystem vfs.FS) *Directory {
	directory, err := OpenDirectory(fileSystem, testPath, testOwner)
	require.NoError(t, err)
	return directory
}

func buildSigningKey(generation byte) SigningKey {
	return SigningKey{
		PrivateKey: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{generation}, ed25519.SeedSize)),
		Chain:      &wire.CertificateChain{Certificates: [][]byte{{generation}, {2, 3}}},
		Generation: uint64(generation),
	}
}

func TestDirectoryIsLockedAndPinned(t *testing.T) {
	path := t.TempDir() + "/nested/data/"
	directory, err := OpenDirectory(vfs.Default, path, testOwner)
	require.NoError(t, err)
	_, err = OpenDirectory(vfs.Default, path, testOwner)
	require.ErrorIs(t, err, ErrLocked)
	_, err = MoveAside(vfs.Default, path)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, directory.Close())
	for _, owner := range []Owner{{ClusterID: wire.Digest{2}, Member: testOwner.Member}, {ClusterID: testOwner.ClusterID, Member: "other"}} {
		_, err = OpenDirectory(vfs.Default, path, owner)
		require.ErrorIs(t, err, ErrWrongOwner)
	}
}

func TestMoveAsideKeepsCorruptDataAndLeavesEmptyDisk(t *testing.T) {
	path := t.TempDir()
	for _, damage := range []func(path string){
		func(path string) { disktest.FlipBit(t, vfs.Default, path, 20) },
		func(path string) { require.NoError(t, os.Remove(path)) },
	} {
		directory, err := OpenDirectory(vfs.Default, path, testOwner)
		require.NoError(t, err)
		keys, err := directory.LoadSigningKeys()
		require.NoError(t, err)
		require.Empty(t, keys)
		require.NoError(t, directory.SaveSigningKey(buildSigningKey(1)))
		require.NoError(t, directory.Close())

		damage(directory.joinPath(ownerFileName))
		damage(directory.joinPath(ownerFileName + mirrorSuffix))
		_, err = OpenDirectory(vfs.Default, path, testOwner)
		require.ErrorIs(t, err, diskfile.ErrCorrupt)
		movedPath, err := MoveAside(vfs.Default, path)
		require.NoError(t, err)
		names, err := vfs.Default.List(movedPath + "/" + keyDirectoryName)
		require.NoError(t, err)
		require.Len(t, names, 2)
	}
}

func TestSigningKeyFileIsPrivateCheckedAndOverwritten(t *testing.T) {
	directory, err := OpenDirectory(vfs.Default, t.TempDir(), testOwner)
	require.NoError(t, err)
	defer directory.Close()
	require.Error(t, directory.SaveSigningKey(SigningKey{}))
	key := buildSigningKey(7)
	publicKey := key.PrivateKey[ed25519.SeedSize:]
	keyPath := directory.getKeyPath(publicKey)
	linkPaths := map[string]string{
		keyPath:                directory.joinPath("link"),
		keyPath + mirrorSuffix: directory.joinPath("mirror-link"),
	}
	require.NoError(t, directory.SaveSigningKey(key))
	var info os.FileInfo
	for path, linkPath := range linkPaths {
		info, err = os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		disktest.FlipBit(t, vfs.Default, path, 30)
		require.NoError(t, os.Link(path, linkPath))
	}
	_, err = directory.LoadSigningKeys()
	require.ErrorIs(t, err, diskfile.ErrCorrupt)

	require.NoError(t, directory.EraseSigningKey(publicKey))
	require.NoError(t, directory.EraseSigningKey(publicKey))
	for path, linkPath := range linkPaths {
		require.NoFileExists(t, path)
		require.Equal(t, make([]byte, info.Size()), disktest.MustReadFile(t, vfs.Default, linkPath))
	}
}

func TestSigningKeysSurvivePowerCutAtEveryOperation(t *testing.T) {
	first, second := buildSigningKey(1), buildSigningKey(2)
	expectedAfterStep := [][]uint64{nil, {1}, {1, 2}, {2}}
	images := disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
		directory := openDirectory(t, fileSystem)
		require.NoError(t, directory.SaveSigningKey(first))
		completeStep()
		require.NoError(t, directory.SaveSigningKey(second))
		completeStep()
		require.NoError(t, directory.EraseSigningKey(first.PrivateKey[ed25519.SeedSize:]))
		completeStep()
	})
	for _, image := range images {
		directory := openDirectory(t, image.Disk)
		keys, err := directory.LoadSigningKeys()
		require.NoError(t, err)
		var generations []uint64
		for _, key := range keys {
			expected := buildSigningKey(byte(key.Generation))
			require.Equal(t, expected.PrivateKey, key.PrivateKey)
			require.Equal(t, expected.Chain.Certificates, key.Chain.Certificates)
			generations = append(generations, key.Generation)
		}
		slices.Sort(generations)
		require.Contains(t, expectedAfterStep[image.CompletedSteps:min(image.CompletedSteps+2, len(expectedAfterStep))], generations)
		damagedPaths, err := directory.ScrubFiles()
		require.NoError(t, err)
		require.Empty(t, damagedPaths)
		names, err := image.Disk.List(directory.joinPath(keyDirectoryName))
		require.NoError(t, err)
		require.Len(t, names, 2*len(keys))
	}
}
