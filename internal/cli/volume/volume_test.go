package volume_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/volume"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

func createDataDirectory(t *testing.T, key string) (directory string, archive []byte) {
	directory = filepath.Join(t.TempDir(), "replica")
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"LOCK": {}, "current/keys/1": {Data: []byte(key)}, "current/wal": {Mode: fs.ModeDir}}))
	var output bytes.Buffer
	require.NoError(t, volume.ExportDirectory(directory, &output))
	return directory, output.Bytes()
}

func requireKey(t *testing.T, directory, expected string) {
	content, err := os.ReadFile(filepath.Join(directory, "current/keys/1"))
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
	require.DirExists(t, filepath.Join(directory, "current/wal"))
}

func TestImportReplacesOnlyOnRequestAndDeletesNothing(t *testing.T) {
	_, archive := createDataDirectory(t, "new")
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent") + "/"} {
		_, err := volume.ImportDirectory(directory, bytes.NewReader(archive), false)
		require.NoError(t, err)
		requireKey(t, directory, "new")
	}
	directory, _ := createDataDirectory(t, "old")
	_, err := volume.ImportDirectory(directory, bytes.NewReader(archive), false)
	require.ErrorIs(t, err, fs.ErrExist)
	previousPath, err := volume.ImportDirectory(directory, bytes.NewReader(archive), true)
	require.NoError(t, err)
	requireKey(t, directory, "new")
	requireKey(t, previousPath, "old")
}

func TestDirectoryOfARunningServerIsRefused(t *testing.T) {
	directory, archive := createDataDirectory(t, "key")
	lock, err := vfs.Default.Lock(filepath.Join(directory, "LOCK"))
	require.NoError(t, err)
	defer lock.Close()
	require.ErrorContains(t, volume.ExportDirectory(directory, io.Discard), "stop its server")
	_, err = volume.ImportDirectory(directory, bytes.NewReader(archive), true)
	require.ErrorContains(t, err, "stop its server")
}

func TestDamagedArchiveChangesNothing(t *testing.T) {
	directory, archive := createDataDirectory(t, "intact")
	damagedArchives := [][]byte{bytes.Replace(archive, []byte("intact"), []byte("broken"), 1), archive[:len(archive)-1]}
	for length := 0; length < len(archive); length += 211 {
		damagedArchives = append(damagedArchives, archive[:length])
	}
	for _, damaged := range damagedArchives {
		_, err := volume.ImportDirectory(directory, bytes.NewReader(damaged), true)
		require.ErrorIs(t, err, volume.ErrInvalidArchive)
	}
	requireKey(t, directory, "intact")
	entries, err := os.ReadDir(filepath.Dir(directory))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func FuzzImportStaysInItsDirectory(f *testing.F) {
	f.Add("a/b", byte(tar.TypeReg))
	f.Add("../outside", byte(tar.TypeReg))
	f.Add("link", byte(tar.TypeSymlink))
	f.Fuzz(func(t *testing.T, name string, entryType byte) {
		var input bytes.Buffer
		stream := gzip.NewWriter(&input)
		archive := tar.NewWriter(stream)
		_ = archive.WriteHeader(&tar.Header{Name: name, Typeflag: entryType, Linkname: ".."}) // An invalid header is omitted.
		_ = archive.WriteHeader(&tar.Header{Name: "link/file", Typeflag: tar.TypeReg})
		require.NoError(t, stream.Close())
		parent := t.TempDir()
		_, _ = volume.ImportDirectory(filepath.Join(parent, "output"), &input, false)
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		for _, entry := range entries {
			require.Equal(t, "output", entry.Name())
		}
	})
}

func TestInstallTrustKeepsOnlyALaterListOfTheSameCluster(t *testing.T) {
	genesis := pkitest.NewCluster(pkitest.Options{Time: time.Now()}).Genesis
	first, err := config.NewTrust(genesis, genesis.Epoch.MemberList).Encode()
	require.NoError(t, err)
	digest := bytes.Repeat([]byte("1"), 64)
	later := append([]byte("earlier_member_lists = ['"+string(digest)+"']\n"), first...)
	restored := bytes.Replace(first, []byte(genesis.ClusterID.String()), digest, 1)
	sourcePath, outputPath := filepath.Join(t.TempDir(), "trust.toml"), filepath.Join(t.TempDir(), "trust.toml")
	var versions []uint64
	for _, content := range [][]byte{first, later, first, restored} {
		require.NoError(t, os.WriteFile(sourcePath, content, config.PublicFileMode))
		require.NoError(t, volume.InstallTrust(sourcePath, outputPath))
		installed, err := config.LoadTrust(outputPath)
		require.NoError(t, err)
		versions = append(versions, installed.Members.Version)
	}
	require.Equal(t, []uint64{0, 1, 1, 0}, versions)
}
