package diskfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileOfAnotherUserIsAcceptedUnlessOthersHaveAccess(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	for _, test := range []struct {
		mode                 fs.FileMode
		modeErr, expectedErr error
	}{
		{0o660, syscall.EPERM, nil},
		{0o664, syscall.EPERM, syscall.EPERM},
		{0o600, syscall.EIO, syscall.EIO},
	} {
		require.NoError(t, file.Chmod(test.mode))
		err := restrictMode(int(file.Fd()), func(int, uint32) error { return test.modeErr })
		require.ErrorIs(t, err, test.expectedErr, "mode=%#o", test.mode)
	}
}
