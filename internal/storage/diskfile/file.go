package diskfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/wire"
)

// FormatVersion is the version of the directory layout and of every file in it.
const FormatVersion = 1

// WritebackBytes is how much a background writer hands to the disk at once. A sync of the WAL queues behind all
// submitted writes, so megabytes must not be submitted together.
const WritebackBytes = 128 << 10

// PageBytes is the unit in which a file becomes unreadable.
const PageBytes = 4 << 10

// File modes, names and envelope field lengths.
const (
	directoryMode   = 0o700
	fileMode        = 0o600
	TemporarySuffix = ".tmp"

	magicBytes          = 8
	EnvelopeHeaderBytes = magicBytes + 4 + 4
	ChecksumBytes       = 4
)

const (
	readAttemptCount = 5
	readRetryDelay   = 200 * time.Millisecond
)

// CastagnoliTable is the table of CRC-32C.
var CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, CastagnoliTable) }

// AppendChecksum appends the checksum of data to data.
func AppendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, ComputeChecksum(data))
}

// EncodeEnvelope returns magic, version, payload length, payload and checksum. Every file starts
// with an envelope. Its layout is the same in all versions, so a newer file differs from a damaged one.
func EncodeEnvelope(magic string, version uint32, payload []byte) []byte {
	return EncodeEnvelopeInto(nil, magic, version, payload)
}

// EncodeEnvelopeInto is EncodeEnvelope for a payload in several parts. It overwrites buffer if that is long enough.
func EncodeEnvelopeInto(buffer []byte, magic string, version uint32, parts ...[]byte) []byte {
	output := binary.LittleEndian.AppendUint32(append(buffer[:0], magic...), version)
	lengthOffset := len(output)
	output = binary.LittleEndian.AppendUint32(output, 0)
	for _, part := range parts {
		output = append(output, part...)
	}
	binary.LittleEndian.PutUint32(output[lengthOffset:], uint32(len(output)-EnvelopeHeaderBytes))
	return AppendChecksum(output)
}

// DecodeEnvelope returns the payload of the envelope at the start of data, and the envelope's length.
func DecodeEnvelope(magic string, data []byte) (payload []byte, length int, err error) {
	payload, _, length, err = DecodeEnvelopeUpTo(magic, FormatVersion, data)
	return payload, length, err
}

// DecodeEnvelopeUpTo is DecodeEnvelope for a file with the versions from 1 to maxVersion.
func DecodeEnvelopeUpTo(magic string, maxVersion uint32, data []byte) (payload []byte, version uint32, length int, err error) {
	if len(data) < EnvelopeHeaderBytes+ChecksumBytes || string(data[:magicBytes]) != magic {
		return nil, 0, 0, fmt.Errorf("%w: file does not start with %q", ErrCorrupt, magic)
	}
	end := EnvelopeHeaderBytes + int64(binary.LittleEndian.Uint32(data[magicBytes+4:]))
	if end+ChecksumBytes > int64(len(data)) || binary.LittleEndian.Uint32(data[end:]) != ComputeChecksum(data[:end]) {
		return nil, 0, 0, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if version = binary.LittleEndian.Uint32(data[magicBytes:]); version == 0 || version > maxVersion {
		return nil, 0, 0, fmt.Errorf("%w: file has version %d, this build reads version %d", wire.ErrFormatVersion, version, maxVersion)
	}
	return data[EnvelopeHeaderBytes:end], version, int(end) + ChecksumBytes, nil
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	return data, ReadAt(file, data, 0)
}

// SalvageFile is ReadFile, but beside ErrUnreadable it returns the readable pages, with zeros in place of the others,
// and the offsets of those others in ascending order.
func SalvageFile(fileSystem vfs.FS, path string) (data []byte, unreadableOffsets []int, readErr error) {
	data, readErr = ReadFile(fileSystem, path)
	if !errors.Is(readErr, ErrUnreadable) {
		return data, nil, readErr
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	for offset := 0; offset < len(data); offset += PageBytes {
		page := data[offset:min(offset+PageBytes, len(data))]
		if _, err := file.ReadAt(page, int64(offset)); err != nil {
			clear(page)
			unreadableOffsets = append(unreadableOffsets, offset)
		}
	}
	return data, unreadableOffsets, readErr
}

// DropCachedFile makes the next read of the synced file at path bypass the page cache.
func DropCachedFile(fileSystem vfs.FS, path string) { DropCachedFilePrefix(fileSystem, path, 0) }

// DropCachedFilePrefix is DropCachedFile for the whole pages within the first byteCount bytes, or for all if that is 0.
func DropCachedFilePrefix(fileSystem vfs.FS, path string, byteCount int) {
	if file, err := fileSystem.Open(path); err == nil { // Otherwise that read fails too.
		dropCachedPrefix(file, byteCount)
		_ = file.Close()
	}
}

// ReadAt fills data from offset. It returns ErrUnreadable if the disk keeps reporting a bad sector
// or a failed checksum of the file system. If the whole volume has failed, nothing can be moved aside either.
func ReadAt(file io.ReaderAt, data []byte, offset int64) error {
	return readWithRetries(file, data, offset, readAttemptCount)
}

func readWithRetries(file io.ReaderAt, data []byte, offset int64, attemptCount int) error {
	for attempt := 1; len(data) > 0; attempt++ {
		_, err := file.ReadAt(data, offset)
		if !IsDamageReport(err) {
			return err
		}
		if attempt == attemptCount {
			return fmt.Errorf("%w: %d reads failed: %w", ErrUnreadable, attemptCount, err)
		}
		time.Sleep(readRetryDelay)
	}
	return nil
}

// OpenPrivateFile opens or creates a file with mode 0600. vfs.FS takes no mode; until the mode is
// set, the directory's own mode protects the empty file.
func OpenPrivateFile(fileSystem vfs.FS, path string) (vfs.File, error) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, ClassifyWriteError(err)
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if err := restrictMode(int(descriptor), syscall.Fchmod); err != nil {
			return nil, errors.Join(ClassifyWriteError(fmt.Errorf("chmod %s: %w", path, err)), file.Close())
		}
	}
	return file, nil
}

// restrictMode accepts the mode of another user's file if it admits only the owner and the group. A container can be
// restarted under another user ID of its volume's group.
func restrictMode(descriptor int, changeMode func(descriptor int, mode uint32) error) error {
	const otherUsersMode = 0o007
	modeErr := changeMode(descriptor, fileMode)
	if !errors.Is(modeErr, fs.ErrPermission) {
		return modeErr
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(descriptor, &status); err != nil {
		return err
	}
	if status.Mode&otherUsersMode != 0 {
		return fmt.Errorf("%w; mode %#o admits other users: remove their access", modeErr, status.Mode&0o777)
	}
	return nil
}

// OverwriteFile writes data at the start of a file and syncs it.
func OverwriteFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := OpenPrivateFile(fileSystem, path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); err != nil {
		return ClassifyWriteError(err)
	}
	return ClassifyFatalError(file.Sync())
}

// WriteFileAtomically leaves either the old file or the new one after a crash.
func WriteFileAtomically(fileSystem vfs.FS, path string, data []byte) error {
	if err := RemoveIfPresent(fileSystem, path+TemporarySuffix); err != nil {
		return err
	}
	if err := OverwriteFile(fileSystem, path+TemporarySuffix, data); err != nil {
		return err
	}
	return RenameDurably(fileSystem, path+TemporarySuffix, path)
}

// RemoveIfPresent removes a file without syncing its directory.
func RemoveIfPresent(fileSystem vfs.FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return ClassifyWriteError(err)
	}
	return nil
}

// RenameDurably renames a file within its directory.
func RenameDurably(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return ClassifyWriteError(err)
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err == nil {
		defer directory.Close()
		err = directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDirectorySync, err)
	}
	return nil
}

// CreateDirectory durably creates path and its missing ancestors.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if parent != path {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, directoryMode); err != nil {
		return ClassifyWriteError(err)
	}
	if err := SyncDirectory(fileSystem, parent); err != nil {
		return errors.Join(err, fileSystem.Remove(path)) // The next call would take it for durable.
	}
	return nil
}
