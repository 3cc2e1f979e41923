package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancelledImportLeavesNoStagingDirectory(t *testing.T) {
	parentPath := t.TempDir()
	silentInput, inputWriter := io.Pipe()
	defer inputWriter.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	command := newVolumeImportCommand()
	command.SetIn(silentInput)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{filepath.Join(parentPath, "replica")})
	require.ErrorIs(t, command.ExecuteContext(ctx), context.Canceled)
	entries, err := os.ReadDir(parentPath)
	require.NoError(t, err)
	require.Empty(t, entries)
}
