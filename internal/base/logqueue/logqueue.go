// Package logqueue keeps a blocked log output from blocking a server.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecordCount = 4096
	// flushTimeout bounds how long a blocked output delays the end of the process.
	flushTimeout = time.Second
)

// queue is the io.Writer of a slog handler, which writes each record with one call.
type queue struct {
	records      chan []byte
	droppedCount atomic.Uint64
}

func (q *queue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// StartLogger returns a logger that never waits for output. It drops the records that exceed its queue, and logs
// their count later. stop writes the queued records, and must be called once.
func StartLogger(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, stop func()) {
	pending := &queue{records: make(chan []byte, maxQueuedRecordCount)}
	isStopping, isFlushed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isFlushed)
		pending.copyRecords(output, slog.New(newHandler(output)), isStopping)
	}()
	return slog.New(newHandler(pending)), func() {
		close(isStopping)
		select {
		case <-isFlushed:
		case <-time.After(flushTimeout):
		}
	}
}

// copyRecords returns once isStopping is closed and the queue is empty. directLogger writes to output.
func (q *queue) copyRecords(output io.Writer, directLogger *slog.Logger, isStopping <-chan struct{}) {
	for {
		select {
		case record := <-q.records:
			_, _ = output.Write(record) // A failed log has nowhere to be reported.
			if len(q.records) == 0 && q.droppedCount.Load() > 0 {
				directLogger.Warn("log records were dropped, because the output was blocked", "dropped_count", q.droppedCount.Swap(0))
			}
		case <-isStopping:
			if len(q.records) == 0 {
				return
			}
		}
	}
}
