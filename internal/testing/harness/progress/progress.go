// Package progress runs the steps before and after the measured phases and logs their progress.
package progress

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const reportInterval = 3 * time.Second

// Log writes lines with the time since its creation. It is safe for concurrent use.
type Log struct {
	mutex  sync.Mutex
	output io.Writer
	start  time.Time
}

// NewLog returns a log that writes to output.
func NewLog(output io.Writer) *Log { return &Log{output: output, start: time.Now()} }

// Printf writes one line.
func (l *Log) Printf(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fmt.Fprintf(l.output, "[%6.1fs] %s\n", time.Since(l.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// RunTasks calls runTask for each index below taskCount on workerCount goroutines, and stops at the
// first error.
func (l *Log) RunTasks(ctx context.Context, title string, taskCount, workerCount int, runTask func(ctx context.Context, worker, index int) error) error {
	start := time.Now()
	var startedCount, completedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(workerCount, taskCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := runTask(ctx, worker, index); err != nil {
					return err
				}
				completedCount.Add(1)
			}
			return ctx.Err()
		})
	}
	result := make(chan error)
	go func() { result <- group.Wait() }()
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.Printf("%s: %d of %d", title, completedCount.Load(), taskCount)
		case err := <-result:
			if err != nil {
				return fmt.Errorf("%s: %w", title, err)
			}
			l.Printf("%s: %d done in %.1fs", title, taskCount, time.Since(start).Seconds())
			return nil
		}
	}
}
