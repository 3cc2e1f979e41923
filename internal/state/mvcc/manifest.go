package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxManifestChunkBytes is far above any chunk that a checkpoint produces. It bounds what a reader
// allocates for a manifest that nobody has certified.
const maxManifestChunkBytes = 64 << 20

// cachedChunkCount bounds the verified chunks that a chunkReader retains.
const cachedChunkCount = 32

// Manifest describes a snapshot that is held outside a Database. It is immutable.
type Manifest struct {
	Sequence uint64
	Digest   wire.Digest
	Encoded  []byte
	table    *chunkTable
}

// DecodeManifest decodes the result of Snapshot.ReadManifest.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	table, err := parseManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	for index, entry := range table.chunks {
		if entry.byteCount > maxManifestChunkBytes {
			return nil, fmt.Errorf("%w: chunk %d has %d bytes, limit %d", ErrInvalidSnapshot, index, entry.byteCount, maxManifestChunkBytes)
		}
	}
	return &Manifest{Sequence: table.sequence, Digest: table.digest, Encoded: table.manifest, table: table}, nil
}

// GetChunkCount returns the number of chunks, which is at least 1.
func (m *Manifest) GetChunkCount() int { return len(m.table.chunks) }

// GetChunkBytes returns the length of an encoded chunk.
func (m *Manifest) GetChunkBytes(index int) int64 { return int64(m.table.chunks[index].byteCount) }

// VerifyChunk returns ErrInvalidSnapshot unless data is the chunk at index.
func (m *Manifest) VerifyChunk(index int, data []byte) error {
	_, _, err := decodeChunk(data, m.table.chunks[index], m.table.getEnd(index))
	return err
}

// NewReader returns a Reader that verifies each chunk that it obtains from readChunk.
func (m *Manifest) NewReader(readChunk func(index int) ([]byte, error)) Reader {
	cache, _ := lru.New[int, []Write](cachedChunkCount) // Fails only for a count below 1.
	return chunkReader{table: m.table, readChunk: readChunk, recordsByChunk: cache}
}

type chunkReader struct {
	table     *chunkTable
	readChunk func(index int) ([]byte, error)
	// recordsByChunk serves only Get, because the callers of Scan may modify the values.
	recordsByChunk *lru.Cache[int, []Write]
}

func (r chunkReader) Get(key []byte) (value []byte, err error) {
	chunkIndex := r.table.findChunk(key)
	records, isCached := r.recordsByChunk.Get(chunkIndex)
	if !isCached {
		if records, err = r.readRecords(chunkIndex); err != nil {
			return nil, err
		}
		r.recordsByChunk.Add(chunkIndex, records)
	}
	compareKey := func(record Write, key []byte) int { return bytes.Compare(record.Key[1:], key) }
	if index, isFound := slices.BinarySearchFunc(records, key, compareKey); isFound {
		value = bytes.Clone(records[index].Value)
	}
	return value, nil
}

func (r chunkReader) readRecords(index int) ([]Write, error) {
	data, err := r.readChunk(index)
	if err != nil {
		return nil, err
	}
	records, _, err := decodeChunk(data, r.table.chunks[index], r.table.getEnd(index))
	if err != nil {
		return nil, fmt.Errorf("chunk %d: %w", index, err)
	}
	return records, nil
}

func (r chunkReader) AppendValue(_, key []byte) ([]byte, error) { return r.Get(key) }

func (r chunkReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	for index, entry := range r.table.chunks {
		chunkEnd := r.table.getEnd(index)
		if !isBelowEnd(entry.start, end) || chunkEnd != nil && bytes.Compare(chunkEnd, start) <= 0 {
			continue
		}
		records, err := r.readRecords(index)
		if err != nil {
			return err
		}
		for _, record := range records {
			if key := record.Key[1:]; bytes.Compare(key, start) >= 0 && isBelowEnd(key, end) && !visit(key, record.Value) {
				return nil
			}
		}
	}
	return nil
}
