// Package logqueue keeps a blocked output from blocking a process, and a repeated warning from flooding its log.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 4 << 20
	// flushTimeout bounds how long a blocked output delays the end of the process.
	flushTimeout = time.Second
)

// Writer is an io.Writer that never waits and never fails. It passes each write on as a whole, or drops it if the
// queue is full. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex        sync.Mutex
	records      [][]byte
	queuedBytes  int
	droppedCount int
	reportDrops  func(droppedCount int)
	// drained is nil unless copyRecords runs, which closes it.
	drained chan struct{}
}

// NewWriter returns a Writer to output. The caller must call Flush before the process exits.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output, reportDrops: func(int) {}} }

// SetDropReporter makes report receive the count of dropped writes once the queue is empty. report may call Write.
func (w *Writer) SetDropReporter(report func(droppedCount int)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportDrops = report
}

func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(record), nil
	}
	w.records, w.queuedBytes = append(w.records, bytes.Clone(record)), w.queuedBytes+len(record)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.copyRecords()
	}
	return len(record), nil
}

// Flush waits until the queue is empty, or for flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

// copyRecords returns once the queue is empty, and every drop is reported.
func (w *Writer) copyRecords() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 || w.droppedCount > 0 {
		if len(w.records) == 0 {
			report, droppedCount := w.reportDrops, w.droppedCount
			w.droppedCount = 0
			w.mutex.Unlock()
			report(droppedCount)
			w.mutex.Lock()
			continue
		}
		record := w.records[0]
		w.records[0], w.records = nil, w.records[1:]
		w.mutex.Unlock()
		_, _ = w.output.Write(record) // A failed log has nowhere to be reported.
		w.mutex.Lock()
		w.queuedBytes -= len(record)
	}
	close(w.drained)
	w.drained = nil
}
