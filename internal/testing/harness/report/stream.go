package report

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// latencyTally accumulates a Latency, with percentiles of three significant digits.
type latencyTally struct {
	Latency
	answers *hdrhistogram.Histogram
}

// classTallies holds the reads and the writes.
type classTallies [2]latencyTally

func newClassTallies() *classTallies {
	return &classTallies{{answers: newHistogram()}, {answers: newHistogram()}}
}

func (c *classTallies) addRequest(request *generator.Request) {
	tally := &c[getClassIndex(request)]
	if tally.countRequest(request); request.IsAnswered {
		recordDuration(tally.answers, request.EndTime-request.IntendedTime)
	}
}

func (c *classTallies) addStalls(classes Classes) {
	c[0].LongestStallMs, c[1].LongestStallMs = max(c[0].LongestStallMs, classes.Read.LongestStallMs), max(c[1].LongestStallMs, classes.Write.LongestStallMs)
}

func (c *classTallies) buildClasses() Classes {
	return Classes{Read: c[0].buildLatency(), Write: c[1].buildLatency()}
}

func (t latencyTally) buildLatency() Latency {
	t.setPercentiles(t.findLatencyMs)
	return t.Latency
}

// findLatencyMs returns nil for a rank that falls on a failed request, or on none.
func (t latencyTally) findLatencyMs(rank int) *float64 {
	if answeredCount := t.Count - t.ErrorCount; 0 < rank && rank <= answeredCount {
		return new(getPercentileMs(t.answers, 100*float64(rank)/float64(answeredCount)))
	}
	return nil
}

// Stream is AddMeasurements for a run whose requests do not fit in memory.
type Stream struct {
	report         *Report
	phases         []*phaseTally
	phaseLatencies []*classTallies
	total          *classTallies
	lags           *hdrhistogram.Histogram
	// A stall can end with the answer to a request of a neighboring segment. So current is summarized
	// only when the next one has arrived.
	previous, current []generator.Request
	currentEndTime    time.Duration
}

// NewStream returns a Stream that fills in report.
func NewStream(report *Report, phases []workload.Phase) *Stream {
	stream := &Stream{report: report, phases: newPhaseTallies(phases), total: newClassTallies(), lags: newHistogram()}
	for range phases {
		stream.phaseLatencies = append(stream.phaseLatencies, newClassTallies())
	}
	return stream
}

// AddSegment takes the requests that were intended from the previous endTime until this one, a whole number of seconds.
func (s *Stream) AddSegment(requests []generator.Request, endTime time.Duration) {
	s.report.tallyRequests(s.phases, requests)
	for index := range requests {
		request := &requests[index]
		s.total.addRequest(request)
		s.phaseLatencies[findPhase(s.phases, request)].addRequest(request)
		recordDuration(s.lags, request.SendTime-request.IntendedTime)
	}
	summarizeClasses := newSummarizer(slices.Concat(s.previous, s.current, requests))
	for second := len(s.report.Timeline); time.Duration(second)*time.Second < s.currentEndTime; second++ {
		start := time.Duration(second) * time.Second
		classes := summarizeClasses(start, start+time.Second)
		s.report.Timeline = append(s.report.Timeline, Second{Second: second, Classes: classes})
		s.total.addStalls(classes)
		for index, phase := range s.phases {
			if start < phase.end && start+time.Second > phase.start {
				s.phaseLatencies[index].addStalls(classes)
			}
		}
	}
	s.previous, s.current, s.currentEndTime = s.current, requests, endTime
}

// Finish follows the last segment.
func (s *Stream) Finish(usage monitor.Measurement) {
	s.AddSegment(nil, s.currentEndTime)
	r := s.report
	r.Classes, r.GeneratorLagP99Ms = s.total.buildClasses(), getPercentileMs(s.lags, 99)
	for index, phase := range s.phases {
		r.Phases = append(r.Phases, phase.buildPhase(s.phaseLatencies[index].buildClasses(), r.lateness, usage))
	}
	r.Timeline = r.Timeline[:min(len(r.Timeline), len(usage.Seconds))]
	for second := range r.Timeline {
		r.Timeline[second].Interval = usage.Seconds[second]
	}
	r.addUsage(usage, s.phases[len(s.phases)-1].end)
}
