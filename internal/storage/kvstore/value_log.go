package kvstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

const (
	valueFileMagic       = "HEPTADVA"
	valueFileHeaderBytes = diskfile.EnvelopeHeaderBytes + diskfile.ChecksumBytes

	defaultValueFileBytes = 64 << 20
	// The sweep empties a file of which less than minLivePercent is live.
	minLivePercent = 55
	// minDeferralLivePercent exceeds what a steady load leaves live, so a deferral does not raise the peak disk use.
	minDeferralLivePercent = 70
	// maxInlineValueBytes is the longest value that the index holds itself.
	maxInlineValueBytes = 64
)

// The index maps a key to a reference, whose first byte is its kind.
const (
	inlineReference = 0 // The value follows.
	fileReference   = 1 // The value's checksum, file number, offset and length follow, and then its summary if any.
)

// valueLocation is a decoded fileReference. The checksum is in the index, not beside the value, so
// it also detects a lost or misdirected write.
type valueLocation struct {
	checksum                   uint32
	fileNumber, offset, length uint64
}

func (l valueLocation) appendReference(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(append(output, fileReference), l.checksum)
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(output, l.fileNumber), l.offset), l.length)
}

func (l valueLocation) verifyValue(value []byte) error {
	if diskfile.ComputeChecksum(value) != l.checksum {
		return fmt.Errorf("%w: checksum mismatch in value file %d: offset=%d length=%d", diskfile.ErrCorrupt, l.fileNumber, l.offset, l.length)
	}
	return nil
}

func decodeLocation(reference []byte) (location valueLocation, isInFile bool) {
	if reference[0] != fileReference {
		return valueLocation{}, false
	}
	fields := reference[1+diskfile.ChecksumBytes:]
	fileNumber, numberBytes := binary.Uvarint(fields)
	offset, offsetBytes := binary.Uvarint(fields[numberBytes:])
	length, _ := binary.Uvarint(fields[numberBytes+offsetBytes:])
	return valueLocation{checksum: binary.LittleEndian.Uint32(reference[1:]), fileNumber: fileNumber, offset: offset, length: length}, true
}

// getSummary returns the summary at the end of a reference, which may be empty.
func getSummary(reference []byte) []byte {
	if len(reference) == 0 || reference[0] != fileReference {
		return nil
	}
	rest := reference[1+diskfile.ChecksumBytes:]
	for range 3 {
		_, length := binary.Uvarint(rest)
		rest = rest[length:]
	}
	return rest
}

// appendSummary completes the reference to record at the end of output. summarize may be nil.
func appendSummary(output []byte, summarize mvcc.Summarizer, record mvcc.Write) []byte {
	if summarize == nil || len(record.Value) <= maxInlineValueBytes {
		return output
	}
	return summarize(output, record.Key, record.Value)
}

// valueFile is an envelope followed by values. Only the process that created it appends to it.
type valueFile struct {
	// file is nil if it was missing at the start.
	file         vfs.File
	number       uint64
	readFailures diskfile.ReadFailures
	// repairedValues maps a damaged valueLocation to its value, for the versions that still refer to it.
	repairedValues sync.Map
	repairedBytes  atomic.Int64
	// The fields below belong to the store's writer. appender is nil once the file is complete.
	appender *fileAppender
	length   int64
	// liveBytes counts the values of the newest index, and stagedBytes those of staged ranges.
	liveBytes, stagedBytes int64
	// isExpired makes the sweep move the values however many are live.
	isExpired bool
}

// takeSpareBytes returns length bytes of buffer's spare capacity, or new ones if they do not fit.
func takeSpareBytes(buffer []byte, length uint64) []byte {
	if uint64(cap(buffer)-len(buffer)) < length {
		return make([]byte, length)
	}
	return buffer[len(buffer):][:length]
}

// readSpan reads into buffer's spare capacity if the span fits. It ignores the checksum.
func (f *valueFile) readSpan(buffer []byte, span valueLocation) ([]byte, error) {
	if f.file == nil {
		return nil, fmt.Errorf("%w: value file %d is missing", diskfile.ErrCorrupt, f.number)
	}
	data := takeSpareBytes(buffer, span.length)
	if err := f.readFailures.ReadAt(f.file, data, int64(span.offset)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: value file %d is truncated: offset=%d length=%d", diskfile.ErrCorrupt, span.fileNumber, span.offset, span.length)
	} else if err != nil {
		return nil, fmt.Errorf("read value file %d: %w", span.fileNumber, err)
	}
	return data, nil
}

// readValue is readSpan for one value, which it verifies.
func (f *valueFile) readValue(buffer []byte, location valueLocation) ([]byte, error) {
	if f.repairedBytes.Load() > 0 {
		if value, isRepaired := f.repairedValues.Load(location); isRepaired {
			return append(buffer[len(buffer):], value.([]byte)...), nil
		}
	}
	value, err := f.readSpan(buffer, location)
	if err == nil {
		err = location.verifyValue(value)
	}
	if err != nil {
		return nil, err
	}
	return value, nil
}

// appendValue appends a reference to value to output. f may be nil if the value is inline.
func (f *valueFile) appendValue(output, value []byte) ([]byte, error) {
	if len(value) <= maxInlineValueBytes {
		return append(append(output, inlineReference), value...), nil
	}
	location := valueLocation{checksum: diskfile.ComputeChecksum(value), fileNumber: f.number, offset: uint64(f.appender.getLength()), length: uint64(len(value))}
	f.appender.appendBytes(value)
	return location.appendReference(output), f.appender.err
}

// syncValues does nothing if f is nil.
func (f *valueFile) syncValues() error {
	if f == nil {
		return nil
	}
	f.length = f.appender.getLength()
	return f.appender.syncFile()
}

// completeFile is syncValues for a file that gets no further value.
func (f *valueFile) completeFile() error {
	err := f.syncValues()
	if f != nil {
		f.appender = nil
	}
	return err
}

func (f *valueFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// valueLog is the set of value files. It belongs to the store's writer.
type valueLog struct {
	directory       *storeFiles
	targetFileBytes int64
	files           map[uint64]*valueFile
	lastNumber      uint64
	// committing receives the values of commits. It may be nil.
	committing *valueFile
	// idleStagingFiles are incomplete, and no staged range is being written to them.
	idleStagingFiles []*valueFile
}

// openFile opens a file in which the index has liveBytes, up to endOffset. One that is missing, truncated or has a
// damaged header is expired, and only the reads of its lost values fail.
func (l *valueLog) openFile(number uint64, liveBytes, endOffset int64) error {
	opened := &valueFile{number: number, liveBytes: liveBytes}
	file, err := l.directory.fileSystem.Open(l.directory.getPath(number, valueFileSuffix), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		l.files[number] = opened
		return nil
	} else if err != nil {
		return err
	}
	disableAccessTime(file)
	opened.file, l.files[number] = file, opened
	info, err := file.Stat()
	if err != nil {
		return err
	}
	opened.length = info.Size()
	header, err := opened.readSpan(nil, valueLocation{fileNumber: number, length: valueFileHeaderBytes})
	if err == nil {
		_, _, err = diskfile.DecodeEnvelope(valueFileMagic, header)
	}
	if err != nil && !errors.Is(err, diskfile.ErrCorrupt) {
		return err
	}
	opened.isExpired = err != nil || opened.length < endOffset
	return nil
}

// appendValue appends a reference to a commit's value to output. The value is readable and durable after
// syncValues. The caller accounts for it with addLiveBytes.
func (l *valueLog) appendValue(output, value []byte) (_ []byte, err error) {
	if len(value) > maxInlineValueBytes && (l.committing == nil || l.isFull(l.committing)) {
		if err := l.committing.completeFile(); err != nil {
			return nil, err
		}
		if l.committing, err = l.createFile(); err != nil {
			return nil, err
		}
	}
	return l.committing.appendValue(output, value)
}

func (l *valueLog) isFull(file *valueFile) bool {
	return file.appender.getLength() >= l.targetFileBytes
}

// findOrigin returns where a file that is worth keeping already has the value of write.
func (l *valueLog) findOrigin(index keyindex.Tree, write mvcc.Write) (location valueLocation, isStored bool) {
	if write.Origin == nil {
		return valueLocation{}, false
	}
	if location, isStored = decodeLocation(index.Get(write.Origin.Key)); !isStored || l.isSparse(location.fileNumber) {
		return valueLocation{}, false
	}
	location.checksum, location.offset, location.length = diskfile.ComputeChecksum(write.Value), location.offset+uint64(write.Origin.Offset), uint64(len(write.Value))
	return location, true
}

func (l *valueLog) createFile() (*valueFile, error) {
	appender, err := l.directory.createFile(l.lastNumber+1, valueFileSuffix)
	if err != nil {
		return nil, err
	}
	vfs.RandomReadsOption.Apply(appender.file)
	disableAccessTime(appender.file)
	l.lastNumber++
	l.files[l.lastNumber] = &valueFile{file: appender.file, number: l.lastNumber, appender: appender}
	appender.appendBytes(diskfile.EncodeEnvelope(valueFileMagic, diskfile.FormatVersion, nil))
	return l.files[l.lastNumber], l.directory.syncDirectory()
}

// takeStagingFile returns a file to which only the caller appends, until it adds the file to idleStagingFiles.
func (l *valueLog) takeStagingFile() (*valueFile, error) {
	if len(l.idleStagingFiles) == 0 {
		return l.createFile()
	}
	file := l.idleStagingFiles[0]
	l.idleStagingFiles = l.idleStagingFiles[1:]
	return file, nil
}

func (l *valueLog) completeStagingFiles() error {
	for ; len(l.idleStagingFiles) > 0; l.idleStagingFiles = l.idleStagingFiles[1:] {
		if err := l.idleStagingFiles[0].completeFile(); err != nil {
			return err
		}
	}
	return nil
}

// addLiveBytes adds sign times the length of a referenced value to its file's count.
func (l *valueLog) addLiveBytes(reference []byte, sign int64) {
	if location, isInFile := decodeLocation(reference); isInFile {
		l.files[location.fileNumber].liveBytes += sign * int64(location.length)
	}
}

func (l *valueLog) sumLiveBytes() (byteCount int64) {
	for _, file := range l.files {
		byteCount += file.liveBytes
	}
	return byteCount
}

// isSparse reports whether a file's values should move, so that it can be removed. A short file, which
// each restart leaves, counts as one of the target length.
func (l *valueLog) isSparse(number uint64) bool {
	file := l.files[number]
	return file.isExpired || file.appender == nil && 100*(file.liveBytes+file.stagedBytes) < minLivePercent*max(file.length, l.targetFileBytes)
}

// canDeferRelocations reports that at least minDeferralLivePercent of all files together is live.
func (l *valueLog) canDeferRelocations() bool {
	var fileBytes int64
	for _, file := range l.files {
		fileBytes += file.length
	}
	return 100*l.sumLiveBytes() >= minDeferralLivePercent*fileBytes
}

// expireFilesWithDeadBytes also completes the file of commits if that is one of them.
func (l *valueLog) expireFilesWithDeadBytes() error {
	if err := l.completeStagingFiles(); err != nil {
		return err
	}
	if err := l.committing.syncValues(); err != nil {
		return err
	}
	for _, file := range l.files {
		file.isExpired = file.isExpired || file.liveBytes+file.stagedBytes < file.length-valueFileHeaderBytes
		if file.isExpired && file == l.committing {
			file.appender, l.committing = nil, nil
		}
	}
	return nil
}

// removeUnusedFiles removes the files that neither a staged range nor a readable index refers to.
func (l *valueLog) removeUnusedFiles(isReadable func(number uint64) bool) error {
	for number, file := range l.files {
		if file.stagedBytes == 0 && file.appender == nil && !isReadable(number) {
			delete(l.files, number)
			if err := errors.Join(file.closeFile(), l.directory.removeFile(number, valueFileSuffix)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *valueLog) closeFiles() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.closeFile())
	}
	return err
}
