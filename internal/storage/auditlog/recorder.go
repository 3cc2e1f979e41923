// Package auditlog stores one replica's two audit logs and serves their frames. Callers only copy
// records into buffers. One goroutine encodes them, and one per log writes to the disk, so a stuck
// disk blocks no caller. It loses records of reads, but no changes.
package auditlog

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	defaultLogBytes = 1 << 30
	encodeInterval  = 250 * time.Millisecond

	changeLogName = "changes"
	readLogName   = "reads"
)

// IsLogName reports whether an entry of Options.Directory is one of the two logs.
func IsLogName(name string) bool { return name == changeLogName || name == readLogName }

// Options configures a Recorder.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	// ClusterID marks the logs in Directory. Those of another cluster are archived.
	ClusterID wire.Digest
	// Restore is nil unless one has created the cluster.
	Restore *membership.Restore
	// SpoolDirectory is on the disk of the checkpoints. It holds the changes that Directory cannot take.
	SpoolDirectory string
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

	pendingMutex   sync.Mutex
	pendingBatches []audit.Batch
	backlog        *changeBacklog

	// encoderMutex keeps frames in order, and guards the fields below and the spare read buffer.
	encoderMutex sync.Mutex
	readStreams  []*readStream
	allowances   readerAllowances
	repeatFilter repeatFilter
	runs         map[string]*openRun
	encodedRun   []byte
}

// NewRecorder does not touch the disk.
func NewRecorder(options Options) *Recorder {
	recorder := &Recorder{
		startTime:            time.Now(),
		getCompanies:         options.GetCompanies,
		changeLog:            newWriter(options, changeLogName, cmp.Or(options.ChangeLogBytes, defaultLogBytes)),
		readLog:              newWriter(options, readLogName, cmp.Or(options.ReadLogBytes, defaultLogBytes)),
		hasHalfFullReadShard: make(chan struct{}, 1),
		allowances:           newReaderAllowances(cmp.Or(options.ReadLogBytes, defaultLogBytes)),
		repeatFilter:         newRepeatFilter(),
		runs:                 map[string]*openRun{},
	}
	recorder.backlog = newChangeBacklog(options)
	recorder.changeLog.flush = recorder.backlog.flush
	recorder.readLog.lossMarker = &lossMarker{
		fileSystem: options.FileSystem, path: options.FileSystem.PathJoin(options.Directory, readLogName),
		getCompanies: options.GetCompanies,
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
		r.encodeChanges()
		_ = r.changeLog.waitForQueue(ctx, true) // The next process executes the blocks of unsynced entries again.
		r.encodeReads()
		r.encodeRepeats("")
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
			r.changeLog.requestFlush()
		case <-r.hasHalfFullReadShard:
		case <-ctx.Done():
			return
		}
		r.encodeReads()
	}
}

// ListAlarms describes a stuck or failing disk, and any loss of records since the process started.
func (r *Recorder) ListAlarms() []string {
	alarms := r.readLog.appendAlarms(r.changeLog.appendAlarms(nil))
	if files := r.readLog.segments.Load(); files != nil {
		if lossTime := files.lossTime.Load(); lossTime != nil && time.Since(*lossTime) < time.Hour {
			alarms = append(alarms, `the audit log "reads" has deleted records before their export within the last hour`)
		}
	}
	return alarms
}

// GetUnexportedLossBytes returns how much the read log's budget has deleted before its company fetched it.
func (r *Recorder) GetUnexportedLossBytes() uint64 {
	if files := r.readLog.segments.Load(); files != nil {
		return files.unexportedBytes.Load()
	}
	return 0
}

// GetLostReadCount returns the number of records that the read log has dropped.
func (r *Recorder) GetLostReadCount() uint64 { return r.readLog.lostCount.Load() }
