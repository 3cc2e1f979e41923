// Package auditlog stores one replica's two audit logs and serves their frames. Callers only copy
// records into bounded buffers. One goroutine encodes them, and one per log writes to the disk, so a
// stuck disk loses records and blocks no caller.
package auditlog

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	defaultLogBytes = 1 << 30
	encodeInterval  = 250 * time.Millisecond
	// maxPendingEntryCount bounds the entries that wait for the encoder, which never waits for a disk.
	maxPendingEntryCount = 1 << 20
)

// Options configures a Recorder.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	// These are the disk budgets of the two logs; 0 selects 1 GiB.
	ChangeLogBytes, ReadLogBytes int64
	// GetCompanies returns the names in the member list, which only grows.
	GetCompanies func() []string
}

// Recorder is safe for concurrent use.
type Recorder struct {
	startTime            time.Time
	getCompanies         func() []string
	changeLog, readLog   *writer
	reads                readBuffers
	hasHalfFullReadShard chan struct{}

	pendingMutex      sync.Mutex
	pendingBatches    []audit.Batch
	pendingEntryCount int

	// encoderMutex keeps frames in order, and guards readStreams and the spare read buffer.
	encoderMutex sync.Mutex
	readStreams  []*readStream
}

// NewRecorder does not touch the disk.
func NewRecorder(options Options) *Recorder {
	recorder := &Recorder{
		startTime:            time.Now(),
		getCompanies:         options.GetCompanies,
		changeLog:            newWriter(options, "changes", cmp.Or(options.ChangeLogBytes, defaultLogBytes)),
		readLog:              newWriter(options, "reads", cmp.Or(options.ReadLogBytes, defaultLogBytes)),
		hasHalfFullReadShard: make(chan struct{}, 1),
	}
	recorder.reads.allocate()
	return recorder
}

// Start starts the goroutines. stop syncs both logs and closes them, unless the disk is stuck.
func (r *Recorder) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { r.changeLog.run(ctx) })
	workers.Go(func() { r.readLog.run(ctx) })
	workers.Go(func() { r.runEncoder(ctx) })
	return func() {
		r.SyncChanges(ctx)
		r.encodeReads()
		_ = r.readLog.waitForQueue(ctx, true) // The next process marks its restart in any case.
		cancel()
		stopped := make(chan struct{})
		go func() {
			workers.Wait()
			close(stopped)
		}()
		select {
		case <-stopped:
		case <-time.After(stallThreshold):
		}
	}
}

func (r *Recorder) runEncoder(ctx context.Context) {
	ticker := time.NewTicker(encodeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.encodeChanges()
		case <-r.hasHalfFullReadShard:
		case <-ctx.Done():
			return
		}
		r.encodeReads()
	}
}

// RecordChanges retains batches and never blocks. A dropped batch needs no marker: its indexes are missing.
func (r *Recorder) RecordChanges(batches []audit.Batch) {
	if len(batches) == 0 {
		return
	}
	r.pendingMutex.Lock()
	defer r.pendingMutex.Unlock()
	for _, batch := range batches {
		if entryCount := len(batch.Run.Entries); r.pendingEntryCount >= maxPendingEntryCount {
			r.changeLog.lostCount.Add(uint64(entryCount))
		} else {
			r.pendingBatches, r.pendingEntryCount = append(r.pendingBatches, batch), r.pendingEntryCount+entryCount
		}
	}
}

// SyncChanges must precede a checkpoint, because a restart executes only the later blocks again. A
// disk that is stuck or has failed raises an alarm and does not hold up the checkpoint.
func (r *Recorder) SyncChanges(ctx context.Context) {
	r.encodeChanges()
	_ = r.changeLog.waitForQueue(ctx, true)
}

// openRun is a run that the next batch of its company may extend.
type openRun struct {
	wire.AuditRun
	byteCount int
}

func (r *Recorder) encodeChanges() {
	r.encoderMutex.Lock()
	defer r.encoderMutex.Unlock()
	r.pendingMutex.Lock()
	batches := r.pendingBatches
	r.pendingBatches, r.pendingEntryCount = nil, 0
	r.pendingMutex.Unlock()
	runs := map[string]*openRun{}
	for _, batch := range batches {
		run := runs[batch.Company]
		if run == nil || run.FirstIndex+uint64(len(run.Entries)) != batch.Run.FirstIndex {
			r.queueRun(batch.Company, run)
			run = &openRun{AuditRun: wire.AuditRun{FirstIndex: batch.Run.FirstIndex, PreviousDigest: batch.Run.PreviousDigest}}
			runs[batch.Company] = run
		}
		for offset, entry := range batch.Run.Entries {
			if run.byteCount >= audit.FullFrameBytes {
				r.queueRun(batch.Company, run)
				run.startAt(batch.Run, offset)
			}
			run.Entries, run.byteCount = append(run.Entries, entry), run.byteCount+len(entry)
		}
	}
	for company, run := range runs {
		r.queueRun(company, run)
	}
}

// startAt empties the run, so that it continues with the entry at offset in source.
func (r *openRun) startAt(source *wire.AuditRun, offset int) {
	digest, hashedEntries := wire.Digest(source.PreviousDigest), source.Entries[:offset]
	if len(r.Entries) < offset { // The run started inside source.
		digest, hashedEntries = wire.Digest(r.PreviousDigest), r.Entries
	}
	for _, entry := range hashedEntries {
		digest = audit.ComputeNextDigest(digest, entry)
	}
	r.FirstIndex, r.PreviousDigest, r.Entries, r.byteCount = source.FirstIndex+uint64(offset), digest[:], r.Entries[:0], 0
}

func (r *Recorder) queueRun(company string, run *openRun) {
	if run == nil {
		return
	}
	entryCount := uint64(len(run.Entries))
	frame := Frame{FirstKey: run.FirstIndex, LastKey: run.FirstIndex + entryCount - 1, Content: audit.CompressFrame(wire.Encode(&run.AuditRun))}
	r.changeLog.queueFrame(writeTask{company: company, frame: frame, recordCount: entryCount})
}

// ListAlarms describes a stuck or failing disk, and any loss of records since the process started.
func (r *Recorder) ListAlarms() []string {
	return r.readLog.appendAlarms(r.changeLog.appendAlarms(nil))
}

// GetLostCounts returns the number of records that each log has dropped.
func (r *Recorder) GetLostCounts() (changeCount, readCount uint64) {
	return r.changeLog.lostCount.Load(), r.readLog.lostCount.Load()
}
