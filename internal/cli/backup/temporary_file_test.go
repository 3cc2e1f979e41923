package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestBackupDeletesPartialFileOfKilledCommand(t *testing.T) {
	c := newTestCluster(t)
	c.writeWAL(0, c.buildDecisionRecords(0, c.buildBlock(nil)))
	var partialPaths []string
	outputDirectory := t.TempDir()
	_, err := c.loadCompany(0).Export(t.Context(), filepath.Join(outputDirectory, "first"), mvcc.Latest, func(int64) func(int64) {
		partialPaths, _ = filepath.Glob(filepath.Join(outputDirectory, "*"))
		return func(int64) {}
	})
	require.NoError(t, err)
	require.Len(t, partialPaths, 1)
	require.NoError(t, os.Rename(filepath.Join(outputDirectory, "first"), partialPaths[0])) // As if killed before the rename.
	_, err = c.loadCompany(0).Export(t.Context(), filepath.Join(outputDirectory, "second"), mvcc.Latest, nil)
	require.NoError(t, err)
	require.NoFileExists(t, partialPaths[0])
}
