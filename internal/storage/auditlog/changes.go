package auditlog

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RecordChanges retains batches and never blocks. Their memory is bounded because execution waits for
// checkpoints, which wait for SyncChanges.
func (r *Recorder) RecordChanges(batches []audit.Batch) {
	if len(batches) == 0 {
		return
	}
	r.pendingMutex.Lock()
	defer r.pendingMutex.Unlock()
	r.pendingBatches = append(r.pendingBatches, batches...)
}

// SyncChanges makes all recorded changes durable, in the change log or else in the spool, and fails only
// when ctx ends. It must succeed before a checkpoint is written, because a restart executes only the later
// blocks again. reportFailure receives each failed write of the spool.
func (r *Recorder) SyncChanges(ctx context.Context, reportFailure func(error)) error {
	r.encodeChanges()
	for r.changeLog.waitForQueue(ctx, true) != nil {
		if ctx.Err() == nil {
			err := r.backlog.spillFrames()
			if err == nil {
				return nil
			}
			reportFailure(err)
		}
		select {
		case <-time.After(encodeInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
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
	r.pendingBatches = nil
	r.pendingMutex.Unlock()
	for _, batch := range batches {
		run := r.runs[batch.Company]
		if run == nil {
			run = &openRun{}
			r.runs[batch.Company] = run
		}
		if len(run.Entries) == 0 || run.FirstIndex+uint64(len(run.Entries)) != batch.Run.FirstIndex {
			r.queueRun(batch.Company, run)
			run.startAt(batch.Run, 0)
		}
		for offset, entry := range batch.Run.Entries {
			if run.byteCount >= audit.FullFrameBytes {
				r.queueRun(batch.Company, run)
				run.startAt(batch.Run, offset)
			}
			run.Entries, run.byteCount = append(run.Entries, entry), run.byteCount+len(entry)
		}
	}
	for company, run := range r.runs {
		r.queueRun(company, run)
		run.removeEntries()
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
	r.FirstIndex, r.PreviousDigest = source.FirstIndex+uint64(offset), digest[:]
	r.removeEntries()
}

func (r *openRun) removeEntries() {
	clear(r.Entries)
	r.Entries, r.byteCount = r.Entries[:0], 0
}

func (r *Recorder) queueRun(company string, run *openRun) {
	if len(run.Entries) == 0 {
		return
	}
	r.encodedRun = wire.AppendEncoded(r.encodedRun[:0], run, run.SizeVT())
	frame := Frame{FirstKey: run.FirstIndex, LastKey: run.FirstIndex + uint64(len(run.Entries)) - 1, Content: audit.CompressFrame(r.encodedRun)}
	r.backlog.addFrame(company, frame)
}
