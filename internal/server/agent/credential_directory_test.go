package agent

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func buildFileInfo(t *testing.T, userID, groupID uint32, mode fs.FileMode) fs.FileInfo {
	info, err := fstest.MapFS{"file": {Mode: mode, Sys: &syscall.Stat_t{Uid: userID, Gid: groupID, Nlink: 1}}}.Stat("file")
	require.NoError(t, err)
	return info
}

// A hard link has a count of 1 once a renewal has replaced its other name.
func TestCredentialFileMustBeReadableByWritersOfItsDirectory(t *testing.T) {
	const workload, victim = 61001, 61002
	for name, example := range map[string]struct {
		directory, file fs.FileInfo
		isAccepted      bool
	}{
		"own file":                    {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, workload, workload, 0o600), true},
		"file of another user":        {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, victim, victim, 0o600), false},
		"file of root":                {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, 0, 0, 0o600), false},
		"same group, not readable":    {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, victim, workload, 0o600), false},
		"same group, readable":        {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, 0, workload, 0o640), true},
		"public certificate":          {buildFileInfo(t, workload, workload, 0o700), buildFileInfo(t, 0, 0, 0o644), true},
		"directory of root":           {buildFileInfo(t, 0, 0, 0o755), buildFileInfo(t, workload, workload, 0o600), true},
		"group-writable, own group":   {buildFileInfo(t, 0, workload, 0o770), buildFileInfo(t, workload, workload, 0o600), true},
		"group-writable, other group": {buildFileInfo(t, 0, workload, 0o770), buildFileInfo(t, victim, victim, 0o600), false},
	} {
		err := (&credentialDirectory{info: example.directory}).checkFile(example.file)
		require.Equal(t, example.isAccepted, err == nil, "%s: error=%v", name, err)
	}
}

func TestCredentialFileIsNeitherReadNorWrittenThroughRacingLink(t *testing.T) {
	victimPath := filepath.Join(t.TempDir(), "credential.pem")
	require.NoError(t, os.WriteFile(victimPath, []byte("victim"), 0o600))
	files := credentialFiles{directory: t.TempDir(), certificateName: "credential.pem", keyName: "credential.pem"}
	path, isDone := files.getCertificatePath(), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		defer close(isDone)
		for index := range 2000 {
			var err error
			if index%2 == 0 {
				err = os.WriteFile(path+".new", []byte("own"), 0o600)
			} else {
				err = os.Symlink(victimPath, path+".new")
			}
			if err != nil {
				return err
			}
			if err := os.Rename(path+".new", path); err != nil {
				return err
			}
		}
		return nil
	})
	for isRunning := true; isRunning; {
		select {
		case <-isDone:
			isRunning = false
		default:
		}
		content, _ := files.readFile(files.certificateName)
		require.NotEqual(t, "victim", string(content))
	}
	require.NoError(t, group.Wait())

	directory, err := openCredentialDirectory(files.directory)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.replaceFile(files.certificateName, []byte("renewed")))
	for path, expected := range map[string]string{victimPath: "victim", path: "renewed"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestRenewedFileKeepsItsMode(t *testing.T) {
	directory, err := openCredentialDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	const name = "credential.pem"
	for _, mode := range []fs.FileMode{0o600, 0o640, 0o644} {
		require.NoError(t, directory.WriteFile(name, nil, mode))
		require.NoError(t, directory.Chmod(name, mode))
		require.NoError(t, directory.replaceFile(name, []byte("renewed")))
		info, err := directory.Stat(name)
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode())
	}
}
