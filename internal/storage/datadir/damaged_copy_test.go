package datadir

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// erasureCheckingFS fails t if a file is unlinked while it holds seed. If hasBadSectors is set, it refuses writes of
// partial pages, as ext4 does when it cannot read the page.
type erasureCheckingFS struct {
	vfs.FS
	t             *testing.T
	seed          []byte
	hasBadSectors bool
}

type badSectorFile struct{ vfs.File }

func (f *erasureCheckingFS) requireErased(name string) {
	content, _ := diskfile.ReadFile(f.FS, name)
	require.False(f.t, bytes.Contains(content, f.seed), "%s is unlinked with a key in it", name)
}

func (f *erasureCheckingFS) Remove(name string) error {
	f.requireErased(name)
	return f.FS.Remove(name)
}

func (f *erasureCheckingFS) Rename(oldName, newName string) error {
	f.requireErased(newName)
	return f.FS.Rename(oldName, newName)
}

func (f *erasureCheckingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && f.hasBadSectors {
		file = badSectorFile{file}
	}
	return file, err
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data)%diskfile.PageBytes != 0 {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func requireNoKeyFiles(t *testing.T, directory *Directory) {
	names, err := directory.fileSystem.List(directory.joinPath(keyDirectoryName))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestKeyWithBadSectorsIsErasedAndReported(t *testing.T) {
	key := buildSigningKey(1)
	disk := &erasureCheckingFS{FS: vfs.NewMem(), t: t, seed: key.PrivateKey.Seed()}
	directory := openDirectory(t, disk)
	require.NoError(t, directory.SaveSigningKey(key))
	disk.hasBadSectors = true
	require.NoError(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]))
	requireNoKeyFiles(t, directory)
	damagedPaths, err := directory.ScrubFiles()
	require.NoError(t, err)
	require.Len(t, damagedPaths, 2)
}

func TestFullDiskFreesNoBlockThatHoldsKey(t *testing.T) {
	key := buildSigningKey(1)
	for skipCount := 0; ; skipCount++ {
		disk := &erasureCheckingFS{FS: vfs.NewMem(), t: t, seed: key.PrivateKey.Seed()}
		injector := &disktest.FaultInjector{}
		directory := openDirectory(t, errorfs.Wrap(disk, injector))
		injector.ScheduleFault(disktest.NeedsSpace, skipCount, syscall.ENOSPC)
		err := directory.SaveSigningKey(key)
		if !injector.HasTriggered() {
			require.Positive(t, skipCount)
			return
		}
		require.ErrorIs(t, err, diskfile.ErrDiskFull)
		require.NoError(t, directory.SaveSigningKey(key))
		require.NoError(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]))
		requireNoKeyFiles(t, directory)
	}
}

func TestCopyWithDamagedInodeFailsNoStartOrErasure(t *testing.T) {
	key := buildSigningKey(1)
	for _, suffix := range []string{"", mirrorSuffix} {
		disk := vfs.NewMem()
		directory := openDirectory(t, disk)
		require.NoError(t, directory.SaveSigningKey(key))
		ownerPath := directory.joinPath(ownerFileName) + suffix
		keyPath := directory.getKeyPath(key.PrivateKey[ed25519.SeedSize:]) + suffix
		for _, expectedKeyCount := range []int{1, 0} {
			require.NoError(t, directory.Close())
			directory = openDirectory(t, disktest.DamageInode(disktest.DamageInode(disk, ownerPath), keyPath))
			keys, err := directory.LoadSigningKeys()
			require.NoError(t, err)
			require.Len(t, keys, expectedKeyCount)
			damagedPaths, _ := directory.ScrubFiles() // The rewrite fails.
			require.Len(t, damagedPaths, 2)
			require.NoError(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]))
			names := disktest.FindFilesContaining(t, disk, disk.PathDir(keyPath), key.PrivateKey.Seed())
			require.Equal(t, []string{disk.PathBase(keyPath)}, names)
		}
	}
}

func TestScrubRepeatsErasureThatDamageHasPrevented(t *testing.T) {
	key, injector := buildSigningKey(1), &disktest.FaultInjector{}
	directory := openDirectory(t, errorfs.Wrap(vfs.NewMem(), injector))
	require.NoError(t, directory.SaveSigningKey(key))
	injector.ScheduleFault(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpRename }, 0, syscall.EIO)
	require.NoError(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]))
	damagedPaths, err := directory.ScrubFiles()
	require.NoError(t, err)
	require.Len(t, damagedPaths, 1)
	requireNoKeyFiles(t, directory)
}

func TestFailedDirectorySyncOfErasureIsFatal(t *testing.T) {
	key, injector := buildSigningKey(1), &disktest.FaultInjector{}
	directory := openDirectory(t, errorfs.Wrap(vfs.NewMem(), injector))
	require.NoError(t, directory.SaveSigningKey(key))
	injector.ScheduleFault(func(operation errorfs.Op) bool {
		return disktest.IsSync(operation) && strings.HasSuffix(operation.Path, keyDirectoryName)
	}, 0, syscall.EIO)
	require.ErrorIs(t, directory.EraseSigningKey(key.PrivateKey[ed25519.SeedSize:]), diskfile.ErrFatal)
}

func TestStartOutlastsDamagedInodesOfBothKeyCopies(t *testing.T) {
	disk, key := vfs.NewMem(), buildSigningKey(1)
	directory := openDirectory(t, disk)
	require.NoError(t, directory.SaveSigningKey(key))
	require.NoError(t, directory.Close())
	path := directory.getKeyPath(key.PrivateKey[ed25519.SeedSize:])
	_, err := openDirectory(t, disktest.DamageInode(disktest.DamageInode(disk, path), path+mirrorSuffix)).LoadSigningKeys()
	require.NotErrorIs(t, err, diskfile.ErrCorrupt, "expected the data to stay for fsck")
	knownbugtest.ExpectFailure(t, `signing key file \S+: bad message$`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}
