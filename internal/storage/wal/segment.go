package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A segment is an envelope that holds a salt, followed by frames. A frame is a header (salt, payload
// length, payload checksum, header checksum) and length-prefixed records.
//
// A frame header is written only when everything before it is synced, and a header with an empty
// payload, the sync marker, follows the last frame until the next frame overwrites it. So an
// invalid frame is a torn write if no valid header follows it, and corruption otherwise.
const (
	segmentMagic     = "HEPTADWL"
	saltBytes        = 8
	frameHeaderBytes = saltBytes + 4 + diskfile.ChecksumBytes + diskfile.ChecksumBytes
)

// segmentSalt is random, so that neither a recycled file's old frames nor bytes chosen by a client
// pass for a frame header.
type segmentSalt [saltBytes]byte

func encodeFrameHeader(salt segmentSalt, payload []byte) []byte {
	header := append(make([]byte, 0, frameHeaderBytes), salt[:]...)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	return diskfile.AppendChecksum(binary.LittleEndian.AppendUint32(header, diskfile.ComputeChecksum(payload)))
}

func encodeSyncMarker(salt segmentSalt) []byte { return encodeFrameHeader(salt, nil) }

func appendFrame(output []byte, salt segmentSalt, records []*wire.Record) []byte {
	start := len(output)
	output = append(output, make([]byte, frameHeaderBytes)...)
	for _, record := range records {
		size := record.SizeVT()
		output = wire.AppendEncoded(protowire.AppendVarint(output, uint64(size)), record, size)
	}
	copy(output[start:], encodeFrameHeader(salt, output[start+frameHeaderBytes:]))
	return output
}

func startsWithFrameHeader(data []byte, salt segmentSalt) bool {
	const checksumOffset = frameHeaderBytes - diskfile.ChecksumBytes
	return len(data) >= frameHeaderBytes && segmentSalt(data) == salt &&
		binary.LittleEndian.Uint32(data[checksumOffset:]) == diskfile.ComputeChecksum(data[:checksumOffset])
}

func containsFrameHeader(data []byte, salt segmentSalt) bool {
	for {
		offset := bytes.Index(data, salt[:])
		if offset < 0 {
			return false
		}
		if startsWithFrameHeader(data[offset:], salt) {
			return true
		}
		data = data[offset+1:]
	}
}

// decodeFrame returns the payload of the frame at the start of data. It is empty for a sync marker
// or an invalid frame.
func decodeFrame(data []byte, salt segmentSalt) []byte {
	if !startsWithFrameHeader(data, salt) {
		return nil
	}
	end := frameHeaderBytes + int64(binary.LittleEndian.Uint32(data[saltBytes:]))
	if end > int64(len(data)) || binary.LittleEndian.Uint32(data[saltBytes+4:]) != diskfile.ComputeChecksum(data[frameHeaderBytes:end]) {
		return nil
	}
	return data[frameHeaderBytes:end]
}

// segmentContent is a decoded segment.
type segmentContent struct {
	salt segmentSalt
	// records is not empty, has consecutive indexes and does not alias the file's bytes.
	records []*wire.Record
	// endOffset is the end of the last valid frame.
	endOffset int
	// unmarkedFrame is the last valid frame if no header follows it, so that its sync may have failed.
	unmarkedFrame []byte
}

// decodeSalt returns the salt in a segment's envelope, and the offset of its first frame.
func decodeSalt(data []byte) (segmentSalt, int, error) {
	salt, offset, err := diskfile.DecodeEnvelope(segmentMagic, data)
	if err != nil {
		return segmentSalt{}, 0, err
	}
	if len(salt) != saltBytes {
		return segmentSalt{}, 0, fmt.Errorf("%w: salt has %d bytes, expected %d", diskfile.ErrCorrupt, len(salt), saltBytes)
	}
	return segmentSalt(salt), offset, nil
}

func decodeSegment(data []byte, firstIndex uint64) (segmentContent, error) {
	salt, offset, err := decodeSalt(data)
	if err != nil {
		return segmentContent{}, err
	}
	content := segmentContent{salt: salt}
	for {
		payload := decodeFrame(data[offset:], content.salt)
		if len(payload) == 0 {
			break
		}
		if content.records, err = decodeRecords(content.records, payload, firstIndex); err != nil {
			return segmentContent{}, fmt.Errorf("frame at offset %d: %w", offset, err)
		}
		content.unmarkedFrame = data[offset:][:frameHeaderBytes+len(payload)]
		offset += len(content.unmarkedFrame)
	}
	if startsWithFrameHeader(data[offset:], content.salt) {
		content.unmarkedFrame = nil
	}
	// A segment gets its name only after its first frame is synced.
	if len(content.records) == 0 || containsFrameHeader(data[min(offset+1, len(data)):], content.salt) {
		return segmentContent{}, fmt.Errorf("%w: synced frame at offset %d is damaged", diskfile.ErrCorrupt, offset)
	}
	content.endOffset = offset
	return content, nil
}

func decodeRecords(records []*wire.Record, payload []byte, firstIndex uint64) ([]*wire.Record, error) {
	for len(payload) > 0 {
		encoded, length := protowire.ConsumeBytes(payload)
		record, expectedIndex := new(wire.Record), firstIndex+uint64(len(records))
		if length < 0 || record.UnmarshalVT(encoded) != nil || record.Index != expectedIndex {
			return nil, fmt.Errorf("%w: record %d is malformed or missing", diskfile.ErrCorrupt, expectedIndex)
		}
		records, payload = append(records, record), payload[length:]
	}
	return records, nil
}
