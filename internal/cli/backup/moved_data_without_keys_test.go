package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// A suspended replica has erased its keys. The genesis keys stand for those that it installs after the move.
func TestRecoveryIsRecognizedBesideMovedDataWithoutKeys(t *testing.T) {
	c := newTestCluster(t)
	restore, first, second := c.planSourceBeforeRevocation()
	movedKeyPath := filepath.Join(c.moveDataAside(false), "keys")
	c.writeWAL(0, c.buildDecisionRecords(0, first, second))
	require.NoError(t, os.CopyFS(c.getPath(0, provisioning.ReplicaDataDirectory, "current", "keys"), os.DirFS(movedKeyPath)))
	require.NoError(t, os.RemoveAll(movedKeyPath))
	err := restore.approvePlan(0, ApprovalOptions{})
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
