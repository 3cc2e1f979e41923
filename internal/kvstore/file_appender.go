package kvstore

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/diskfile"
)

const (
	// writebackBytes is how much an appender hands to the disk at once. A sync of the WAL queues behind
	// all submitted writes, so a checkpoint must not submit its megabytes together.
	writebackBytes = 128 << 10

	minPacedBytesPerSecond = 32 << 20
	maxPacedDuration       = time.Second
	// pacedBurstCount absorbs the overshoot of a sleep.
	pacedBurstCount = 2
)

// writebackPacer spreads a commit's writes over a quarter of the time since the previous commit
// started, so that the disk stays idle for most syncs of the WAL. Under a backlog of commits that
// time shrinks until the pacer no longer delays them.
type writebackPacer struct {
	// limiter is nil outside a commit.
	limiter       *rate.Limiter
	lastStartTime time.Time
}

func (p *writebackPacer) startCommit(byteCount int) {
	now := time.Now()
	duration := min(now.Sub(p.lastStartTime)/4, maxPacedDuration) + 1
	bytesPerSecond := max(minPacedBytesPerSecond, float64(byteCount)/duration.Seconds())
	p.limiter, p.lastStartTime = rate.NewLimiter(rate.Limit(bytesPerSecond/writebackBytes), pacedBurstCount), now
}

func (p *writebackPacer) finishCommit() { p.limiter = nil }

func (p *writebackPacer) waitForTurn() {
	if p.limiter != nil {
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
	if a.buffer = append(a.buffer, data...); len(a.buffer) < writebackBytes {
		return
	}
	// Whole pages only: a page that is written again may have to wait for its writeback.
	const pageBytes = 4096
	if a.writeBuffer(int(a.getLength()/pageBytes*pageBytes - a.writtenBytes)); a.err == nil {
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
