package watcher

import "github.com/rivenmoor/heptad/internal/wire"

// maxBaseAge bounds the age of the block from which new watches of values start. A key that has changed since that
// block is read twice.
const maxBaseAge = 2 * CheckInterval

// Value is the outcome of a get for a watch.
type Value struct {
	Outcome
	// Sequence is a block that the result is not older than.
	Sequence uint64
}

type waitPhase uint8

const (
	notWaiting waitPhase = iota
	waitingForRead
	// waitingForResult follows the start of a read. An earlier read gives no result to a later wait (P2).
	waitingForResult
)

type valueState struct {
	wait waitPhase
	// needsRead lasts from the start of a read until MarkRead.
	needsRead bool
	// hasFailed reports that the last read had no quorum.
	hasFailed bool
	result    *Value
}

// AddValueWatch adds a watch that is due from the start. It sends nothing before RequestValue.
func (s *Set) AddValueWatch(watch *Watch) error {
	watch.value = &valueState{needsRead: true}
	return s.addWatch(watch)
}

func (w *Watch) isValueDue() bool {
	return w.value != nil && (w.value.needsRead || w.hintedSequence >= w.cursor.Sequence)
}

// RequestValue has the key read as soon as it may have changed, or at once if isForced. The owner then calls TakeValue
// at each wake-up, and finally CancelValue. So no value is read, or audited, that nobody waits for.
func (s *Set) RequestValue(watch *Watch, isForced bool) {
	watch.value.wait, watch.value.needsRead = waitingForRead, watch.value.needsRead || isForced
	if watch.isValueDue() { // The read shows whether an earlier outage is over.
		watch.outageCount, watch.readErr = s.outageCount, nil
	}
	s.scheduleRead(watch)
}

// TakeValue returns nil and what TakeError does unless the read has ended.
func (s *Set) TakeValue(watch *Watch) (*Value, error) {
	if result := watch.value.result; result != nil && watch.finalErr == nil {
		return result, nil
	}
	return nil, s.TakeError(watch)
}

// CancelValue ends the wait that RequestValue has begun.
func (s *Set) CancelValue(watch *Watch) { watch.value.wait, watch.value.result = notWaiting, nil }

// MarkRead records that the owner has the key's value as of sequence or later. Until then the watch stays due.
func (s *Set) MarkRead(watch *Watch, sequence uint64) {
	watch.cursor.Sequence, watch.value.needsRead = max(watch.cursor.Sequence, sequence+1), false
	watch.outageCount, watch.readErr = s.outageCount, nil
	s.scheduleRead(watch)
}

// startFirstReads subscribes to the waiting watches of values and reads them, with one request open at a time (H3).
//
// A get names no block that it is as of. So the reads ask for a recent one, from which the members track the keys.
func (s *Set) startFirstReads() {
	reads := &s.reads
	for !reads.isStarting && len(reads.first) > 0 {
		request := &Request{isStart: true}
		if s.verifiedTime.IsZero() || s.now.Sub(s.verifiedTime) > maxBaseAge {
			query := &wire.Query{Kind: &wire.Query_Head{Head: &wire.HeadQuery{}}}
			request.Reads = []*Read{{Session: reads.first[0].Session, Query: query, handle: (*Set).handleHead}}
		} else {
			reads.first = s.addValueReads(request, reads.first, wire.MaxFrameLength)
		}
		reads.isStarting = s.sendRequest(request)
	}
}

// handleHead leaves any failure to the reads of the values, which can also start from an old block.
func (s *Set) handleHead(read *Read) { s.recordLatestSequence(read.Result.GetHead().GetSequence()) }

// addValueReads fills request with gets until it has maxReadCount reads, and returns the rest of queue.
func (s *Set) addValueReads(request *Request, queue []*Watch, maxReadCount int) []*Watch {
	for ; len(queue) > 0 && len(request.Reads) < maxReadCount; queue = queue[1:] {
		watch := queue[0]
		if watch.phase = readIdle; !s.needsValueRead(watch) {
			s.scheduleRead(watch)
			continue
		}
		throughSequence := max(s.getTarget(watch), s.verifiedSequence)
		s.subscribe(request, watch, s.verifiedSequence+1)
		watch.phase, watch.hintedSequence, watch.needsAuthorization = readOpen, 0, false
		watch.value.wait, watch.value.needsRead, watch.readTime = waitingForResult, true, s.now
		request.Reads = append(request.Reads, &Read{
			Session: watch.Session, Query: wire.NewGetQuery(watch.KeyOrPrefix, 0), ThroughSequence: throughSequence,
			Watches: []*Watch{watch}, handle: (*Set).handleValue,
		})
	}
	if len(queue) == 0 {
		return nil
	}
	return queue
}

func (s *Set) needsValueRead(watch *Watch) bool {
	return watch.finalErr == nil && watch.isValueDue() && watch.value.wait == waitingForRead
}

func (s *Set) handleValue(read *Read) {
	watch := read.Watches[0]
	if watch.value.wait == waitingForResult {
		s.endWait(watch, &Value{Outcome: read.Outcome, Sequence: read.ThroughSequence})
	}
	watch.value.hasFailed = read.lacksQuorum()
	s.endRead(watch)
}

func (s *Set) endWait(watch *Watch, result *Value) {
	watch.value.wait, watch.value.result = notWaiting, result
	s.wake(watch)
}
