package delivery

import (
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

func TestParseFileAccess(t *testing.T) {
	group, err := user.LookupGroupId("0")
	require.NoError(t, err)
	for flags, expected := range map[[2]string]FileAccess{
		{"", ""}: PrivateAccess, {"444", ""}: {0o444, unchangedID}, {"", group.Name}: {0o640, 0}, {"0440", "2000"}: {0o440, 2000},
	} {
		access, err := ParseFileAccess(flags[0], flags[1])
		require.NoError(t, err)
		require.Equal(t, expected, access)
	}
	for _, flags := range [][2]string{{"0648"}, {"4755"}, {"0040"}, {"0666"}, {"u=r"}, {"", "-1"}, {"", "no such group"}} {
		_, err := ParseFileAccess(flags[0], flags[1])
		require.Error(t, err, flags)
	}
}

// selectAssignableGroup prefers a group other than the one that new files get.
func selectAssignableGroup(t *testing.T) int {
	if os.Geteuid() == 0 {
		return 2000
	}
	groupIDs, err := os.Getgroups()
	require.NoError(t, err)
	for _, groupID := range groupIDs {
		if groupID != os.Getegid() {
			return groupID
		}
	}
	return os.Getegid()
}

func TestAccessAppliesToAllFilesAndOnlyToNewDirectories(t *testing.T) {
	shared := FileAccess{mode: 0o440, groupID: selectAssignableGroup(t)}
	synchronize := func(output string, access FileAccess) (blockingPaths []string) {
		directory, err := OpenDirectory(output, testPrefix, access)
		require.NoError(t, err)
		defer directory.Close()
		update := Update{IsComplete: true, Entries: []secretfile.Entry{{Name: "a/b/key", Value: []byte("value")}}}
		require.Equal(t, []FileEvent{{Name: "a/b/key", Action: FileWritten}}, directory.Apply(update))
		require.Empty(t, directory.Apply(update))
		return directory.ListBlockingDirectories()
	}
	requireModes := func(output string, expected map[string]fs.FileMode) {
		for name, mode := range expected {
			info, err := os.Stat(filepath.Join(output, name))
			require.NoError(t, err)
			require.Equal(t, mode, info.Mode().Perm(), name)
			if mode&0o040 != 0 {
				require.EqualValues(t, shared.groupID, info.Sys().(*syscall.Stat_t).Gid, name)
			}
		}
	}
	created, existing := filepath.Join(t.TempDir(), "parent/output"), filepath.Join(t.TempDir(), "output")
	require.Empty(t, synchronize(created+"/", shared))
	requireModes(created, map[string]fs.FileMode{"..": 0o750, ".": 0o750, "a": 0o750, "a/b": 0o750, "a/b/key": 0o440, StateDirectory: 0o700})
	require.Empty(t, synchronize(created, PrivateAccess))
	requireModes(created, map[string]fs.FileMode{"a/b/key": 0o600})

	synchronize(existing, PrivateAccess)
	require.Equal(t, []string{existing, existing + "/a", existing + "/a/b"}, synchronize(existing, shared))
	requireModes(existing, map[string]fs.FileMode{".": 0o700, "a/b/key": 0o440})
}
