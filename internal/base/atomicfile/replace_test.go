package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func openDirectory(t *testing.T) *os.Root {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func writeKey(replacement *os.File) error {
	_, err := replacement.WriteString("key")
	return err
}

func TestFailedFillLeavesOnlyTheOldFile(t *testing.T) {
	directory := openDirectory(t)
	require.NoError(t, directory.WriteFile("output", []byte("old"), privateFileMode))
	err := ReplaceFile(directory, "output", func(replacement *os.File) error {
		return errors.Join(writeKey(replacement), fs.ErrPermission)
	})
	require.ErrorIs(t, err, fs.ErrPermission)
	content, err := directory.ReadFile("output")
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
	entries, err := os.ReadDir(directory.Name())
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
