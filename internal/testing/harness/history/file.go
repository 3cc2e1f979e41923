package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

const (
	formatVersion = 1
	// chunkLength bounds what a corrupt operation count can make Decode allocate.
	chunkLength = 1 << 14
)

var fileMagic = [8]byte{'H', 'E', 'P', 'T', 'H', 'I', 'S', 'T'}

// ErrInvalidFile reports a history file that is corrupt or has another format version.
var ErrInvalidFile = errors.New("invalid history file")

// History holds the operations that one or more machines recorded in one run.
type History struct {
	// RunID is equal in all files of one run.
	RunID      [32]byte
	Operations []Operation
}

// A file is this header, the operations and a CRC-32 of both. Fields are little-endian, in
// declaration order and without padding, so any change to Operation needs a new formatVersion.
type fileHeader struct {
	Magic          [8]byte
	FormatVersion  uint32
	RunID          [32]byte
	OperationCount uint64
}

// Encode writes the history in the file format.
func (h *History) Encode(output io.Writer) error {
	checksum := crc32.NewIEEE()
	writer := io.MultiWriter(output, checksum)
	header := fileHeader{Magic: fileMagic, FormatVersion: formatVersion, RunID: h.RunID, OperationCount: uint64(len(h.Operations))}
	if err := binary.Write(writer, binary.LittleEndian, header); err != nil {
		return err
	}
	for chunk := range slices.Chunk(h.Operations, chunkLength) {
		if err := binary.Write(writer, binary.LittleEndian, chunk); err != nil {
			return err
		}
	}
	return binary.Write(output, binary.LittleEndian, checksum.Sum32())
}

// Decode reads a history in the file format.
func Decode(input io.Reader) (*History, error) {
	decoded, err := decodeHistory(bufio.NewReader(input))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return decoded, nil
}

func decodeHistory(input *bufio.Reader) (*History, error) {
	checksum := crc32.NewIEEE()
	reader := io.TeeReader(input, checksum)
	var header fileHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.Magic != fileMagic || header.FormatVersion != formatVersion {
		return nil, fmt.Errorf("magic=%q format_version=%d, expected %q and %d", header.Magic[:], header.FormatVersion, fileMagic[:], formatVersion)
	}
	decoded := &History{RunID: header.RunID}
	for remainingCount := header.OperationCount; remainingCount > 0; {
		chunk := make([]Operation, min(remainingCount, chunkLength))
		if err := binary.Read(reader, binary.LittleEndian, chunk); err != nil {
			return nil, err
		}
		decoded.Operations = append(decoded.Operations, chunk...)
		remainingCount -= uint64(len(chunk))
	}
	var storedChecksum uint32
	if err := binary.Read(input, binary.LittleEndian, &storedChecksum); err != nil {
		return nil, err
	}
	if _, err := input.ReadByte(); storedChecksum != checksum.Sum32() || !errors.Is(err, io.EOF) {
		return nil, errors.New("checksum mismatch or trailing bytes")
	}
	return decoded, nil
}

// Save writes the history to the file at path.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(h.Encode(file), file.Close())
}

// Load reads the history file at path.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded, err := Decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return decoded, nil
}

// Merge combines the histories of one run. No machine may occur in two of them.
func Merge(parts ...*History) (*History, error) {
	merged := &History{}
	partByMachine := map[uint16]int{}
	for partIndex, part := range parts {
		if merged.RunID = parts[0].RunID; part.RunID != merged.RunID {
			return nil, fmt.Errorf("history %d has run ID %x, expected %x", partIndex, part.RunID, merged.RunID)
		}
		for index := range part.Operations {
			machine := part.Operations[index].Machine
			if firstPart, isKnown := partByMachine[machine]; !isKnown {
				partByMachine[machine] = partIndex
			} else if firstPart != partIndex {
				return nil, fmt.Errorf("machine %d occurs in histories %d and %d", machine, firstPart, partIndex)
			}
		}
		merged.Operations = append(merged.Operations, part.Operations...)
	}
	return merged, nil
}
