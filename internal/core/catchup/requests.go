package catchup

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxTimeoutDoubles = 3
	// A snapshot part is read from disk and is larger than a log range, so its timeout is longer.
	partTimeoutDoubles = 2
	// maxValuesTimeout bounds the wait for a repair, by values or by parts. The base timeout grows with the very
	// suspension that the repair ends.
	maxValuesTimeout = 2 * time.Second
)

type requestKind int

const (
	rangeRequest requestKind = iota
	partRequest
	valuesRequest
)

// requestKey is what a response must repeat to answer a request.
type requestKey struct {
	kind   requestKind
	member int
	// id is the first block of a range, the checkpoint of a part, or the ID of a RepairRequest.
	id   uint64
	part uint32
}

type request struct {
	requestKey
	// lastSequence ends a range.
	lastSequence  uint64
	expectedBytes int
	sendTime      time.Time
	// waitStartTime is sendTime, or the arrival of the latest response behind which this one has queued. The timeout is
	// applied to it anew at each check, because the latency estimate is far too high for a moment after a pause.
	waitStartTime time.Time
	// failureCount is that of the log at sendTime.
	failureCount int
	// sourceStartBytes is the source's deliveredBytes at sendTime.
	sourceStartBytes int
}

// requestTable holds the unanswered requests of all kinds, oldest first.
type requestTable struct {
	open []*request
	// expired requests no longer count toward a window, but their responses are still accepted (O9).
	expired []*request
}

func (t *requestTable) sumExpectedBytes() (byteCount int) {
	for _, open := range t.open {
		byteCount += open.expectedBytes
	}
	return byteCount
}

func (t *requestTable) measureLoad(member int) (requestCount, expectedBytes int) {
	for _, open := range t.open {
		if open.member == member {
			requestCount++
			expectedBytes += open.expectedBytes
		}
	}
	return requestCount, expectedBytes
}

// take removes and returns the request with key, or nil. Later requests to its member start their wait at now.
func (t *requestTable) take(key requestKey, now time.Time) (answered *request, isExpired bool) {
	hasKey := func(candidate *request) bool { return candidate.requestKey == key }
	list := &t.open
	if !slices.ContainsFunc(t.open, hasKey) {
		list, isExpired = &t.expired, true
	}
	index := slices.IndexFunc(*list, hasKey)
	if index < 0 {
		return nil, false
	}
	answered = (*list)[index]
	*list = slices.Delete(*list, index, index+1)
	for _, other := range t.open {
		if other.member == key.member && !other.sendTime.Before(answered.sendTime) {
			other.waitStartTime = now
		}
	}
	return answered, isExpired
}

func (t *requestTable) cancel(kind requestKind) {
	hasKind := func(candidate *request) bool { return candidate.kind == kind }
	t.open, t.expired = slices.DeleteFunc(t.open, hasKind), slices.DeleteFunc(t.expired, hasKind)
}

func (f *Fetcher) sendRequest(sent *request, message *wire.PeerMessage) {
	sent.sendTime, sent.waitStartTime = f.Clock.Now, f.Clock.Now
	sent.sourceStartBytes = f.sources[sent.member].deliveredBytes
	sent.failureCount = f.log.failureCount
	f.requests.open = append(f.requests.open, sent)
	f.link.chargeRequest(sent.expectedBytes, f.Clock.Now)
	f.Clock.Schedule(f.getRequestTimeout(sent.kind))
	f.Outbox.Send(sent.member, message)
}

// acceptResponse returns the request that a response of byteCount answers, or nil, and updates the measurements.
func (f *Fetcher) acceptResponse(key requestKey, byteCount int) *request {
	now, sender := f.Clock.Now, &f.sources[key.member]
	answered, isExpired := f.requests.take(key, now)
	if answered == nil {
		return nil
	}
	sender.deliveredBytes += byteCount
	latency := max(now.Sub(answered.sendTime), time.Millisecond)
	sender.resizeWindow(sender.deliveredBytes-answered.sourceStartBytes, latency, f.Core.GetPeerMinRoundTrip(key.member))
	f.link.recordResponse(byteCount, answered.sendTime, now)
	if !isExpired && key.kind == rangeRequest && now.Sub(answered.waitStartTime) > f.getRequestTimeout(key.kind) {
		f.penalizeSource(key.member, answered.waitStartTime) // All later ranges have waited for this one.
	}
	return answered
}

func (f *Fetcher) computeTimeout(doubleCount int) time.Duration {
	return 2 * f.Core.GetBaseTimeout() << min(doubleCount, maxTimeoutDoubles)
}

func (f *Fetcher) getRequestTimeout(kind requestKind) time.Duration {
	switch kind {
	case rangeRequest:
		return f.computeTimeout(f.log.failureCount)
	case partRequest:
		// Only a transfer that replaces a damaged state is not ahead of the log. After a stall, the disks may be slow.
		if f.transfer != nil && f.transfer.Sequence <= f.Core.GetHead().Sequence && !f.hasTransferStalled {
			return min(f.computeTimeout(partTimeoutDoubles), maxValuesTimeout)
		}
		return f.computeTimeout(partTimeoutDoubles)
	default:
		return min(f.computeTimeout(1), maxValuesTimeout)
	}
}

// getOpenRequestTimeout ignores the failures since open was sent. A lost request occupies its source's window, which
// the repeated request for the next block may need.
func (f *Fetcher) getOpenRequestTimeout(open *request) time.Duration {
	if open.kind == rangeRequest {
		return f.computeTimeout(min(open.failureCount, f.log.failureCount))
	}
	return f.getRequestTimeout(open.kind)
}

// advanceRequests expires the overdue requests, whose ranges and parts are then requested again.
func (f *Fetcher) advanceRequests() {
	table := &f.requests
	if len(table.open) == 0 {
		return
	}
	f.controlLinkRate()
	nextSequence := f.Core.GetHead().Sequence + 1
	hasNextBlockFailed := false
	table.open = slices.DeleteFunc(table.open, func(open *request) bool {
		if f.Core.IsAwaitingResponse(open.member, open.waitStartTime, f.getOpenRequestTimeout(open)) {
			return false
		}
		if open.kind != valuesRequest { // A correct member without a checkpoint does not answer those.
			f.failSource(open.member, open.waitStartTime)
		}
		hasNextBlockFailed = hasNextBlockFailed || open.coversBlock(nextSequence)
		table.expired = append(table.expired, open)
		return true
	})
	if hasNextBlockFailed {
		f.log.failureCount++
	}
	maxExpiredCount := MaxRequestsPerSource * len(f.Core.GetCountedStatuses())
	table.expired = table.expired[max(0, len(table.expired)-maxExpiredCount):]
}

func (r *request) coversBlock(sequence uint64) bool {
	return r.kind == rangeRequest && r.id <= sequence && sequence <= r.lastSequence
}
