package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	segmentInterval = 250 * time.Millisecond
	// receiptSampleSize receipts per process are audited against the epoch chain. The client verifies all.
	receiptSampleSize    = 2000
	maxErrorMessageCount = 100
)

// variablePattern matches the names and numbers in which equal errors differ.
var variablePattern = regexp.MustCompile(`org\d+/\S+|[\d.]*\d`)

// cutDetails returns the first line of message, with "_" for all that is in parentheses. That is most of a timeout's
// message, for which a regular expression would take longer than a request.
func cutDetails(message string) string {
	message, _, _ = strings.Cut(message, "\n")
	if start, end := strings.Index(message, "("), strings.LastIndex(message, ")"); start >= 0 && start < end {
		return message[:start] + "_" + message[end+1:]
	}
	return message
}

// recorder collects the observations of one process and writes them as segments. It is safe for concurrent use.
type recorder struct {
	// clockBase makes the recorded Unix times monotonic.
	clockBase time.Time

	mutex   sync.Mutex
	segment *history.Segment
	// openCounts counts the outstanding operations by the Unix second of their invocation.
	openCounts   map[int64]int
	errorCounts  map[string]int
	receipts     []checker.SavedWrite
	receiptCount int
}

func newRecorder() *recorder {
	return &recorder{
		clockBase: time.Now(), segment: &history.Segment{}, openCounts: map[int64]int{}, errorCounts: map[string]int{},
		receipts: make([]checker.SavedWrite, receiptSampleSize),
	}
}

func (r *recorder) readClockNs() int64 {
	return r.clockBase.UnixNano() + time.Since(r.clockBase).Nanoseconds()
}

// beginOperation returns the invocation time of a request. It holds back the horizon until endOperation.
func (r *recorder) beginOperation() (invokeNs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	invokeNs = r.readClockNs()
	r.openCounts[invokeNs/1e9]++
	return invokeNs
}

// endOperation records the operations of one request, with their times.
func (r *recorder) endOperation(invokeNs int64, operations ...history.Operation) {
	returnNs := r.readClockNs()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.openCounts[invokeNs/1e9]--
	for _, operation := range operations {
		operation.InvokeNs, operation.ReturnNs = invokeNs, returnNs
		r.segment.Operations = append(r.segment.Operations, operation)
	}
}

func (r *recorder) addTiming(timing history.Timing) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.segment.Timings = append(r.segment.Timings, timing)
}

// addWatchEvent records event with the current time.
func (r *recorder) addWatchEvent(event history.WatchEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event.TimeNs = r.readClockNs()
	r.segment.WatchEvents = append(r.segment.WatchEvents, event)
}

// addAccessEvents records events in one segment.
func (r *recorder) addAccessEvents(events ...history.AccessEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.segment.AccessEvents = append(r.segment.AccessEvents, events...)
}

func (r *recorder) countError(activity string, err error) {
	message := client.ErrOverloaded.Error() // An overload consists mostly of this error, so it must be cheap.
	if !errors.Is(err, client.ErrOverloaded) {
		message = variablePattern.ReplaceAllString(cutDetails(err.Error()), "_")
	}
	message = activity + ": " + message
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errorCounts[message] == 0 && len(r.errorCounts) >= maxErrorMessageCount {
		message = "other errors"
	}
	r.errorCounts[message]++
}

// sampleReceipt keeps each receipt with equal probability (reservoir sampling).
func (r *recorder) sampleReceipt(result client.WriteResult) {
	r.mutex.Lock()
	index := r.receiptCount
	r.receiptCount++
	r.mutex.Unlock()
	if index >= receiptSampleSize {
		index = rand.IntN(index + 1)
	}
	if index >= receiptSampleSize {
		return
	}
	encoded, _ := result.Receipt.MarshalBinary() // The audit reports an empty receipt.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receipts[index] = checker.SavedWrite{
		Receipt: encoded, Code: wire.Code_CODE_OK, Versions: result.Versions,
		Position: history.Position{Sequence: result.Sequence, Index: result.Index},
	}
}

func (r *recorder) takeSegment() *history.Segment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := r.segment
	r.segment = &history.Segment{}
	taken.HorizonNs = r.readClockNs()
	for second, count := range r.openCounts {
		if count == 0 {
			delete(r.openCounts, second)
		} else {
			taken.HorizonNs = min(taken.HorizonNs, second*1e9)
		}
	}
	return taken
}

// writeSegments writes to the file at path until ctx ends, which must be after the last observation.
func (r *recorder) writeSegments(ctx context.Context, path string) (err error) {
	writer, err := history.CreateSegmentFile(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	for SleepUntil(ctx, time.Now().Add(segmentInterval)) {
		if err := writer.WriteSegment(r.takeSegment()); err != nil {
			return err
		}
	}
	last := r.takeSegment()
	last.HorizonNs = history.FinalHorizonNs
	return writer.WriteSegment(last)
}

// SleepUntil returns true at wakeTime, or false once ctx has ended.
func SleepUntil(ctx context.Context, wakeTime time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(wakeTime)):
	}
	return ctx.Err() == nil
}
