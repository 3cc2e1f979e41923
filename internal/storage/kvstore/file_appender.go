package kvstore

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const (
	// stagingWritebackBytes applies to staged ranges and urgent commits, for which execution waits or soon would.
	stagingWritebackBytes = 2 << 20

	pacedBytesPerSecond = 32 << 20
	// pacedBurstCount absorbs the overshoot of a sleep.
	pacedBurstCount = 2
)

// writebackPacer slows a commit's writes, so that the disk stays idle for most syncs of the WAL, unless
// that would make execution wait.
type writebackPacer struct {
	// limiter is nil outside a commit, and during an urgent one.
	limiter  *rate.Limiter
	isBehind func() bool
}

func (p *writebackPacer) startCommit(isBehind func() bool) {
	p.limiter, p.isBehind = rate.NewLimiter(pacedBytesPerSecond/diskfile.WritebackBytes, pacedBurstCount), isBehind
}

func (p *writebackPacer) finishCommit() { *p = writebackPacer{} }

func (p *writebackPacer) getStepBytes() int {
	if p.limiter == nil {
		return stagingWritebackBytes
	}
	return diskfile.WritebackBytes
}

func (p *writebackPacer) waitForTurn() {
	if p.limiter != nil && (p.isBehind == nil || !p.isBehind()) {
		time.Sleep(p.limiter.Reserve().Delay())
	}
}

// fileAppender writes a new file sequentially. After a failure its calls do nothing, and syncFile
// returns the error.
type fileAppender struct {
	guard  *writeGuard
	pacer  *writebackPacer
	file   vfs.File
	buffer []byte
	// writtenBytes excludes buffer.
	writtenBytes, syncedBytes int64
	err                       error
}

func (a *fileAppender) getLength() int64 { return a.writtenBytes + int64(len(a.buffer)) }

func (a *fileAppender) appendBytes(data []byte) {
	if a.buffer = append(a.buffer, data...); len(a.buffer) < a.pacer.getStepBytes() {
		return
	}
	// Whole pages only: a page that is written again may have to wait for its writeback.
	if a.writeBuffer(int(a.getLength()/diskfile.PageBytes*diskfile.PageBytes - a.writtenBytes)); a.err == nil {
		a.pacer.waitForTurn()
		// On Linux this waits for the previous writeback and starts the next.
		_, err := a.file.SyncTo(a.writtenBytes)
		a.err = diskfile.ClassifyFatalError(err)
	}
}

func (a *fileAppender) writeBuffer(byteCount int) {
	if a.err == nil && byteCount > 0 {
		a.err = a.guard.retryWrite(func() error {
			_, err := a.file.WriteAt(a.buffer[:byteCount], a.writtenBytes)
			return diskfile.ClassifyWriteError(err)
		})
	}
	a.writtenBytes, a.buffer = a.writtenBytes+int64(byteCount), a.buffer[:copy(a.buffer, a.buffer[byteCount:])]
}

func (a *fileAppender) syncFile() error {
	if a.writeBuffer(len(a.buffer)); a.err == nil && a.syncedBytes < a.writtenBytes {
		a.err, a.syncedBytes = diskfile.ClassifyFatalError(a.file.SyncData()), a.writtenBytes
	}
	return a.err
}
