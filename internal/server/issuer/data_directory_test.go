package issuer

import (
	"io/fs"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDataDirectoryOfAnotherOwnerMustOnlyExcludeOtherUsers(t *testing.T) {
	directory, refuseChange := t.TempDir(), func(string, fs.FileMode) error { return fs.ErrPermission }
	require.NoError(t, os.Chmod(directory, 0o770))
	require.NoError(t, createPrivateDirectory(directory, refuseChange))
	require.NoError(t, os.Chmod(directory, 0o775))
	require.ErrorContains(t, createPrivateDirectory(directory, refuseChange), "name a subdirectory")
}

type unreadableParentFileSystem struct{ vfs.FS }

func (f unreadableParentFileSystem) OpenDir(name string) (vfs.File, error) {
	if name == "/parent" {
		return nil, fs.ErrPermission
	}
	return f.FS.OpenDir(name)
}

func TestStoreOpensBelowUnreadableParent(t *testing.T) {
	disk := unreadableParentFileSystem{vfs.NewMem()}
	require.NoError(t, disk.MkdirAll("/parent/issuer", 0o700))
	opened, err := openStore(disk, "/parent/issuer", wire.Digest{}, "org1", discardLogger)
	require.NoError(t, err)
	require.NoError(t, opened.close())
}
