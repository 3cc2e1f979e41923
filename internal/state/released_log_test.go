package state

import (
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// recordedLog holds blocks that a release executed, with what it computed. No later build can regenerate it.
type recordedLog struct {
	Name    string
	Genesis []byte
	Log     []struct {
		Block   []byte
		Results [][]byte
		// StateDigest is empty unless the block is a checkpoint.
		StateDigest string `json:"state_digest"`
		// RecordsDigest, if recorded, is a prefix of computeRecordsDigest after the block.
		RecordsDigest []byte
		// Answers, if recorded, are from the state after the block.
		Answers []recordedAnswer
	}
	// Readers holds membership.Identity values as JSON, and Queries encoded wire.Query messages.
	Readers, Queries [][]byte
}

type recordedAnswer struct {
	ReaderIndex, QueryIndex int
	// Summary has the code, and what the answers of a quorum must agree in (R3).
	Summary string
}

func (l *recordedLog) requireSameExecution(t *testing.T) {
	require.NotEmpty(t, l.Log)
	genesis, err := membership.DecodeGenesis(l.Genesis)
	require.NoError(t, err)
	machine, err := Open(mvcc.NewMemoryStore(), genesis)
	require.NoError(t, err)
	for _, expected := range l.Log {
		block, err := operation.DecodeCommittedBlock(expected.Block, genesis.ClusterID)
		require.NoError(t, err)
		message := fmt.Sprintf("the execution of a released block changed: sequence=%d rules_revision=%d",
			block.Sequence, block.Rules)
		execution, checkpoint := executeAndPersist(t, machine, block)
		require.Equal(t, fmt.Sprintf("%x", expected.Results), fmt.Sprintf("%x", execution.Results), message)
		if length := len(expected.RecordsDigest); length > 0 {
			require.Equal(t, expected.RecordsDigest, computeRecordsDigest(t, machine, execution)[:length], message)
		}
		require.Equal(t, expected.StateDigest != "", checkpoint != nil, message)
		if checkpoint != nil {
			require.Equal(t, expected.StateDigest, checkpoint.Digest.String(), message)
		}
		for _, answer := range expected.Answers {
			l.requireSameAnswer(t, machine, answer)
		}
	}
}

func (l *recordedLog) requireSameAnswer(t *testing.T, machine *Machine, expected recordedAnswer) {
	reader, query := &membership.Identity{}, &wire.Query{}
	require.NoError(t, json.Unmarshal(l.Readers[expected.ReaderIndex], reader))
	require.NoError(t, query.UnmarshalVT(l.Queries[expected.QueryIndex]))
	answer, err := machine.Read(reader, query, mvcc.Latest)
	require.NoError(t, err)
	result := &wire.QueryResult{}
	require.NoError(t, result.UnmarshalVT(answer.Result))
	actual := fmt.Sprintf("%s digest=%x last_change=%d", result.Code, answer.ResultDigest[:4], answer.LastChange)
	require.Equal(t, expected.Summary, actual,
		"the answer under a released revision changed: sequence=%d reader=%s query={%v} result={%v}",
		answer.ExecutedSequence, reader.ID, query, result)
}

// computeRecordsDigest hashes the audit entries of execution and all records of machine.
func computeRecordsDigest(t *testing.T, machine *Machine, execution *Execution) []byte {
	view, err := machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(t, err)
	defer view.Release()
	hash := sha256.New()
	hash.Write(encodeAuditBatches(execution))
	require.NoError(t, view.Scan(nil, nil, func(key, value []byte) bool {
		fmt.Fprintf(hash, "%d %d %s%s", len(key), len(value), key, value)
		return true
	}))
	return hash.Sum(nil)
}

// v0.2.0 executed this log of expiring puts, purges and clock steps.
func TestLogOfRevision1WithClockStepsReplaysToItsDigests(t *testing.T) {
	var recorded recordedLog
	content, err := os.ReadFile("testdata/revision-1-clock-steps.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &recorded))
	recorded.requireSameExecution(t)
}

// v0.3.0 executed these logs. Each is named after the test of that release which built it. DirectedOperations adds
// random transactions, revocations of last keys and CAs, rotations, a removal, and weeks of log time.
func TestLogsOfThirdReleaseReplayToTheirDigests(t *testing.T) {
	replayRecordedLogs(t, "testdata/released-3-logs.gob.zst")
}

// v0.4.0 executed these logs of its own and later tests under revision 3, and answered their queries and random pairs
// of their readers and queries. Until the switch, its replicas and later ones must form quorums of equal answers.
func TestLogsOfFourthReleaseReplayToTheirDigestsAndAnswers(t *testing.T) {
	replayRecordedLogs(t, "testdata/released-4-logs.gob.zst")
}

// v0.5.0 executed these logs of its own tests under revision 4, and answered their queries in the same way.
func TestLogsOfFifthReleaseReplayToTheirDigestsAndAnswers(t *testing.T) {
	replayRecordedLogs(t, "testdata/released-5-logs.gob.zst")
}

func replayRecordedLogs(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decoder, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decoder.Close()
	var logs []recordedLog
	require.NoError(t, gob.NewDecoder(decoder).Decode(&logs))
	require.NotEmpty(t, logs)
	for _, recorded := range logs {
		t.Run(recorded.Name, recorded.requireSameExecution)
	}
}
