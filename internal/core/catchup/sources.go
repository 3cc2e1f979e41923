package catchup

import (
	"cmp"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxRequestsPerSource bounds the open requests to one member.
	MaxRequestsPerSource = 8
	// A member's window holds what it delivers in two round trips plus sourceQueueDuration, within these limits.
	initialSourceWindowBytes = 512 << 10
	minSourceWindowBytes     = 64 << 10
	maxSourceWindowBytes     = 8 << 20
	sourceQueueDuration      = 200 * time.Millisecond
	// penaltyDuration is how long other sources are preferred to one that failed.
	penaltyDuration = 5 * time.Second
	// A source whose response outlasts its timeout may be trickling bytes. Its penalty is a multiple of that time.
	slowPenaltyFactor = 8
)

// The ranks of sources, best first.
const (
	preferredRank = iota
	slowRank
	primaryRank
	failedRank
)

// source is what a Fetcher has measured of another member.
type source struct {
	// windowBytes bounds the expected bytes of its open requests. It is zero before the first response.
	windowBytes    int
	deliveredBytes int
	// roundTrips holds the latest samples. Only a standing queue, and no jitter, raises all of them.
	roundTrips [4]time.Duration
	// jitterBound is the lowest that the maximum of roundTrips has been, so the link reaches it without a queue.
	jitterBound time.Duration
	statusTime  time.Time
	// The member counts as slow until penaltyEnd, and as failed until failureEnd.
	penaltyEnd, failureEnd time.Time
}

func (s *source) getWindowBytes() int { return cmp.Or(s.windowBytes, initialSourceWindowBytes) }

// resizeWindow takes the bytes that the member has delivered during the latency of one request. A response that
// arrives in time cannot shrink the window, because too few requests may have been open to fill it.
func (s *source) resizeWindow(byteCount int, latency, minRoundTrip time.Duration) {
	targetLatency := 2*minRoundTrip + sourceQueueDuration
	windowBytes := min(float64(byteCount)*targetLatency.Seconds()/latency.Seconds(), maxSourceWindowBytes)
	if latency <= targetLatency {
		s.windowBytes = max(s.getWindowBytes(), int(windowBytes))
	} else {
		s.windowBytes = max(minSourceWindowBytes, int(windowBytes))
	}
}

// penalizeSource takes the start of the wait for a response that member has failed or was slow to send.
func (f *Fetcher) penalizeSource(member int, startTime time.Time) {
	now := f.Clock.Now
	f.sources[member].penaltyEnd = now.Add(max(penaltyDuration, slowPenaltyFactor*now.Sub(startTime)))
	f.sources[member].windowBytes = minSourceWindowBytes
}

// failSource is penalizeSource for a response that is missing or invalid.
func (f *Fetcher) failSource(member int, startTime time.Time) {
	f.penalizeSource(member, startTime)
	f.sources[member].failureEnd = f.sources[member].penaltyEnd
}

// rankSource returns a lower number for a better source. The primary comes late, because its responses queue
// behind its proposals.
func (f *Fetcher) rankSource(member int) int {
	switch candidate := &f.sources[member]; {
	case f.Clock.Now.Before(candidate.failureEnd):
		return failedRank
	case member == f.getPrimary():
		return primaryRank
	case f.Clock.Now.Before(candidate.penaltyEnd):
		return slowRank
	default:
		return preferredRank
	}
}

// listSources returns the members of the best rank among those whose status matches, in round-robin order from start.
func (f *Fetcher) listSources(start int, isMatch func(*wire.Status) bool) []int {
	var ranks [failedRank + 1][]int
	statuses := f.Core.GetCountedStatuses()
	for offset := range statuses {
		if member := (start + offset) % len(statuses); statuses[member] != nil && isMatch(statuses[member]) {
			rank := f.rankSource(member)
			ranks[rank] = append(ranks[rank], member)
		}
	}
	if len(ranks[slowRank]) < f.getWeakQuorumSize() && len(ranks[primaryRank]) > 0 {
		ranks[slowRank] = nil // All of them may be Byzantine.
	}
	for _, members := range ranks {
		if len(members) > 0 {
			return members
		}
	}
	return nil
}

// chooseSource returns the first of listSources whose window has room, unless the link's pacer delays the request.
func (f *Fetcher) chooseSource(start int, isMatch func(*wire.Status) bool) (member int, isFound bool) {
	if !f.Clock.IsDue(f.link.nextSendTime) {
		return 0, false
	}
	for _, member := range f.listSources(start, isMatch) {
		requestCount, byteCount := f.requests.measureLoad(member)
		if requestCount < MaxRequestsPerSource && byteCount < f.sources[member].getWindowBytes() {
			return member, true
		}
	}
	return 0, false
}
