package stripe

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	slotCount = 4096
	// windowSegmentCount bounds the unread data segments. The other slots keep read ones, which parity may still need.
	windowSegmentCount = slotCount - maxDataCount
	// maxStoredParityCount bounds the stored parity segments. Further ones are dropped, which costs only time.
	maxStoredParityCount = 1024
)

// slot holds the data segment with one sequence number, and the parity of the group that starts there.
type slot struct {
	data  *shard
	group *parityGroup
}

type parityGroup struct {
	firstSequence         uint64
	dataCount, shardBytes int
	shards                [maxParityCount]*shard
}

type receiveCounters struct {
	// readSequence is the first segment that is not read completely.
	readSequence uint64
	// arrivedCount counts data segments, and lateCount those that a stall of their stripe has delayed.
	arrivedCount, lateCount, recoveredCount uint64
}

// reassembler restores the stream from segments in any order. It has no I/O, clock or lock.
type reassembler struct {
	receiveCounters
	slots             *[slotCount]slot // Indexed by sequence number modulo slotCount. Nil before the first segment.
	readOffset        int
	storedParityCount int
	// endSequence is the successor of the highest data segment that has arrived.
	endSequence uint64
	// A segment below lateSequence is late. sampledSequence was endSequence at sampleTime, and is the next lateSequence.
	lateSequence, sampledSequence uint64
	sampleTime                    time.Time
}

func (r *reassembler) getSlot(sequence uint64) *slot { return &r.slots[sequence%slotCount] }

func (r *reassembler) isWithinWindow(received segment) bool {
	return received.getEndSequence() <= r.readSequence+windowSegmentCount
}

// countArrival counts a data segment as late if a successor has overtaken it by one to two times lateThreshold.
func (r *reassembler) countArrival(sequence uint64, now time.Time, lateThreshold time.Duration) {
	r.endSequence = max(r.endSequence, sequence+1)
	if now.Sub(r.sampleTime) >= lateThreshold {
		r.lateSequence, r.sampledSequence, r.sampleTime = r.sampledSequence, r.endSequence, now
	}
	r.arrivedCount++
	if sequence < r.lateSequence {
		r.lateCount++
	}
}

// storeSegment copies a segment that isWithinWindow, unless it is no longer needed.
func (r *reassembler) storeSegment(received segment) error {
	if r.slots == nil {
		r.slots = new([slotCount]slot)
	}
	switch target := r.getSlot(received.sequence); {
	case received.getEndSequence() <= r.readSequence:
	case received.isParity():
		return r.storeParity(target, received)
	case target.data == nil:
		target.data = acquireShard()
		target.data.setPayloadLength(copy(target.data.getPayloadBuffer(), received.body))
	}
	return nil
}

func (r *reassembler) storeParity(target *slot, received segment) error {
	if r.storedParityCount == maxStoredParityCount {
		return nil
	}
	if target.group == nil {
		target.group = &parityGroup{
			firstSequence: received.sequence, dataCount: received.dataCount, shardBytes: len(received.body),
		}
	}
	group := target.group
	if group.dataCount != received.dataCount || group.shardBytes != len(received.body) || group.shards[received.parityIndex] != nil {
		return fmt.Errorf("%w: conflicting parity for sequence=%d", transport.ErrInvalidFrame, received.sequence)
	}
	parity := acquireShard()
	parity.length = copy(parity.buffer[:], received.body)
	group.shards[received.parityIndex] = parity
	r.storedParityCount++
	return nil
}

// hasNextSegment reports whether readBytes can return a byte without parity.
func (r *reassembler) hasNextSegment() bool {
	return r.slots != nil && r.getSlot(r.readSequence).data != nil
}

// readBytes copies bytes of at most one segment to buffer. It returns zero if the next one is missing and not computable.
func (r *reassembler) readBytes(buffer []byte) (int, error) {
	if !r.hasNextSegment() {
		if err := r.recoverNextSegment(); err != nil || !r.hasNextSegment() {
			return 0, err
		}
	}
	payload := r.getSlot(r.readSequence).data.getPayload()
	byteCount := copy(buffer, payload[r.readOffset:])
	r.readOffset += byteCount
	if r.readOffset == len(payload) {
		r.clearSlot(r.getSlot(r.readSequence + windowSegmentCount)) // The window now includes it.
		r.readSequence, r.readOffset = r.readSequence+1, 0
	}
	return byteCount, nil
}

func (r *reassembler) clearSlot(target *slot) {
	releaseShard(target.data)
	if target.group != nil {
		for _, parity := range target.group.shards {
			if parity != nil {
				releaseShard(parity)
				r.storedParityCount--
			}
		}
	}
	*target = slot{}
}

// findNextGroup returns the parity that protects readSequence, or nil.
func (r *reassembler) findNextGroup() *parityGroup {
	if r.storedParityCount == 0 {
		return nil
	}
	for distance := range min(maxDataCount, r.readSequence+1) {
		if group := r.getSlot(r.readSequence - distance).group; group != nil && distance < uint64(group.dataCount) {
			return group
		}
	}
	return nil
}

// recoverNextSegment decodes the group of readSequence, if enough of it has arrived.
func (r *reassembler) recoverNextSegment() error {
	if group := r.findNextGroup(); group != nil {
		return r.decodeGroup(group.firstSequence, group)
	}
	return nil
}

func (r *reassembler) decodeGroup(firstSequence uint64, group *parityGroup) error {
	var shardBuffer [maxDataCount + maxParityCount]*shard
	shards, presentCount := shardBuffer[:0], 0
	for index := range uint64(group.dataCount) {
		shards = append(shards, r.getSlot(firstSequence+index).data)
	}
	shards = append(shards, group.shards[:]...)
	for _, next := range shards {
		if next == nil {
			continue
		}
		if next.length > group.shardBytes {
			return fmt.Errorf("%w: the parity for sequence=%d is shorter than its data", transport.ErrInvalidFrame, firstSequence)
		}
		presentCount++
	}
	if presentCount < group.dataCount {
		return nil
	}

	codecShards := make([][]byte, len(shards))
	for index, next := range shards {
		if next != nil {
			codecShards[index] = next.padToLength(group.shardBytes)
		} else if index < group.dataCount {
			shards[index] = acquireShard()
			codecShards[index] = shards[index].buffer[:0] // The codec fills an empty shard in place.
		}
	}
	if err := getCodec(group.dataCount, maxParityCount).ReconstructData(codecShards); err != nil {
		return fmt.Errorf("decode the group at sequence=%d: %w", firstSequence, err)
	}
	for index, data := range shards[:group.dataCount] {
		data.length = shardHeaderBytes + int(binary.BigEndian.Uint16(data.buffer[:]))
		if data.length == shardHeaderBytes || data.length > group.shardBytes {
			return fmt.Errorf("%w: the parity for sequence=%d yields %d bytes", transport.ErrInvalidFrame, firstSequence, data.length)
		}
		if target := r.getSlot(firstSequence + uint64(index)); target.data == nil {
			target.data = data
			r.recoveredCount++
		}
	}
	return nil
}
