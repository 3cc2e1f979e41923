package delivery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// No key changes and no read fails, so only the timer of FollowPrefix can cause the repair.
func (f *fixture) testIdleSyncRestoresFile(t *testing.T) {
	const prefix = "org1/default/idle/"
	f.putValue(t, prefix+"password", "one")
	directory := t.TempDir()
	sync := f.startProcess(t, "sync", prefix, directory)
	sync.waitForOutput(t, "written password", 1)
	require.NoError(t, os.Remove(filepath.Join(directory, "password")))
	sync.waitForOutput(t, "written password", 2)
}
