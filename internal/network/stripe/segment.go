package stripe

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// A segment is one frame of a stripe: a sequence number (uvarint), a data count (1 byte) and a body.
//
//   - A data segment has the data count 0. Its body is the next bytes of the stream.
//   - A parity segment protects the group of that many data segments that starts at its sequence number. Its body is a
//     parity index (1 byte) and a parity shard.
//
// The shard of a data segment is its body's length (2 bytes), its body, and zeros up to the group's longest shard.
const (
	// defaultPayloadBytes lets a segment with all headers fit an IPv4 packet of 1,420 bytes, a common MTU of tunnels.
	// A path with larger packets carries up to maxPayloadBytes in one.
	defaultPayloadBytes = 1330
	maxPayloadBytes     = 6000
	// segmentOverheadBytes covers the headers of a parity segment, its frame and its TLS record.
	segmentOverheadBytes = 40
	shardHeaderBytes     = 2
	maxShardBytes        = shardHeaderBytes + maxPayloadBytes
	maxSegmentBytes      = binary.MaxVarintLen64 + 2 + maxShardBytes

	maxDataCount   = 32
	maxParityCount = 8
	// maxSequence excludes overflows.
	maxSequence = 1 << 62
)

type segment struct {
	sequence uint64
	// dataCount is zero for a data segment, which has no parityIndex.
	dataCount, parityIndex int
	// body is the bytes of the stream, or the parity shard.
	body []byte
}

func (s segment) isParity() bool { return s.dataCount > 0 }

// getEndSequence returns the successor of the last data segment that s holds or protects.
func (s segment) getEndSequence() uint64 { return s.sequence + uint64(max(1, s.dataCount)) }

func appendSegment(frame []byte, s segment) []byte {
	frame = append(binary.AppendUvarint(frame, s.sequence), byte(s.dataCount))
	if s.isParity() {
		frame = append(frame, byte(s.parityIndex))
	}
	return append(frame, s.body...)
}

// parseSegment returns a segment whose body aliases frame.
func parseSegment(frame []byte) (segment, error) {
	sequence, offset := binary.Uvarint(frame)
	if offset <= 0 || sequence > maxSequence || len(frame) < offset+2 {
		return segment{}, fmt.Errorf("%w: a segment of %d bytes has no valid header", transport.ErrInvalidFrame, len(frame))
	}
	parsed := segment{sequence: sequence, dataCount: int(frame[offset]), body: frame[offset+1:]}
	minBodyBytes, maxBodyBytes := 1, maxPayloadBytes
	if parsed.isParity() {
		parsed.parityIndex, parsed.body = int(parsed.body[0]), parsed.body[1:]
		minBodyBytes, maxBodyBytes = shardHeaderBytes+1, maxShardBytes
	}
	isBodyValid := len(parsed.body) >= minBodyBytes && len(parsed.body) <= maxBodyBytes
	if !isBodyValid || parsed.dataCount > maxDataCount || parsed.parityIndex >= maxParityCount {
		return segment{}, fmt.Errorf("%w: segment with data_count=%d parity_index=%d body_bytes=%d",
			transport.ErrInvalidFrame, parsed.dataCount, parsed.parityIndex, len(parsed.body))
	}
	return parsed, nil
}

// shard is a pooled input or output of the erasure code.
type shard struct {
	buffer [maxShardBytes]byte
	length int
}

var shardPool = sync.Pool{New: func() any { return &shard{} }}

func acquireShard() *shard { return shardPool.Get().(*shard) }

// releaseShard accepts nil.
func releaseShard(released *shard) {
	if released != nil {
		shardPool.Put(released)
	}
}

func (s *shard) getPayloadBuffer() []byte { return s.buffer[shardHeaderBytes:] }

func (s *shard) getPayload() []byte { return s.buffer[shardHeaderBytes:s.length] }

func (s *shard) setPayloadLength(byteCount int) {
	binary.BigEndian.PutUint16(s.buffer[:], uint16(byteCount))
	s.length = shardHeaderBytes + byteCount
}

// padToLength returns the shard's bytes, extended with zeros. length must not be less than s.length.
func (s *shard) padToLength(length int) []byte {
	clear(s.buffer[s.length:length])
	return s.buffer[:length]
}

var codecs [maxDataCount][maxParityCount]struct {
	once    sync.Once
	encoder reedsolomon.Encoder
}

// getCodec returns a shared encoder. A row of its Cauchy matrix does not depend on parityCount, so a receiver decodes
// every group with maxParityCount. The inversion cache is off, because the other end could make it grow without bound.
func getCodec(dataCount, parityCount int) reedsolomon.Encoder {
	codec := &codecs[dataCount-1][parityCount-1]
	codec.once.Do(func() {
		var err error
		codec.encoder, err = reedsolomon.New(dataCount, parityCount,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(fmt.Sprintf("create a codec with data_count=%d parity_count=%d: %v", dataCount, parityCount, err))
		}
	})
	return codec.encoder
}

// groupEncoder numbers data segments and computes the parity of each group.
type groupEncoder struct {
	firstSequence uint64
	dataShards    []*shard
	// codecShards is kept here so that a group allocates nothing.
	codecShards [maxDataCount + maxParityCount][]byte
}

// addData takes over data, and returns its segment, which is valid until finishGroup.
func (e *groupEncoder) addData(data *shard) segment {
	e.dataShards = append(e.dataShards, data)
	return segment{sequence: e.firstSequence + uint64(len(e.dataShards)-1), body: data.getPayload()}
}

// finishGroup calls emit with each of parityCount segments, which is valid during that call, and starts the next group.
func (e *groupEncoder) finishGroup(parityCount int, emit func(segment)) {
	dataCount, shardBytes := len(e.dataShards), 0
	shards := e.dataShards
	if parityCount > 0 {
		for _, data := range shards {
			shardBytes = max(shardBytes, data.length)
		}
		for range parityCount {
			parity := acquireShard()
			parity.length = shardBytes
			shards = append(shards, parity)
		}
		for index, next := range shards {
			e.codecShards[index] = next.padToLength(shardBytes)
		}
		if err := getCodec(dataCount, parityCount).Encode(e.codecShards[:len(shards)]); err != nil {
			panic(fmt.Sprintf("encode %d shards of %d bytes: %v", dataCount, shardBytes, err))
		}
		for index := range parityCount {
			emit(segment{sequence: e.firstSequence, dataCount: dataCount, parityIndex: index, body: e.codecShards[dataCount+index]})
		}
	}
	for _, next := range shards {
		releaseShard(next)
	}
	e.firstSequence, e.dataShards = e.firstSequence+uint64(dataCount), shards[:0]
}
