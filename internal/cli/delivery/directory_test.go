package delivery

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

const testPrefix = "org1/default/"

func buildUpdate(isComplete bool, names ...string) Update {
	update := Update{IsComplete: isComplete}
	for _, name := range names {
		update.Entries = append(update.Entries, secretfile.Entry{Name: name, Value: []byte("secret")})
	}
	return update
}

func applyUpdate(directory *Directory, update Update) map[string]FileAction {
	actions := map[string]FileAction{}
	for _, event := range directory.Apply(update) {
		actions[event.Name] = event.Action
	}
	return actions
}

func TestDirectoryChangesOnlyItsOwnFiles(t *testing.T) {
	parent := t.TempDir()
	output := filepath.Join(parent, "output")
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(output, "foreign"), []byte("original"), 0o644))
	require.NoError(t, os.Symlink(parent, filepath.Join(output, "link")))

	require.Equal(t, map[string]FileAction{
		"a": FileWritten, "b/c": FileWritten, "a/x": FileFailed, "foreign": FileFailed, "link/x": FileFailed, "../x": FileFailed, manifestPath: FileFailed,
	}, applyUpdate(directory, buildUpdate(true, "a", "b/c", "a/x", "foreign", "link/x", "../x", manifestPath)))
	require.NoFileExists(t, filepath.Join(parent, "x"))
	info, err := os.Stat(filepath.Join(output, "b/c"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	// The write of "a/x" is still pending.
	require.Equal(t, map[string]FileAction{"a": FileRemoved, "a/x": FileWritten},
		applyUpdate(directory, Update{RemovedNames: []string{"a", "foreign", "link/x", "../x", manifestPath}}))
	_, err = OpenDirectory(output, testPrefix, PrivateAccess)
	require.ErrorContains(t, err, "another process")
	require.NoError(t, directory.Close())

	_, err = OpenDirectory(output, "org1/other/", PrivateAccess)
	require.ErrorContains(t, err, "holds the keys of org1/default/")
	directory, err = OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	require.Equal(t, map[string]FileAction{"b/c": FileRemoved}, applyUpdate(directory, buildUpdate(true, "a/x")))
	require.NoDirExists(t, filepath.Join(output, "b"))
	content, err := os.ReadFile(filepath.Join(output, "foreign"))
	require.NoError(t, err)
	require.Equal(t, "original", string(content))
}

func TestReplacementLeavesAnOpenFileIntact(t *testing.T) {
	output := t.TempDir()
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	directory.Apply(buildUpdate(true, "a"))
	file, err := os.Open(filepath.Join(output, "a"))
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, map[string]FileAction{"a": FileWritten}, applyUpdate(directory, Update{Entries: []secretfile.Entry{{Name: "a", Value: []byte("new")}}}))
	var content bytes.Buffer
	_, err = content.ReadFrom(file)
	require.NoError(t, err)
	require.Equal(t, "secret", content.String())
}

func buildNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("name-%05d", index))
	}
	return names
}

func TestFailedFileDoesNotAffectItsBatch(t *testing.T) {
	output, names := t.TempDir(), buildNames(100)
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	require.Len(t, directory.Apply(buildUpdate(true, names[50])), 1)
	blockedPath := filepath.Join(output, names[50])
	require.NoError(t, os.Remove(blockedPath))
	require.NoError(t, os.Mkdir(blockedPath, directoryMode))

	actions := applyUpdate(directory, buildUpdate(true, names...))
	require.Equal(t, FileFailed, actions[names[50]])
	require.NoError(t, os.Remove(blockedPath))
	require.Equal(t, map[string]FileAction{names[50]: FileWritten}, applyUpdate(directory, Update{}))
	for _, name := range names {
		require.True(t, directory.hasContent(name, []byte("secret")), name)
	}
	unfinished, err := os.ReadDir(filepath.Join(output, temporaryDirectory))
	require.NoError(t, err)
	require.Empty(t, unfinished)
}

func BenchmarkFirstUpdate(b *testing.B) {
	update := buildUpdate(true, buildNames(10_000)...)
	for b.Loop() {
		directory, err := OpenDirectory(b.TempDir(), testPrefix, PrivateAccess)
		require.NoError(b, err)
		require.Len(b, directory.Apply(update), len(update.Entries))
		require.NoError(b, directory.Close())
	}
}

func TestUpdateRepairsTheDirectory(t *testing.T) {
	for _, removedPath := range []string{temporaryDirectory, StateDirectory, "b", "."} {
		output := filepath.Join(t.TempDir(), "output")
		directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
		require.NoError(t, err)
		directory.Apply(buildUpdate(true, "a", "b/c"))
		require.NoError(t, os.RemoveAll(filepath.Join(output, removedPath)))
		directory.Apply(Update{Entries: []secretfile.Entry{{Name: "a", Value: []byte("new")}}})
		requireContent(t, filepath.Join(output, "a"), "new")
		directory.Apply(Update{})
		requireContent(t, filepath.Join(output, "b/c"), "secret")
		_, err = OpenDirectory(output, testPrefix, PrivateAccess)
		require.ErrorContains(t, err, "another process")
		require.NoError(t, directory.Close())

		directory, err = OpenDirectory(output, testPrefix, PrivateAccess)
		require.NoError(t, err)
		require.Equal(t, map[string]FileAction{"a": FileRemoved, "b/c": FileRemoved}, applyUpdate(directory, buildUpdate(true)), removedPath)
		require.NoError(t, directory.Close())
	}
}

func TestIdleUpdateUndoesALocalEdit(t *testing.T) {
	output := t.TempDir()
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	directory.Apply(buildUpdate(true, "a", "b"))
	require.NoError(t, os.WriteFile(filepath.Join(output, "a"), []byte("edited"), fileMode))
	require.Equal(t, map[string]FileAction{"a": FileWritten}, applyUpdate(directory, Update{}))
	requireContent(t, filepath.Join(output, "a"), "secret")
}

func TestReplacedFileKeepsItsOwner(t *testing.T) {
	output := t.TempDir()
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	directory.Apply(buildUpdate(true, "a"))
	userID := cmp.Or(os.Getuid(), 1234) // Only root can give a file away.
	require.NoError(t, os.Chown(filepath.Join(output, "a"), userID, -1))
	require.Equal(t, map[string]FileAction{"a": FileWritten}, applyUpdate(directory, Update{Entries: []secretfile.Entry{{Name: "a", Value: []byte("new")}}}))
	info, err := os.Stat(filepath.Join(output, "a"))
	require.NoError(t, err)
	require.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid)
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

// After a crash, a file that the manifest no longer lists would never be removed.
func TestManifestListsAFileUntilItsRemovalIsDurable(t *testing.T) {
	output := t.TempDir()
	directory, err := OpenDirectory(output, testPrefix, PrivateAccess)
	require.NoError(t, err)
	defer directory.Close()
	directory.Apply(buildUpdate(true, "a/b/c", "a/d", "e"))
	var syncedNames []string
	directory.syncFile = func(*os.File) error { return syscall.EIO }
	require.Equal(t, map[string]FileAction{"a/b/c": FileFailed, "e": FileFailed}, applyUpdate(directory, Update{RemovedNames: []string{"a/b/c", "e"}}))
	requireContent(t, filepath.Join(output, manifestPath), `{"version":1,"prefix":"org1/default/","names":["a/b/c","a/d","e"]}`)

	directory.syncFile = func(file *os.File) error {
		syncedNames = append(syncedNames, filepath.Base(file.Name()))
		return nil
	}
	require.Equal(t, map[string]FileAction{"a/b/c": FileRemoved, "e": FileRemoved}, applyUpdate(directory, Update{}))
	require.Equal(t, []string{"a", ".", StateDirectory}, syncedNames)
}
