package kvstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

const indexFileMagic = "HEPTADIX"

// indexHeader describes an index file. Each commit writes one, with its changes and with a copy of
// the index's range [start, end) as of that commit. The ranges of consecutive files sweep the key
// space in cycles, so only the files of the last full turn are needed.
type indexHeader struct {
	number, cycle uint64
	// A nil end is unbounded and completes the cycle.
	start, end []byte
}

// supersedes reports whether the files after older, up to h, cover the whole key space.
func (h indexHeader) supersedes(older indexHeader) bool {
	if h.cycle != older.cycle+1 {
		return h.cycle > older.cycle
	}
	return h.end == nil || older.end != nil && bytes.Compare(h.end, older.end) >= 0
}

// getSuccessor returns the next file's header, without its end.
func (h indexHeader) getSuccessor() indexHeader {
	if h.end == nil {
		return indexHeader{number: h.number + 1, cycle: h.cycle + 1}
	}
	return indexHeader{number: h.number + 1, cycle: h.cycle, start: h.end}
}

// getPredecessor returns the previous file's header, without its start.
func (h indexHeader) getPredecessor() indexHeader {
	if len(h.start) == 0 {
		return indexHeader{number: h.number - 1, cycle: h.cycle - 1}
	}
	return indexHeader{number: h.number - 1, cycle: h.cycle, end: h.start}
}

// indexFile is an envelope with the header, two lists of length-prefixed leaves, each ended by an
// empty one, and the checksum of both lists.
type indexFile struct {
	indexHeader
	// changes has an empty value for a deletion.
	changes, rangeContent []keyindex.Leaf
}

// writeIndexFile is the commit point of the store. The values that file refers to must be durable.
func (f *storeFiles) writeIndexFile(file indexFile) error {
	appender, err := f.createFile(file.number, diskfile.TemporarySuffix)
	if err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, file.number), file.cycle)
	appender.appendBytes(diskfile.EncodeEnvelope(indexFileMagic, diskfile.FormatVersion, append(protowire.AppendBytes(header, file.start), file.end...)))
	var checksum uint32
	var encoded []byte
	appendLeaf := func(leaf keyindex.Leaf) {
		encoded = protowire.AppendBytes(encoded[:0], leaf)
		checksum = crc32.Update(checksum, diskfile.CastagnoliTable, encoded)
		appender.appendBytes(encoded)
	}
	for _, leaves := range [][]keyindex.Leaf{file.changes, file.rangeContent} {
		for _, leaf := range leaves {
			appendLeaf(leaf)
		}
		appendLeaf(nil)
	}
	appender.appendBytes(binary.LittleEndian.AppendUint32(nil, checksum))
	if err := errors.Join(appender.syncFile(), diskfile.ClassifyFatalError(appender.file.Close())); err != nil {
		return err
	}
	err = f.guard.retryWrite(func() error {
		return diskfile.ClassifyWriteError(f.fileSystem.Rename(f.getPath(file.number, diskfile.TemporarySuffix), f.getPath(file.number, indexFileSuffix)))
	})
	if err != nil {
		return err
	}
	return f.syncDirectory()
}

func (f *storeFiles) readIndexFile(number uint64) (indexFile, error) {
	data, err := diskfile.ReadFile(f.fileSystem, f.getPath(number, indexFileSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return indexFile{}, fmt.Errorf("%w: %w", diskfile.ErrCorrupt, err)
	} else if err != nil {
		return indexFile{}, err
	}
	file, err := decodeIndexFile(data)
	if err == nil && file.number != number {
		err = fmt.Errorf("%w: the header has number %d", diskfile.ErrCorrupt, file.number)
	}
	if err != nil {
		return indexFile{}, fmt.Errorf("index file %d: %w", number, err)
	}
	return file, nil
}

// decodeIndexFile returns leaves that alias data.
func decodeIndexFile(data []byte) (indexFile, error) {
	const numberBytes = 8
	header, offset, err := diskfile.DecodeEnvelope(indexFileMagic, data)
	if err != nil {
		return indexFile{}, err
	}
	start, startBytes := protowire.ConsumeBytes(header[min(2*numberBytes, len(header)):])
	end := len(data) - diskfile.ChecksumBytes
	if startBytes < 0 || end < offset || binary.LittleEndian.Uint32(data[end:]) != diskfile.ComputeChecksum(data[offset:end]) {
		return indexFile{}, fmt.Errorf("%w: checksum mismatch", diskfile.ErrCorrupt)
	}
	file := indexFile{indexHeader: indexHeader{
		number: binary.LittleEndian.Uint64(header),
		cycle:  binary.LittleEndian.Uint64(header[numberBytes:]),
		start:  bytes.Clone(start),
		end:    append([]byte(nil), header[2*numberBytes+startBytes:]...), // nil if it is empty.
	}}
	data = data[offset:end]
	for _, leaves := range []*[]keyindex.Leaf{&file.changes, &file.rangeContent} {
		for {
			leaf, length := protowire.ConsumeBytes(data)
			if length < 0 {
				return indexFile{}, fmt.Errorf("%w: a leaf is truncated", diskfile.ErrCorrupt)
			}
			if data = data[length:]; len(leaf) == 0 {
				break
			}
			*leaves = append(*leaves, leaf)
		}
	}
	return file, nil
}
