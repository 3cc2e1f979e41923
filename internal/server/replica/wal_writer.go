package replica

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// writeAheadLog is what the writer needs from *wal.WAL.
type writeAheadLog interface {
	Append(records []*wire.Record) error
	Truncate(index uint64) error
}

type walWork struct {
	records       []*wire.Record
	truncateIndex uint64
}

// walWriter implements group commit: one sync covers all that was submitted during the previous one.
type walWriter struct {
	wal     writeAheadLog
	replica *replica
	queue   *workQueue[walWork]
	// heldRecords wait for the next sync that the node asks for. They belong to the node loop.
	heldRecords []*wire.Record
}

func newWALWriter(wal writeAheadLog, r *replica) *walWriter {
	return &walWriter{wal: wal, replica: r, queue: newWorkQueue[walWork]()}
}

func (w *walWriter) submit(effects *node.Effects) {
	w.heldRecords = append(w.heldRecords, effects.Records...)
	if effects.MustSync || effects.TruncateIndex > 0 {
		w.queue.push(walWork{records: w.heldRecords, truncateIndex: effects.TruncateIndex})
		w.heldRecords = nil
	}
}

// run returns an error after a failed sync. A full disk only delays RecordsSynced, and with it the
// replica's votes (C6).
func (w *walWriter) run(ctx context.Context) error {
	var records []*wire.Record
	var truncateIndex uint64
	addWork := func(batch []walWork) {
		for _, work := range batch {
			records, truncateIndex = append(records, work.records...), max(truncateIndex, work.truncateIndex)
		}
	}
	truncate := func() error {
		index := truncateIndex
		if truncateIndex = 0; index == 0 {
			return nil
		}
		return w.wal.Truncate(index)
	}
	for batch := w.queue.takeAll(ctx); batch != nil; batch = w.queue.takeAll(ctx) {
		addWork(batch)
		if len(records) > 0 {
			isRetry := false
			err := w.replica.retryDiskOperation(ctx, "cannot write the WAL", func() error {
				if isRetry { // Truncation may be what frees the space.
					addWork(w.queue.takeAvailable())
					if err := truncate(); err != nil {
						return err
					}
				}
				isRetry = true
				defer prometheus.NewTimer(w.replica.monitor.walSyncDuration).ObserveDuration()
				return w.wal.Append(records)
			})
			if err != nil || ctx.Err() != nil {
				return err
			}
			w.replica.inbox.pushLocal(node.RecordsSynced{Index: records[len(records)-1].Index})
			records = nil
		}
		if err := truncate(); err != nil {
			return fmt.Errorf("cannot truncate the WAL: %w", err)
		}
	}
	return nil
}
