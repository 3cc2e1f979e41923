package datadir

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

func TestStartRepairsOwnerAndKeyFileFromEitherCopy(t *testing.T) {
	for name, damage := range map[string]func(disk vfs.FS, path string){
		"flipped bit": func(disk vfs.FS, path string) { disktest.FlipBit(t, disk, path, 30) },
		"truncated":   func(disk vfs.FS, path string) { require.NoError(t, diskfile.WriteFileAtomically(disk, path, nil)) },
		"removed":     func(disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	} {
		disk, key := vfs.NewMem(), buildSigningKey(1)
		directory := openDirectory(t, disk)
		require.NoError(t, directory.SaveSigningKey(key))
		keyPath := directory.getKeyPath(key.PrivateKey[ed25519.SeedSize:])
		// Each round depends on the previous one's repair.
		for _, suffix := range []string{"", mirrorSuffix, ""} {
			require.NoError(t, directory.Close())
			expectedPaths := []string{directory.joinPath(ownerFileName) + suffix, keyPath + suffix}
			for _, path := range expectedPaths {
				damage(disk, path)
			}
			directory = openDirectory(t, disk)
			keys, err := directory.LoadSigningKeys()
			require.NoError(t, err, name)
			require.Len(t, keys, 1, name)
			require.Equal(t, key.PrivateKey, keys[0].PrivateKey, name)
			if name == "removed" && suffix == mirrorSuffix {
				expectedPaths = nil
			}
			damagedPaths, err := directory.ScrubFiles()
			require.NoError(t, err, name)
			require.Equal(t, expectedPaths, damagedPaths, name)
		}
		require.NoError(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]))
		require.Empty(t, disktest.FindFilesContaining(t, disk, directory.joinPath(keyDirectoryName), key.PrivateKey.Seed()))
	}
}

func TestOwnerMirrorStillRefusesAnotherReplica(t *testing.T) {
	disk := vfs.NewMem()
	directory := openDirectory(t, disk)
	require.NoError(t, directory.Close())
	require.NoError(t, disk.Remove(directory.joinPath(ownerFileName)))
	_, err := OpenDirectory(disk, testPath, Owner{ClusterID: testOwner.ClusterID, Member: "other"})
	require.ErrorIs(t, err, ErrWrongOwner)
}

// Releases without mirrors erase every *.tmp beside the keys at their start, and retire only *.key.
func TestKeyMirrorHasNameThatEarlierReleasesErase(t *testing.T) {
	disk := vfs.NewMem()
	directory := openDirectory(t, disk)
	require.NoError(t, directory.SaveSigningKey(buildSigningKey(1)))
	names, err := disk.List(directory.joinPath(keyDirectoryName))
	require.NoError(t, err)
	require.Len(t, names, 2)
	for _, name := range names {
		require.True(t, strings.HasSuffix(name, ".key") || strings.HasSuffix(name, ".tmp"), name)
	}
}

// A misdirected write leaves a valid file with the content of another key file.
func TestKeyFileWithContentOfAnotherKeyIsRepairedFromItsMirror(t *testing.T) {
	disk, damagedKey, otherKey := vfs.NewMem(), buildSigningKey(1), buildSigningKey(2)
	directory := openDirectory(t, disk)
	require.NoError(t, directory.SaveSigningKey(damagedKey))
	require.NoError(t, directory.SaveSigningKey(otherKey))
	expectedKeys, err := directory.LoadSigningKeys()
	require.NoError(t, err)
	damagedPath := directory.getKeyPath(damagedKey.PrivateKey[ed25519.SeedSize:])
	otherContent, err := diskfile.ReadFile(disk, directory.getKeyPath(otherKey.PrivateKey[ed25519.SeedSize:]))
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	require.NoError(t, diskfile.WriteFileAtomically(disk, damagedPath, otherContent))

	directory = openDirectory(t, disk)
	actualKeys, err := directory.LoadSigningKeys()
	require.NoError(t, err)
	damagedPaths, err := directory.ScrubFiles()
	require.NoError(t, err)
	require.Equal(t, []string{damagedPath}, damagedPaths)
	require.Equal(t, expectedKeys, actualKeys)
	keyDirectory := directory.joinPath(keyDirectoryName)
	require.Len(t, disktest.FindFilesContaining(t, disk, keyDirectory, damagedKey.PrivateKey.Seed()), 2)

	for _, path := range []string{damagedPath, damagedPath + mirrorSuffix} {
		require.NoError(t, diskfile.WriteFileAtomically(disk, path, otherContent))
	}
	_, err = directory.LoadSigningKeys()
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}
