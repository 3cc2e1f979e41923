package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestDirectory(t *testing.T) *Directory {
	directory, err := OpenDirectory(t.TempDir(), testPrefix, PrivateAccess)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func TestEditThatKeepsSizeAndModificationTimeIsRepaired(t *testing.T) {
	t.Parallel()
	directory, pastTime := openTestDirectory(t), time.Now().Add(-time.Hour)
	getPath := func(name string) string { return filepath.Join(directory.path, name) }
	writeOldCopy := func(name string) {
		require.NoError(t, os.WriteFile(getPath(name), []byte("former"), fileMode))
		require.NoError(t, os.Chtimes(getPath(name), pastTime, pastTime))
	}
	applyUpdate(directory, buildUpdate(true, "copied", "public", "parent/moved", "untouched"))
	require.NoError(t, os.Mkdir(getPath("backup"), directoryMode))
	writeOldCopy("backup/moved")
	time.Sleep(timestampMargin + 100*time.Millisecond)
	require.Empty(t, applyUpdate(directory, Update{}))

	writeOldCopy("copied")
	require.NoError(t, os.Chmod(getPath("public"), 0o644))
	require.NoError(t, os.RemoveAll(getPath("parent")))
	require.NoError(t, os.Rename(getPath("backup"), getPath("parent")))
	require.Equal(t, map[string]FileAction{"copied": FileWritten, "public": FileWritten, "parent/moved": FileWritten}, applyUpdate(directory, Update{}))
}

func TestRemovalPassesOverMissingParents(t *testing.T) {
	directory := openTestDirectory(t)
	applyUpdate(directory, buildUpdate(true, "tls/server/key"))
	require.NoError(t, os.RemoveAll(filepath.Join(directory.path, "tls/server")))
	require.Equal(t, map[string]FileAction{"tls/server/key": FileRemoved, "tls": FileWritten}, applyUpdate(directory, buildUpdate(true, "tls")))
}

func TestOverlongNameIsForgotten(t *testing.T) {
	directory, segment := openTestDirectory(t), strings.Repeat("x", 256)
	names := []string{"a/" + segment, "b/" + segment + "/key"}
	require.Equal(t, map[string]FileAction{names[0]: FileFailed, names[1]: FileFailed}, applyUpdate(directory, buildUpdate(true, names...)))
	applyUpdate(directory, buildUpdate(true))
	require.Equal(t, map[string]FileAction{"a": FileWritten, "b": FileWritten}, applyUpdate(directory, buildUpdate(true, "a", "b")))
}

func TestRestoredFileKeepsItsPathAgainstAConflictingKey(t *testing.T) {
	for _, removed := range []string{"a", ""} {
		directory := openTestDirectory(t)
		applyUpdate(directory, buildUpdate(true, "a/b"))
		require.Equal(t, map[string]FileAction{"a": FileFailed}, applyUpdate(directory, buildUpdate(false, "a")))
		require.NoError(t, os.RemoveAll(filepath.Join(directory.path, removed)))
		require.Equal(t, map[string]FileAction{"a": FileFailed, "a/b": FileWritten}, applyUpdate(directory, Update{}))
	}
}
