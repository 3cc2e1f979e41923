package state

import "github.com/rivenmoor/heptad/internal/wire"

const (
	// scratchBufferBytes fits a key's record, or a value of 16 KiB, with the key.
	scratchBufferBytes = 20 << 10
	// scratchCount covers a key's record and one earlier version or blob.
	scratchCount = 2
)

// scratch is reused memory for one read or one operation. What it returns is valid until reset, and
// comes from the heap once the scratch memory is used up.
type scratch struct {
	keyBuffer []byte

	bufferCount int
	buffers     [scratchCount][]byte

	versionCount int
	versions     [scratchCount + 1]versionStorage

	isKeyRecordUsed bool
	keyRecord       wire.KeyRecord
}

type versionStorage struct {
	record   wire.VersionRecord
	metadata wire.VersionMetadata
}

func (s *scratch) reset() {
	clear(s.versions[:s.versionCount])
	if s.isKeyRecordUsed {
		s.keyRecord = wire.KeyRecord{}
	}
	s.bufferCount, s.versionCount, s.isKeyRecordUsed = 0, 0, false
}

// allocateBuffer returns an empty buffer, which may have no capacity.
func (s *scratch) allocateBuffer() []byte {
	if s.bufferCount == len(s.buffers) {
		return nil
	}
	if s.buffers[s.bufferCount] == nil {
		s.buffers[s.bufferCount] = make([]byte, 0, scratchBufferBytes)
	}
	s.bufferCount++
	return s.buffers[s.bufferCount-1]
}

// peekBuffer is allocateBuffer for a buffer that is valid only until the next call of either.
func (s *scratch) peekBuffer() []byte {
	bufferCount := s.bufferCount
	buffer := s.allocateBuffer()
	s.bufferCount = bufferCount
	return buffer
}

// allocateVersion returns an empty record with empty metadata.
func (s *scratch) allocateVersion() *wire.VersionRecord {
	if s.versionCount == len(s.versions) {
		return &wire.VersionRecord{Metadata: &wire.VersionMetadata{}}
	}
	storage := &s.versions[s.versionCount]
	s.versionCount++
	storage.record.Metadata = &storage.metadata
	return &storage.record
}

func (s *scratch) allocateKeyRecord() *wire.KeyRecord {
	if s.isKeyRecordUsed {
		return &wire.KeyRecord{}
	}
	s.isKeyRecordUsed = true
	return &s.keyRecord
}

// buildKey is the function buildKey with a result that is valid until the next key is built.
func (s *scratch) buildKey(table byte, name string) []byte {
	s.keyBuffer = append(append(s.keyBuffer[:0], table), name...)
	return s.keyBuffer
}

// buildNumberedKey is the function buildNumberedKey with a result that is valid until the next key is built.
func (s *scratch) buildNumberedKey(table byte, name string, number uint64) []byte {
	s.keyBuffer = appendKeyNumber(s.buildKey(table, name), number)
	return s.keyBuffer
}

// sharedBuffer encodes many small records into one allocation of nextBytes.
type sharedBuffer struct {
	free      []byte
	nextBytes int
}

func (b *sharedBuffer) encodeRecord(record wire.Encodable) []byte {
	byteCount := record.SizeVT()
	if byteCount > len(b.free) {
		b.free = make([]byte, max(byteCount, b.nextBytes))
	}
	encoded := b.free[:byteCount:byteCount]
	b.free = b.free[byteCount:]
	wire.EncodeInto(encoded, record)
	return encoded
}
