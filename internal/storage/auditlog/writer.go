package auditlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds the queued frames of each class.
	maxQueuedBytes      = 16 << 20
	queuedOverheadBytes = 2 << 10
	maxQueuedTaskCount  = int(recordClassCount) * maxQueuedBytes / queuedOverheadBytes
	// stallThreshold is the duration of one disk operation at which the disk counts as stuck.
	stallThreshold = 2 * time.Second
)

// ErrUnavailable reports an audit disk that is stuck or has failed.
var ErrUnavailable = errors.New("the audit disk is unavailable")

// writeTask is a frame, or a barrier if done is set.
type writeTask struct {
	company     string
	frame       Frame
	recordCount uint64
	gapCount    uint64
	// markedCount is the number of dropped records that the frame's gap reports.
	markedCount uint64

	shouldSync bool
	done       chan error
}

// writer owns the files of one log. Only its goroutine modifies the disk, so nothing else can get stuck.
type writer struct {
	name           string
	open           func() (*Segments, error)
	maxQueuedBytes int64
	// flush, if not nil, supplies the frames instead of queueFrame. It runs at each barrier.
	flush func(segments *Segments, shouldSync bool) error
	// lossMarker is nil for the change log, which drops nothing.
	lossMarker *lossMarker
	// hasEarlierLoss holds until the gaps for an earlier process's loss are stored.
	hasEarlierLoss atomic.Bool

	tasks    chan writeTask
	segments atomic.Pointer[Segments]
	// taskStartTime is nil while the goroutine is idle.
	taskStartTime atomic.Pointer[time.Time]
	lostCount     atomic.Uint64

	mutex sync.Mutex
	// lastError is the failure of the latest write or sync.
	lastError error
	// gaps counts, by company, the lost records that no stored marker reports yet.
	gaps map[string]uint64
	// unmarkedCounts is gaps plus the counts of the markers on their way to the disk. It has no zero.
	unmarkedCounts map[string]uint64
	// queuedClassBytes and queuedStreamBytes count the frames in tasks.
	queuedClassBytes  [recordClassCount]int64
	queuedStreamBytes map[string]int64
	// queuedGapCounts counts the gap markers in tasks, by company.
	queuedGapCounts map[string]int64
}

func newWriter(options Options, name string, maxBytes int64) *writer {
	return &writer{
		name: name,
		open: func() (*Segments, error) {
			segments, err := openClusterLog(options, name, maxBytes)
			if err == nil {
				segments.keepsEmptiedStreams = name == readLogName
			}
			return segments, err
		},
		maxQueuedBytes: min(maxQueuedBytes, maxBytes),
		tasks:          make(chan writeTask, maxQueuedTaskCount),
		gaps:           map[string]uint64{},

		unmarkedCounts:    map[string]uint64{},
		queuedStreamBytes: map[string]int64{},
		queuedGapCounts:   map[string]int64{},
	}
}

func (t *writeTask) getQueuedBytes() int64 { return int64(len(t.frame.Content) + queuedOverheadBytes) }

// queueFrame never blocks. It reports whether the frame was queued. Its calls must not be concurrent.
func (w *writer) queueFrame(task writeTask) bool {
	if w.hasQueueSpace(task.company) {
		select {
		case w.tasks <- task:
			w.countQueuedFrame(&task, 1)
			return true
		default:
		}
	}
	w.dropFrame(&task)
	return false
}

// hasQueueSpace lets a stream queue only as many bytes as its class has left. So on a slow disk, the largest streams
// lose their frames while space remains for the others.
func (w *writer) hasQueueSpace(streamName string) bool {
	_, class := parseStreamName(streamName)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.queuedStreamBytes[streamName] < w.maxQueuedBytes-w.queuedClassBytes[class]
}

// countQueuedFrame takes the sign 1 for a frame that enters the queue, and -1 for one that leaves it.
func (w *writer) countQueuedFrame(task *writeTask, sign int64) {
	_, class := parseStreamName(task.company)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queuedClassBytes[class] += sign * task.getQueuedBytes()
	w.queuedStreamBytes[task.company] += sign * task.getQueuedBytes()
	if task.gapCount > 0 {
		w.queuedGapCounts[task.company] += sign
	}
}

func (w *writer) addGap(company string, recordCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.gaps[company] += recordCount
}

// takeGap returns the count for a company's next gap marker, or 0. It returns 0 while an earlier marker is queued,
// because markers of another stream's losses would otherwise take the space of the company's own records.
func (w *writer) takeGap(company string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedGapCounts[company] > 0 {
		return 0
	}
	defer delete(w.gaps, company)
	return w.gaps[company]
}

// requestFlush queues a barrier without waiting for it, unless one is queued already.
func (w *writer) requestFlush() {
	if len(w.tasks) == 0 {
		w.tasks <- writeTask{done: make(chan error, 1)}
	}
}

// waitForQueue returns once the queued frames are written, or at once if the disk is known to be stuck.
func (w *writer) waitForQueue(ctx context.Context, shouldSync bool) error {
	if w.isStuck() {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, stallThreshold)
	defer cancel()
	barrier := writeTask{shouldSync: shouldSync, done: make(chan error, 1)}
	select {
	case w.tasks <- barrier:
	case <-ctx.Done():
		return ErrUnavailable
	}
	select {
	case err := <-barrier.done:
		return err
	case <-ctx.Done():
		return ErrUnavailable
	}
}

func (w *writer) isStuck() bool {
	startTime := w.taskStartTime.Load()
	return startTime != nil && time.Since(*startTime) >= stallThreshold
}

func (w *writer) run(ctx context.Context) {
	for {
		select {
		case task := <-w.tasks:
			w.taskStartTime.Store(new(time.Now()))
			err := w.runTask(&task)
			w.finishTask(&task, err)
			w.updateLossMarker()
			w.taskStartTime.Store(nil)
			if task.done != nil {
				task.done <- w.getBarrierError(&task, err)
			}
		case <-ctx.Done():
			if segments := w.segments.Load(); segments != nil {
				_ = segments.Close() // The recorder has synced, and no alarm can be read any more.
			}
			return
		}
	}
}

func (w *writer) runTask(task *writeTask) (err error) {
	segments := w.segments.Load()
	if segments == nil {
		if w.lossMarker != nil {
			w.lossMarker.load()
		}
		if segments, err = w.open(); err != nil {
			return err
		}
		w.segments.Store(segments)
	}
	switch {
	case task.done == nil:
		return segments.Append(task.company, task.frame)
	case w.flush != nil:
		return w.flush(segments, task.shouldSync)
	case task.shouldSync:
		return segments.Sync()
	default:
		return nil
	}
}

func (w *writer) finishTask(task *writeTask, err error) {
	if err != nil || task.done == nil || w.flush != nil {
		w.mutex.Lock()
		w.lastError = err
		w.mutex.Unlock()
	}
	if task.done != nil {
		return
	}
	w.countQueuedFrame(task, -1)
	if err != nil {
		w.dropFrame(task)
	} else if task.markedCount > 0 {
		w.countUnmarkedRecords(task.company, 0, task.markedCount)
	}
}

func (w *writer) getBarrierError(barrier *writeTask, err error) error {
	if err != nil && (barrier.shouldSync || w.segments.Load() == nil) { // A fetch can use a full disk.
		return ErrUnavailable
	}
	return nil
}

func (w *writer) countUnmarkedRecords(company string, droppedCount, markedCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unmarkedCounts[company] += droppedCount - markedCount; w.unmarkedCounts[company] == 0 {
		delete(w.unmarkedCounts, company)
	}
}

// hasUnmarkedLoss reports whether records of company may be missing without a stored gap.
func (w *writer) hasUnmarkedLoss(company string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.unmarkedCounts[company] > 0 || w.hasEarlierLoss.Load()
}

func (w *writer) updateLossMarker() {
	segments := w.segments.Load()
	if w.lossMarker == nil || segments == nil {
		return
	}
	w.mutex.Lock()
	hasUnmarkedLoss := len(w.unmarkedCounts) > 0
	w.mutex.Unlock()
	w.lossMarker.update(segments, hasUnmarkedLoss)
	w.hasEarlierLoss.Store(w.lossMarker.hasEarlierLoss())
}

// dropFrame keeps the count of a gap marker in the frame, so that a later marker includes it.
func (w *writer) dropFrame(task *writeTask) {
	w.lostCount.Add(task.recordCount)
	company, _ := parseStreamName(task.company)
	w.countUnmarkedRecords(company, task.recordCount+task.gapCount, task.markedCount)
	w.addGap(company, task.recordCount+task.gapCount)
}

func (w *writer) appendAlarms(alarms []string) []string {
	w.mutex.Lock()
	lastError := w.lastError
	w.mutex.Unlock()
	if w.isStuck() {
		alarms = append(alarms, fmt.Sprintf("the disk of the audit log %q is stuck", w.name))
	} else if lastError != nil {
		alarms = append(alarms, fmt.Sprintf("the audit log %q cannot be written: %v", w.name, lastError))
	}
	if w.lostCount.Load() > 0 {
		alarms = append(alarms, fmt.Sprintf("the audit log %q has a gap since this process started", w.name))
	}
	return alarms
}
