package volume

import (
	"archive/tar"
	"io"
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// unreadableFileFS fails each read of the file with the given name.
type unreadableFileFS struct {
	fs.FS
	name string
}

type unreadableFile struct{ fs.File }

func (f unreadableFileFS) Open(name string) (fs.File, error) {
	file, err := f.FS.Open(name)
	if name == f.name {
		file = unreadableFile{file}
	}
	return file, err
}

func (unreadableFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func TestExportOmitsOnlyUnreadableTemporaryFiles(t *testing.T) {
	const segment, mirror, otherMirror = "wal/1.wal", "wal/1.mirror.wal.tmp", "wal/2.mirror.wal.tmp"
	files := fstest.MapFS{segment: {Data: []byte{1}}, mirror: {Data: []byte{1}}, otherMirror: {Data: []byte{2}}}
	exported := exportedFS{unreadableFileFS{FS: files, name: mirror}}
	require.NoError(t, tar.NewWriter(io.Discard).AddFS(exported))
	names, err := fs.Glob(exported, "wal/*")
	require.NoError(t, err)
	require.Equal(t, []string{segment, otherMirror}, names)

	exported = exportedFS{unreadableFileFS{FS: files, name: segment}}
	require.ErrorIs(t, tar.NewWriter(io.Discard).AddFS(exported), syscall.EIO)
}
