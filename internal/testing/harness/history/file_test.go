package history

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildHistory(machine uint16, operationCount int) *History {
	built := &History{RunID: [32]byte{7}}
	for index := range uint64(operationCount) {
		built.Operations = append(built.Operations, Operation{
			Kind: CompareAndSwap, Outcome: OK, Machine: machine, Key: 3, InvokeNs: 4, ReturnNs: 5, RequestID: 6,
			WriteID: index, Version: 8, Position: Position{Sequence: 9, Index: 10}, ExpectedVersion: 11, LastChange: 12,
		})
	}
	return built
}

func TestSaveAndLoadPreserveOperations(t *testing.T) {
	require.Equal(t, 76, binary.Size(Operation{}), "a change to Operation requires a new formatVersion")
	expected := buildHistory(1, chunkLength+1)
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, expected.Save(path))
	actual, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDecodeRejectsCorruptFiles(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, buildHistory(1, 2).Encode(&buffer))
	content := buffer.Bytes()
	for offset := range content {
		modified := slices.Clone(content)
		modified[offset] ^= 0x40
		for _, corrupt := range [][]byte{modified, content[:offset], append(slices.Clone(content), 0)} {
			_, err := Decode(bytes.NewReader(corrupt))
			require.ErrorIs(t, err, ErrInvalidFile, "offset=%d", offset)
		}
	}
}

func TestMergeRequiresOneRunAndDistinctMachines(t *testing.T) {
	merged, err := Merge(buildHistory(0, 2), buildHistory(1, 3))
	require.NoError(t, err)
	require.Len(t, merged.Operations, 5)

	_, err = Merge(buildHistory(1, 2), buildHistory(1, 3))
	require.ErrorContains(t, err, "machine 1")
	_, err = Merge(buildHistory(0, 2), &History{})
	require.ErrorContains(t, err, "run ID")
}
