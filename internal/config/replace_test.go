package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileKeepsSymbolicLinks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data", "links"), PrivateDirectoryMode))
	// The ".." of the last link applies to data/links, and not to the name under which it is reached.
	for link, target := range map[string]string{"first": filepath.Join(directory, "alias", "second"), "alias": "data/links", "data/links/second": "../file", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, link)))
	}
	for _, content := range []string{"created", "replaced"} {
		require.NoError(t, ReplaceFile(filepath.Join(directory, "first"), []byte(content), PrivateFileMode))
		for _, name := range []string{"first", "data/file"} {
			stored, err := ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			require.Equal(t, content, string(stored))
		}
	}
	require.ErrorContains(t, ReplaceFile(filepath.Join(directory, "loop"), nil, PrivateFileMode), "symbolic links")
}

func TestReplaceFileKeepsOwner(t *testing.T) {
	// Without privileges, only the group can differ from that of a new file.
	owner := fileOwner{userID: 4242, groupID: 4243}
	if os.Geteuid() != 0 {
		groupIDs, err := os.Getgroups()
		require.NoError(t, err)
		groupIDs = append([]int{os.Getegid()}, groupIDs...)
		owner = fileOwner{userID: os.Geteuid(), groupID: groupIDs[len(groupIDs)-1]}
	}
	path := filepath.Join(t.TempDir(), "credential.pem")
	require.NoError(t, WriteFile(path, nil, PrivateFileMode))
	require.NoError(t, os.Chown(path, owner.userID, owner.groupID))
	require.NoError(t, ReplaceFile(path, []byte("renewed"), PrivateFileMode))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, owner, getFileOwner(info))
	require.Equal(t, PrivateFileMode, info.Mode())
}

func TestLinkOfAnotherUserLeadsOnlyToFileOfThatUser(t *testing.T) {
	const firstUserID, secondUserID = 4242, 4243
	require.NoError(t, checkLinkUsers([]int{0, os.Geteuid(), firstUserID}, firstUserID))
	require.ErrorIs(t, checkLinkUsers([]int{0, firstUserID}, secondUserID), fs.ErrPermission)
	require.ErrorIs(t, checkLinkUsers([]int{firstUserID}, 0), fs.ErrPermission)
}
