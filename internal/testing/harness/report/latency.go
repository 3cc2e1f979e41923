package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
)

// lateThreshold is the latency above which a request is late.
const lateThreshold = 100 * time.Millisecond

// Latency summarizes the reads or the writes of an interval. A request without an answer has
// infinite latency: it is both an error and late, and a percentile that falls on it is nil.
type Latency struct {
	Count          int      `json:"count"`
	ErrorCount     int      `json:"error_count"`
	LateCount      int      `json:"late_count"`
	P50Ms          *float64 `json:"p50_ms"`
	P99Ms          *float64 `json:"p99_ms"`
	P999Ms         *float64 `json:"p999_ms"`
	LongestStallMs float64  `json:"longest_stall_ms"`
}

func isLate(request *generator.Request) bool {
	return !request.IsAnswered || request.EndTime-request.IntendedTime > lateThreshold
}

// getClassIndex returns 0 for a read and 1 for a write.
func getClassIndex(request *generator.Request) int {
	if request.IsWrite {
		return 1
	}
	return 0
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// getRank returns the nearest rank of a percentile, from 1.
func getRank(totalCount, permille int) int { return (totalCount*permille + 999) / 1000 }

// findRankMs returns nil for a rank beyond sorted, whose missing samples are infinite.
func findRankMs(sorted []time.Duration, rank int) *float64 {
	if rank == 0 || rank > len(sorted) {
		return nil
	}
	return new(convertToMs(sorted[rank-1]))
}

func (l *Latency) countRequest(request *generator.Request) {
	l.Count++
	if !request.IsAnswered {
		l.ErrorCount++
	}
	if isLate(request) {
		l.LateCount++
	}
}

func (l *Latency) setPercentiles(findLatencyMs func(rank int) *float64) {
	if l.Count == 0 {
		// Null is reserved for a percentile that falls on a failed request.
		l.P50Ms, l.P99Ms, l.P999Ms = new(0.0), new(0.0), new(0.0)
		return
	}
	l.P50Ms, l.P99Ms, l.P999Ms = findLatencyMs(getRank(l.Count, 500)), findLatencyMs(getRank(l.Count, 990)), findLatencyMs(getRank(l.Count, 999))
}

type stall struct{ start, end time.Duration }

// findStalls returns, in order, the maximal intervals in which a request of the class was
// outstanding and none was answered. requests is sorted by intended time.
func findStalls(requests []generator.Request, isWrite bool) []stall {
	type ending struct {
		time       time.Duration
		isAnswered bool
	}
	var starts []time.Duration
	var endings []ending
	for _, request := range requests {
		if request.IsWrite == isWrite {
			starts, endings = append(starts, request.IntendedTime), append(endings, ending{request.EndTime, request.IsAnswered})
		}
	}
	slices.SortFunc(endings, func(a, b ending) int { return cmp.Compare(a.time, b.time) })
	var stalls []stall
	stallStart := time.Duration(math.MinInt64)
	for endedCount, next := range endings {
		// If as many requests have ended as had started, none was outstanding until the next start.
		if endedCount == 0 || starts[endedCount] > endings[endedCount-1].time {
			stallStart = starts[endedCount]
		}
		if next.isAnswered || endedCount+1 == len(starts) || starts[endedCount+1] > next.time {
			stalls, stallStart = append(stalls, stall{stallStart, next.time}), next.time
		}
	}
	return stalls
}

// class holds the reads or the writes of a run.
type class struct {
	requests []generator.Request // All requests, of both classes.
	isWrite  bool
	stalls   []stall
}

// newSummarizer returns summarizeInterval for both classes. requests is sorted by intended time.
func newSummarizer(requests []generator.Request) func(start, end time.Duration) Classes {
	reads, writes := class{requests, false, findStalls(requests, false)}, class{requests, true, findStalls(requests, true)}
	return func(start, end time.Duration) Classes {
		return Classes{Read: reads.summarizeInterval(start, end), Write: writes.summarizeInterval(start, end)}
	}
}

// summarizeInterval covers the requests intended in [start, end), and the whole length of each
// stall that overlaps that interval.
func (c class) summarizeInterval(start, end time.Duration) Latency {
	var summary Latency
	var latencies []time.Duration
	first, _ := slices.BinarySearchFunc(c.requests, start, func(r generator.Request, start time.Duration) int { return cmp.Compare(r.IntendedTime, start) })
	for _, request := range c.requests[first:] {
		if request.IntendedTime >= end {
			break
		}
		if request.IsWrite != c.isWrite {
			continue
		}
		if summary.countRequest(&request); request.IsAnswered {
			latencies = append(latencies, request.EndTime-request.IntendedTime)
		}
	}
	slices.Sort(latencies)
	summary.setPercentiles(func(rank int) *float64 { return findRankMs(latencies, rank) })
	first, _ = slices.BinarySearchFunc(c.stalls, start+1, func(s stall, start time.Duration) int { return cmp.Compare(s.end, start) })
	for _, overlapping := range c.stalls[first:] {
		if overlapping.start >= end {
			break
		}
		summary.LongestStallMs = max(summary.LongestStallMs, convertToMs(overlapping.end-overlapping.start))
	}
	return summary
}
