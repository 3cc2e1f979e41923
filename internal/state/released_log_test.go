package state

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// Commit 508d104 executed this log of expiring puts, purges and clock steps. No later build can regenerate it.
func TestLogOfRevision1WithClockStepsReplaysToItsDigests(t *testing.T) {
	var recorded struct {
		Genesis []byte
		Log     []struct {
			Block       []byte
			Results     [][]byte
			StateDigest string `json:"state_digest"`
		}
	}
	content, err := os.ReadFile("testdata/revision-1-clock-steps.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &recorded))
	require.NotEmpty(t, recorded.Log)
	genesis, err := membership.DecodeGenesis(recorded.Genesis)
	require.NoError(t, err)
	machine, err := Open(mvcc.NewMemoryStore(), genesis)
	require.NoError(t, err)
	for _, expected := range recorded.Log {
		block, err := operation.DecodeCommittedBlock(expected.Block, genesis.ClusterID)
		require.NoError(t, err)
		execution, checkpoint := executeAndPersist(t, machine, block)
		require.Equal(t, expected.Results, execution.Results, "sequence=%d", block.Sequence)
		require.Equal(t, expected.StateDigest, checkpoint.Digest.String(), "sequence=%d", block.Sequence)
	}
}
