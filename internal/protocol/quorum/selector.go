package quorum

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A member is late after MinTimeout plus timeoutFactor times the members' median latency.
	timeoutFactor = 4
	maxTimeout    = 2 * time.Second
	// BulkTimeoutFactor scales MinTimeout for frames that may hold expensive reads.
	BulkTimeoutFactor = 16
	// A member that failed comes last for penaltyFactor timeouts, so trying it again delays about one request in that many.
	penaltyFactor = 100
	maxPenalty    = 5 * time.Second
	// The first penalty for a lag is short, because every host sees the same pause, and all would load the same other
	// members. It starts again once the member has been healthy for lagRecoveryDuration.
	minLagPenalty       = 500 * time.Millisecond
	maxLagPenalty       = 30 * time.Second
	lagPenaltyFactor    = 6
	lagRecoveryDuration = 2 * time.Second
	// An estimate older than estimateLifetime says nothing about the present load, and is replaced.
	estimateLifetime = time.Second
)

type memberHealth struct {
	latency, lastSample    time.Duration // Zero until measured.
	sampleTime, penaltyEnd time.Time
	lagPenalty             time.Duration
	// progressTime is when the member last answered, or got a request while it had none.
	progressTime time.Time
	pendingCount int
}

// Selector detects slow and silent members per connection. Its timeout
// derives from the median member, which f members cannot move beyond the correct ones. It affects
// latency, never safety.
type Selector struct {
	// MinTimeout keeps scheduling noise from counting as a failure on a fast network.
	MinTimeout time.Duration
	members    []memberHealth
	median     time.Duration
}

func (s *Selector) getHealth(member int) *memberHealth {
	if member >= len(s.members) {
		s.members = append(s.members, make([]memberHealth, member+1-len(s.members))...)
	}
	return &s.members[member]
}

// GetTimeout returns the time after which an answer is late.
func (s *Selector) GetTimeout() time.Duration {
	return s.MinTimeout + min(timeoutFactor*s.median, maxTimeout)
}

// GetMedianLatency returns the recent latency of the median member.
func (s *Selector) GetMedianLatency() time.Duration { return s.median }

// RecordRequest notes a request that the member must answer or refuse.
func (s *Selector) RecordRequest(now time.Time, member int) {
	health := s.getHealth(member)
	if health.pendingCount++; health.pendingCount == 1 {
		health.progressTime = now
	}
}

// RecordResponse notes the answer to, or the refusal of, one request.
func (s *Selector) RecordResponse(now time.Time, member int) {
	health := s.getHealth(member)
	health.pendingCount, health.progressTime = max(0, health.pendingCount-1), now
}

// RecordDisconnection forgets the requests of a connection that has ended.
func (s *Selector) RecordDisconnection(member int) { s.getHealth(member).pendingCount = 0 }

// RecordLatency takes the time that the member needed for a request, or has needed so far.
func (s *Selector) RecordLatency(now time.Time, member int, sample time.Duration) {
	health := s.getHealth(member)
	// A rise must count at once, or every request of a surge would be late.
	if health.latency += (sample - health.latency) / 8; sample > s.GetTimeout() || now.Sub(health.sampleTime) > estimateLifetime {
		health.latency = sample
	}
	health.sampleTime, health.lastSample = now, sample
	s.median = cmp.Or(s.computeMedian(func(other *memberHealth) time.Duration { return other.latency }), s.median)
}

// ComputeMedianSample returns the median of the members' last samples. After a stall it falls at once, while
// GetMedianLatency takes about twenty requests.
func (s *Selector) ComputeMedianSample() time.Duration {
	return s.computeMedian(func(health *memberHealth) time.Duration { return health.lastSample })
}

// computeMedian omits the members that are not measured, and returns 0 if none is.
func (s *Selector) computeMedian(getLatency func(*memberHealth) time.Duration) time.Duration {
	var buffer [wire.MaxMemberCount]time.Duration
	latencies := buffer[:0]
	for index := range s.members {
		if latency := getLatency(&s.members[index]); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	return orderstat.SelectMedian(latencies)
}

// IsClearlySlower reports that the member is far slower than the median one, although it may not be late.
func (s *Selector) IsClearlySlower(member int) bool {
	return s.getHealth(member).latency > timeoutFactor*s.median+s.MinTimeout/4
}

// Penalize makes the member come last for some time.
func (s *Selector) Penalize(now time.Time, member int) {
	health := s.getHealth(member)
	health.penaltyEnd = now.Add(min(penaltyFactor*max(s.GetTimeout(), health.latency), maxPenalty))
}

// PenalizeLag is Penalize for a time that grows while the member fails again soon after each penalty. It shortens none.
func (s *Selector) PenalizeLag(now time.Time, member int) {
	health := s.getHealth(member)
	switch healthyDuration := now.Sub(health.penaltyEnd); {
	case healthyDuration > lagRecoveryDuration:
		health.lagPenalty = minLagPenalty
	case healthyDuration > 0:
		health.lagPenalty = min(max(lagPenaltyFactor*health.lagPenalty, minLagPenalty), maxLagPenalty)
	}
	if endTime := now.Add(health.lagPenalty); endTime.After(health.penaltyEnd) {
		health.penaltyEnd = endTime
	}
}

// IsSilent reports that the member has owed an answer for longer than the timeout. It stays silent
// until it answers or reconnects, so it needs no probe.
func (s *Selector) IsSilent(now time.Time, member int) bool {
	health := s.getHealth(member)
	return health.pendingCount > 0 && now.Sub(health.progressTime) >= s.GetTimeout()
}

// IsHealthy reports that the member is neither silent nor penalized.
func (s *Selector) IsHealthy(now time.Time, member int) bool {
	return s.computeDemotion(now, member) == 0
}

// RankMembers appends candidates to order: the healthy ones in index order from firstMember, then those
// that are penalized, then the silent ones.
func (s *Selector) RankMembers(order []int, now time.Time, candidates MemberSet, firstMember int) []int {
	start, below := len(order), MemberSet(1)<<firstMember-1
	isHealthy := true
	for _, part := range [...]MemberSet{candidates &^ below, candidates & below} {
		for member := range part.All() {
			order, isHealthy = append(order, member), isHealthy && s.computeDemotion(now, member) == 0
		}
	}
	if !isHealthy {
		slices.SortStableFunc(order[start:], func(first, second int) int {
			return cmp.Compare(s.computeDemotion(now, first), s.computeDemotion(now, second))
		})
	}
	return order
}

func (s *Selector) computeDemotion(now time.Time, member int) time.Duration {
	if s.IsSilent(now, member) {
		return maxLagPenalty + 1
	}
	if end := s.members[member].penaltyEnd; end.After(now) {
		return end.Sub(now)
	}
	return 0
}
