package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	domainManifest wire.Domain = "state-manifest"
	domainChunkID  wire.Domain = "state-chunk-id"
)

// chunkTable partitions the key space at one checkpoint. The boundaries depend on the history of
// checkpoints, so the manifest carries them to a replica that restores.
type chunkTable struct {
	sequence uint64
	chunks   []*chunk
	// manifest is nil if there is no checkpoint yet.
	manifest []byte
	digest   wire.Digest
}

func newChunkTable(sequence uint64, chunks []*chunk) *chunkTable {
	message := &wire.SnapshotManifest{FormatVersion: wire.FormatVersion, Sequence: sequence}
	for _, entry := range chunks {
		message.Chunks = append(message.Chunks, &wire.SnapshotChunk{StartKey: entry.start, ByteCount: entry.byteCount, Digest: entry.digest[:]})
	}
	manifest := wire.Encode(message)
	return &chunkTable{sequence: sequence, chunks: chunks, manifest: manifest, digest: wire.ComputeDigest(domainManifest, manifest)}
}

func newEmptyChunkTable() *chunkTable { return &chunkTable{chunks: []*chunk{{sum: new(latticeSum)}}} }

// parseManifest returns a table without lattice sums.
func parseManifest(manifest []byte) (*chunkTable, error) {
	var message wire.SnapshotManifest
	if err := wire.DecodeVersioned(manifest, &message); err != nil {
		return nil, err
	}
	if len(message.Chunks) == 0 || len(message.Chunks[0].GetStartKey()) != 0 {
		return nil, errors.New("manifest has no chunk at the empty key")
	}
	chunks := make([]*chunk, len(message.Chunks))
	for index, entry := range message.Chunks {
		digest, err := wire.ParseDigest(entry.GetDigest())
		if err != nil {
			return nil, fmt.Errorf("manifest chunk %d: %w", index, err)
		}
		if index > 0 && bytes.Compare(chunks[index-1].start, entry.StartKey) >= 0 {
			return nil, fmt.Errorf("manifest chunk %d is out of order", index)
		}
		chunks[index] = &chunk{start: bytes.Clone(entry.StartKey), byteCount: entry.ByteCount, digest: digest}
	}
	table := newChunkTable(message.Sequence, chunks)
	if !bytes.Equal(table.manifest, manifest) {
		return nil, errors.New("manifest encoding is not canonical")
	}
	return table, nil
}

func loadChunkTable(snapshot StoreSnapshot) (*chunkTable, error) {
	manifest, err := snapshot.Get([]byte{manifestPrefix})
	if err != nil {
		return nil, err
	}
	if manifest == nil {
		return newEmptyChunkTable(), nil
	}
	table, err := parseManifest(manifest)
	if errors.Is(err, wire.ErrFormatVersion) {
		return nil, fmt.Errorf("stored manifest: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	for index, entry := range table.chunks {
		sum, err := snapshot.Get(encodeKey(sumPrefix, entry.start))
		if err != nil {
			return nil, err
		}
		if len(sum) != latticeBytes || (*latticeSum)(sum).computeDigest() != entry.digest {
			return nil, fmt.Errorf("%w: lattice sum of chunk %d does not match the manifest", ErrCorrupt, index)
		}
		entry.sum = (*latticeSum)(sum)
	}
	return table, nil
}

// getEnd returns the exclusive upper bound of a chunk, which is nil for the last one.
func (t *chunkTable) getEnd(index int) []byte {
	if index+1 == len(t.chunks) {
		return nil
	}
	return t.chunks[index+1].start
}

// findChunk returns the index of the chunk whose range holds key.
func (t *chunkTable) findChunk(key []byte) int {
	return sort.Search(len(t.chunks)-1, func(index int) bool { return bytes.Compare(t.chunks[index+1].start, key) > 0 })
}

// computeChunkID identifies a chunk's range and content independently of its table.
func (t *chunkTable) computeChunkID(index int) wire.Digest {
	entry := t.chunks[index]
	startLength := binary.BigEndian.AppendUint32(nil, uint32(len(entry.start)))
	return wire.ComputeDigest(domainChunkID, entry.digest[:], startLength, entry.start, t.getEnd(index))
}

// indexChunksByID maps chunk IDs to chunk indexes.
func (t *chunkTable) indexChunksByID() map[wire.Digest]int {
	indexes := make(map[wire.Digest]int, len(t.chunks))
	for index := range t.chunks {
		indexes[t.computeChunkID(index)] = index
	}
	return indexes
}

// buildMetadataWrites returns, in key order, the writes that turn the stored form of the chunks
// previous into that of t.
func (t *chunkTable) buildMetadataWrites(previous []*chunk) []Write {
	writes := []Write{{Key: []byte{manifestPrefix}, Value: t.manifest}}
	deleteBelow := func(end []byte) {
		for len(previous) > 0 && (end == nil || bytes.Compare(previous[0].start, end) < 0) {
			writes = append(writes, Write{Key: encodeKey(sumPrefix, previous[0].start)})
			previous = previous[1:]
		}
	}
	for index, entry := range t.chunks {
		isStored := false
		if len(previous) > 0 && bytes.Equal(previous[0].start, entry.start) {
			isStored = previous[0].digest == entry.digest
			previous = previous[1:]
		}
		if !isStored {
			writes = append(writes, Write{Key: encodeKey(sumPrefix, entry.start), Value: entry.sum[:]})
		}
		deleteBelow(t.getEnd(index))
	}
	return writes
}
