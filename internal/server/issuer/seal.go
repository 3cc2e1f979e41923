package issuer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const (
	sealFileName = "SEAL"
	// A seal is a big-endian commit count and its CRC-32. It lies within one sector, so overwriting it is atomic.
	sealSize = 8 + crc32.Size
)

// seal is a lower bound on the commits in the database, kept outside it. Pebble takes a damaged log
// record for the torn tail of a crash, and silently drops it with all later ones.
type seal struct {
	file vfs.File

	mutex                    sync.Mutex
	commitCount, syncedCount uint64
}

// openSeal returns nil if the directory has no seal.
func openSeal(fileSystem vfs.FS, directory string) (*seal, error) {
	path := fileSystem.PathJoin(directory, sealFileName)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, sealSize+1))
	if err == nil && (len(content) != sealSize || string(content) != string(encodeSeal(binary.BigEndian.Uint64(content)))) {
		err = fmt.Errorf("%w: %s fails its checksum", errDamaged, sealFileName)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &seal{file: file, commitCount: binary.BigEndian.Uint64(content)}, nil
}

// createSeal renames the file into place, so that a crash leaves no partial seal.
func createSeal(fileSystem vfs.FS, directory string) (*seal, error) {
	path := fileSystem.PathJoin(directory, sealFileName)
	if err := diskfile.WriteFileAtomically(fileSystem, path, encodeSeal(0)); err != nil {
		return nil, err
	}
	return openSeal(fileSystem, directory)
}

func encodeSeal(commitCount uint64) []byte {
	content := binary.BigEndian.AppendUint64(nil, commitCount)
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// raiseCount records that commitCount commits are durable. Concurrent calls share one sync.
func (s *seal) raiseCount(commitCount uint64, mustSync bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if commitCount > s.commitCount {
		if _, err := s.file.WriteAt(encodeSeal(commitCount), 0); err != nil {
			return err
		}
		s.commitCount = commitCount
	}
	if mustSync && commitCount > s.syncedCount {
		if err := s.file.SyncData(); err != nil {
			return err
		}
		s.syncedCount = s.commitCount
	}
	return nil
}
