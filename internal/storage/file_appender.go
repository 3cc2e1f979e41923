package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// writebackBytes is how much an appender hands to the disk at once. A sync of the WAL queues behind
// all submitted writes, so a checkpoint must not submit its megabytes together.
const writebackBytes = 256 << 10

// fileAppender writes a new file sequentially. After a failure its calls do nothing, and syncFile
// returns the error.
type fileAppender struct {
	guard  *writeGuard
	file   vfs.File
	buffer []byte
	// writtenBytes excludes buffer.
	writtenBytes, syncedBytes int64
	err                       error
}

func createAppender(guard *writeGuard, fileSystem vfs.FS, path string) (*fileAppender, error) {
	appender := &fileAppender{guard: guard}
	return appender, guard.retryWrite(func() (err error) {
		appender.file, err = openPrivateFile(fileSystem, path)
		return err
	})
}

func (a *fileAppender) getLength() int64 { return a.writtenBytes + int64(len(a.buffer)) }

func (a *fileAppender) appendBytes(data []byte) {
	if a.buffer = append(a.buffer, data...); len(a.buffer) < writebackBytes {
		return
	}
	// Whole pages only: a page that is written again may have to wait for its writeback.
	const pageBytes = 4096
	if a.writeBuffer(int(a.getLength()/pageBytes*pageBytes - a.writtenBytes)); a.err == nil {
		// On Linux this waits for the previous writeback and starts the next.
		_, err := a.file.SyncTo(a.writtenBytes)
		a.err = classifyFatalError(err)
	}
}

func (a *fileAppender) writeBuffer(byteCount int) {
	if a.err == nil && byteCount > 0 {
		a.err = a.guard.retryWrite(func() error {
			_, err := a.file.WriteAt(a.buffer[:byteCount], a.writtenBytes)
			return classifyWriteError(err)
		})
	}
	a.writtenBytes, a.buffer = a.writtenBytes+int64(byteCount), a.buffer[:copy(a.buffer, a.buffer[byteCount:])]
}

func (a *fileAppender) syncFile() error {
	if a.writeBuffer(len(a.buffer)); a.err == nil && a.syncedBytes < a.writtenBytes {
		a.err, a.syncedBytes = classifyFatalError(a.file.SyncData()), a.writtenBytes
	}
	return a.err
}
