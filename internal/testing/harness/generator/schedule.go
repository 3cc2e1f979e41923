package generator

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Request is one scheduled request and its measurement. Times count from the start of the first phase.
type Request struct {
	IntendedTime time.Duration
	SendTime     time.Duration
	EndTime      time.Duration
	IsWrite      bool
	// IsAnswered is false after an error, a refusal or a timeout.
	IsAnswered bool
	IsRefused  bool
	// Company is the index of the company of Session.
	Company uint8
	Session uint32

	firstOperation uint32
	operationCount uint32
	listLimit      uint32
}

// findArrivalTime returns the time in seconds at which a phase's expected number of arrivals reaches
// expectedCount, or false if that is after its end. Applied to a Poisson process of rate 1, this
// yields a Poisson process with the phase's linear rate.
func findArrivalTime(phase *workload.Phase, expectedCount float64) (float64, bool) {
	duration := phase.Duration.Seconds()
	if expectedCount >= (phase.Rate+*phase.EndRate)/2*duration {
		return 0, false
	}
	// This root of rate*t + slope*t*t/2 = expectedCount is also defined for a slope of zero.
	slope := (*phase.EndRate - phase.Rate) / duration
	return 2 * expectedCount / (phase.Rate + math.Sqrt(max(0, phase.Rate*phase.Rate+2*slope*expectedCount))), true
}

// Segment is a contiguous part of a schedule.
type Segment struct {
	Requests []Request
	// Operations holds at least the operations of Requests.
	Operations []history.Operation
	// EndTime is above the intended time of every request, and no later segment has an earlier one.
	EndTime time.Duration

	outstanding sync.WaitGroup
	// claimedCount requests, from the first, have a goroutine that sends them.
	claimedCount atomic.Int64
}

// claimOverdueRequest returns the index of the next request, if that is due at now and within maxLag.
func (s *Segment) claimOverdueRequest(now time.Duration) (index int, isClaimed bool) {
	index = int(s.claimedCount.Load())
	if index == len(s.Requests) {
		return 0, false
	}
	lag := now - s.Requests[index].IntendedTime
	return index, lag >= 0 && lag <= maxLag && s.claimedCount.CompareAndSwap(int64(index), int64(index+1))
}

// drawRequests yields every request of every phase in order, with its kind and keys. The keys are
// valid until the next request. The schedule depends only on the workload and the machine index.
func (g *Generator) drawRequests(yield func(request Request, kind history.Kind, keys []uint32) bool) {
	random := rand.New(rand.NewPCG(g.definition.Seed, uint64(g.machine)))
	keys, sessions := newPopulation(g.definition.KeyCount), newPopulation(g.definition.SessionCount)
	var phaseStart time.Duration
	var drawnKeys []uint32
	for phaseIndex := range g.definition.Phases {
		phase := &g.definition.Phases[phaseIndex]
		drawReadKey, drawWriteKey := keys.newSampler(phase.ReadKeys, random), keys.newSampler(phase.WriteKeys, random)
		drawSession := sessions.newSampler(phase.Sessions, random)
		mix := newWeightedChoice([]float64{phase.Mix.Get, phase.Mix.Put, phase.Mix.CAS, phase.Mix.Delete, phase.Mix.Txn, phase.Mix.List})
		kinds := []history.Kind{history.Get, history.Put, history.CompareAndSwap, history.Delete, history.Put, history.List}
		keyCounts := []int{1, 1, 1, 1, *phase.TxnKeyCount, 1}
		if phase.Mix.List > 0 && g.keysByName == nil {
			g.keysByName = g.dataset.sortKeysByName(g.definition.KeyCount)
		}
		for expectedCount := random.ExpFloat64(); ; expectedCount += random.ExpFloat64() {
			seconds, isInPhase := findArrivalTime(phase, expectedCount)
			if !isInPhase {
				break
			}
			choice := mix.findIndex(random.Float64())
			request := Request{
				IntendedTime: phaseStart + time.Duration(seconds*float64(time.Second)),
				IsWrite:      kinds[choice] != history.Get && kinds[choice] != history.List,
				Session:      drawSession(), listLimit: uint32(*phase.ListLimit), operationCount: uint32(keyCounts[choice]),
			}
			request.Company = uint8(int(request.Session) * g.definition.ReplicaCount / g.definition.SessionCount)
			if request.IsWrite {
				drawnKeys = drawDistinctKeys(drawnKeys[:0], drawWriteKey, keyCounts[choice], keys.itemCount)
				keys.recordWrites(drawnKeys...)
				sessions.recordWrites(request.Session)
				for _, key := range drawnKeys {
					g.isWritten[key] = true
				}
			} else {
				drawnKeys = append(drawnKeys[:0], drawReadKey())
			}
			if !yield(request, kinds[choice], drawnKeys) {
				return
			}
		}
		phaseStart += phase.Duration.Duration
	}
}

// BuildSchedule draws every request of every phase in advance, so that pacing does no other work.
func (g *Generator) BuildSchedule() []Request {
	// The margin is far above the Poisson deviation, and spares the read-back a copy of the history.
	capacity := int(1.02*g.definition.GetExpectedRequestCount()) + 1000
	requests := make([]Request, 0, capacity)
	g.operations = slices.Grow(g.operations, capacity+min(capacity, g.definition.KeyCount))
	g.drawRequests(func(request Request, kind history.Kind, keys []uint32) bool {
		requests = append(requests, g.scheduleRequest(request, kind, keys))
		return true
	})
	if g.definition.RewriteWorkerCount > 0 {
		g.scheduleRewrite()
	}
	return requests
}

// scheduleRequest adds the operations of request to the history.
func (g *Generator) scheduleRequest(request Request, kind history.Kind, keys []uint32) Request {
	request.firstOperation = uint32(len(g.operations))
	g.addRequest(kind, keys...)
	return request
}

// drawDistinctKeys appends count keys to the empty keys. It replaces a repeated key with the next rank,
// because a distribution may have fewer than count keys.
func drawDistinctKeys(keys []uint32, drawKey func() uint32, count, keyCount int) []uint32 {
	for range count {
		key := drawKey()
		for slices.Contains(keys, key) {
			key = (key + 1) % uint32(keyCount)
		}
		keys = append(keys, key)
	}
	return keys
}
