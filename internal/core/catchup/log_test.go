package catchup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// logFixture is a Log with its store, its job queue, and all that was appended to it.
type logFixture struct {
	Log
	segments    map[uint64][]byte
	jobs        []func() (func(), error)
	storeErrors []error
	blocks      [][]byte
	commits     map[uint64]*wire.Certificate
}

func newLogFixture() *logFixture {
	f := &logFixture{segments: map[uint64][]byte{}, commits: map[uint64]*wire.Certificate{}}
	f.Store = f
	f.StartJob = func(work func() (func(), error)) { f.jobs = append(f.jobs, work) }
	f.HandleStoreError = func(err error) { f.storeErrors = append(f.storeErrors, err) }
	return f
}

func (f *logFixture) WriteSegment(id uint64, data []byte) error {
	f.segments[id] = data
	return nil
}

func (f *logFixture) ReadSegment(id uint64, offset int, data []byte) error {
	if offset+len(data) > len(f.segments[id]) {
		return errors.New("the read is outside the segment")
	}
	copy(data, f.segments[id][offset:])
	return nil
}

func (f *logFixture) RemoveSegment(id uint64) error {
	delete(f.segments, id)
	return nil
}

func (f *logFixture) runJobs(t require.TestingT) {
	for ; len(f.jobs) > 0; f.jobs = f.jobs[1:] {
		next, err := f.jobs[0]()
		require.NoError(t, err)
		next()
	}
}

func (f *logFixture) appendBlocks(blockSizes ...int) {
	var decision consensus.Decision
	parent := f.GetLast()
	for _, byteCount := range blockSizes {
		block := &operation.Block{Encoded: bytes.Repeat([]byte{byte(parent.Sequence)}, byteCount)}
		block.Sequence, block.Parent = parent.Sequence+1, parent.Digest
		block.Digest = wire.ComputeDigest("test", parent.Digest[:])
		parent = consensus.Reference{Sequence: block.Sequence, Digest: block.Digest}
		decision.Blocks, f.blocks = append(decision.Blocks, block), append(f.blocks, block.Encoded)
	}
	decision.Commit = &wire.Certificate{Ballot: &wire.Ballot{Sequence: parent.Sequence}}
	f.commits[parent.Sequence] = decision.Commit
	f.AppendDecision(decision)
}

func TestLogServesEveryNeededBlockAcrossSpills(t *testing.T) {
	const memoryLimit = 4 * logEntryOverhead
	rapid.Check(t, func(t *rapid.T) {
		f := newLogFixture()
		f.appendBlocks(1)
		var unneededSequence uint64
		drawNeededSequence := func(t *rapid.T) uint64 {
			return rapid.Uint64Range(unneededSequence+1, f.GetLast().Sequence).Draw(t, "sequence")
		}
		t.Repeat(map[string]func(*rapid.T){
			"append":   func(t *rapid.T) { f.appendBlocks(rapid.SliceOfN(rapid.IntRange(1, 2000), 1, 5).Draw(t, "sizes")...) },
			"release":  func(t *rapid.T) { unneededSequence = drawNeededSequence(t) - 1 },
			"compact":  func(t *rapid.T) { f.Compact(unneededSequence, drawNeededSequence(t), memoryLimit) },
			"run jobs": func(t *rapid.T) { f.runJobs(t) },
			"read": func(t *rapid.T) {
				first := drawNeededSequence(t)
				require.EqualValues(t, len(bytes.Join(f.blocks[first:], nil)), f.CountBytesAfter(first))
				request := &wire.LogRequest{FirstSequence: first, LastSequence: drawNeededSequence(t)}
				request.MaxBytes = rapid.Uint32Range(0, 9000).Draw(t, "max_bytes")
				f.ReadRange(request, f.GetLast().Sequence, func(response *wire.LogResponse) {
					require.NotEmpty(t, response.GetBlocks())
					last := first + uint64(len(response.Blocks)) - 1
					require.Equal(t, f.blocks[first-1:last], response.Blocks)
					require.True(t, response.Commit != nil && response.Commit.EqualVT(f.commits[last]))
				})
			},
		})
		f.runJobs(t)
		f.Compact(unneededSequence, f.GetLast().Sequence, memoryLimit)
		f.runJobs(t)
		require.LessOrEqual(t, f.estimateMemory(), memoryLimit)
		f.Compact(f.GetLast().Sequence, f.GetLast().Sequence, memoryLimit)
		f.runJobs(t)
		require.Empty(t, f.segments)
		require.Empty(t, f.storeErrors)
	})
}

func TestDamagedSegmentIsDroppedInsteadOfServed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newLogFixture()
		f.appendBlocks(10, 10)
		f.appendBlocks(10)
		f.Compact(0, 2, 0)
		f.runJobs(t)
		f.segments[2][rapid.IntRange(0, len(f.segments[2])-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		var responses []*wire.LogResponse
		f.ReadRange(&wire.LogRequest{FirstSequence: 1, LastSequence: 3}, 3, func(response *wire.LogResponse) {
			responses = append(responses, response)
		})
		f.runJobs(t)
		require.Equal(t, []*wire.LogResponse{nil}, responses)
		require.Len(t, f.storeErrors, 1)
		require.EqualValues(t, 2, f.GetBaseSequence())
		require.Empty(t, f.segments)
	})
}
