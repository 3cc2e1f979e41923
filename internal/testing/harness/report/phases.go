package report

import (
	"fmt"
	"io"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Phase holds the requests that were intended during one phase.
type Phase struct {
	// Breakdown is set for a fleet.
	Breakdown *Breakdown `json:"breakdown,omitempty"`
	Name      string     `json:"name"`
	Classes
	CompanyFigures
	// Rate counts all requests per second, Goodput the answered ones, and OnTimeRate those that were not late.
	Rate       float64 `json:"rate"`
	Goodput    float64 `json:"goodput"`
	OnTimeRate float64 `json:"on_time_rate"`
	// UsefulReadRate and UsefulWriteRate count the answers per second that took at most usefulThreshold.
	UsefulReadRate  float64 `json:"useful_read_rate"`
	UsefulWriteRate float64 `json:"useful_write_rate"`
	// RefusalCount counts the errors that were definite refusals because of load.
	RefusalCount int `json:"refusal_count"`
	// ErrorP50Ms and ErrorP99Ms are the times from the intended send to an error or a refusal.
	ErrorP50Ms float64   `json:"error_p50_ms"`
	ErrorP99Ms float64   `json:"error_p99_ms"`
	Companies  []Company `json:"companies"`
	Cost       Cost      `json:"cost_per_operation"`
	// Reconnect is set if the phase has a reconnect_fraction.
	Reconnect *Reconnect `json:"reconnect,omitempty"`
}

// Company counts the requests of one company's sessions.
type Company struct {
	Count         int `json:"count"`
	AnsweredCount int `json:"answered_count"`
	OnTimeCount   int `json:"on_time_count"`
}

// Reconnect holds the times from the start of a phase.
type Reconnect struct {
	// SessionCount sessions sent a request. AllAnsweredMs is when each had an answer, or nil if one had none.
	SessionCount  int      `json:"session_count"`
	AllAnsweredMs *float64 `json:"all_answered_ms"`
	RecoveryMs    *float64 `json:"recovery_ms"`
}

// phaseTally accumulates what a Phase holds besides its latencies.
type phaseTally struct {
	workload.Phase
	start, end   time.Duration
	companies    []Company
	refusalCount int
	usefulCounts [2]int
	errorTimes   *hdrhistogram.Histogram
	// firstAnswers has each session's earliest answer, or neverAnswered. It is nil without a reconnect.
	firstAnswers map[uint32]time.Duration
}

const (
	neverAnswered = time.Duration(1<<63 - 1)
	// usefulThreshold is the latency up to which an answer in an overload counts.
	usefulThreshold = 500 * time.Millisecond
)

// newHistogram returns a histogram of microseconds with three significant digits.
func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

func recordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	_ = histogram.RecordValue(min(max(duration, 0), time.Hour).Microseconds()) // It fails only out of range.
}

func getPercentileMs(histogram *hdrhistogram.Histogram, percent float64) float64 {
	return float64(histogram.ValueAtPercentile(percent)) / 1000
}

func newPhaseTallies(phases []workload.Phase) (tallies []*phaseTally) {
	var start time.Duration
	for _, phase := range phases {
		tally := &phaseTally{Phase: phase, start: start, end: start + phase.Duration.Duration, errorTimes: newHistogram()}
		if phase.ReconnectFraction > 0 {
			tally.firstAnswers = map[uint32]time.Duration{}
		}
		tallies, start = append(tallies, tally), tally.end
	}
	return tallies
}

// findPhase returns the index of the phase in which request was intended.
func findPhase(tallies []*phaseTally, request *generator.Request) (index int) {
	for index+1 < len(tallies) && request.IntendedTime >= tallies[index].end {
		index++
	}
	return index
}

func (t *phaseTally) addRequest(request *generator.Request) {
	for len(t.companies) <= int(request.Company) {
		t.companies = append(t.companies, Company{})
	}
	company, answerTime := &t.companies[request.Company], neverAnswered
	company.Count++
	if request.IsAnswered {
		company.AnsweredCount, answerTime = company.AnsweredCount+1, request.EndTime
	} else {
		recordDuration(t.errorTimes, request.EndTime-request.IntendedTime)
	}
	if request.IsAnswered && request.EndTime-request.IntendedTime <= usefulThreshold {
		t.usefulCounts[getClassIndex(request)]++
	}
	if request.IsRefused {
		t.refusalCount++
	}
	if !isLate(request) {
		company.OnTimeCount++
	}
	if earlier, isKnown := t.firstAnswers[request.Session]; t.firstAnswers != nil && (!isKnown || answerTime < earlier) {
		t.firstAnswers[request.Session] = answerTime
	}
}

func (t *phaseTally) buildPhase(classes Classes, lateness latenessIndex, usage monitor.Measurement) Phase {
	phase := Phase{Name: t.Name, Classes: classes, Companies: t.companies, RefusalCount: t.refusalCount, ErrorP50Ms: getPercentileMs(t.errorTimes, 50), ErrorP99Ms: getPercentileMs(t.errorTimes, 99)}
	phase.UsefulReadRate, phase.UsefulWriteRate = float64(t.usefulCounts[0])/t.Duration.Seconds(), float64(t.usefulCounts[1])/t.Duration.Seconds()
	phase.Cost = computeCost(usage.SelectInterval(t.start, t.end), t.Duration.Duration, classes.GetAnsweredCount())
	for _, company := range t.companies {
		seconds := t.Duration.Seconds()
		phase.Rate += float64(company.Count) / seconds
		phase.Goodput += float64(company.AnsweredCount) / seconds
		phase.OnTimeRate += float64(company.OnTimeCount) / seconds
	}
	if t.firstAnswers != nil {
		phase.Reconnect = &Reconnect{SessionCount: len(t.firstAnswers), RecoveryMs: lateness.findRecoveryMs(convertToMs(t.start))}
		lastAnswer := t.start
		for _, answerTime := range t.firstAnswers {
			lastAnswer = max(lastAnswer, answerTime)
		}
		if lastAnswer != neverAnswered {
			phase.Reconnect.AllAnsweredMs = new(convertToMs(lastAnswer - t.start))
		}
	}
	return phase
}

func (p *Phase) writeSummary(output io.Writer) {
	fmt.Fprintf(output, "phase %s: %.0f op/s, goodput %.0f, on time %.0f; within limits: %t\n", p.Name, p.Rate, p.Goodput, p.OnTimeRate, p.IsWithinLimits())
	p.Read.writeRow(output, "read")
	p.Write.writeRow(output, "write")
	fmt.Fprintf(output, "  %v\n", p.Cost)
	if p.Read.ErrorCount+p.Write.ErrorCount > 0 {
		fmt.Fprintf(output, "  %d refusals; time to an error: p50 %.1f ms, p99 %.1f ms; answered op/s of each company:", p.RefusalCount, p.ErrorP50Ms, p.ErrorP99Ms)
		for _, company := range p.Companies {
			seconds := float64(p.Read.Count+p.Write.Count) / p.Rate
			fmt.Fprintf(output, " %.0f/%.0f", float64(company.AnsweredCount)/seconds, float64(company.Count)/seconds)
		}
		fmt.Fprintln(output)
	}
	if p.Reconnect != nil {
		fmt.Fprintf(output, "  reconnect: all %d sessions answered: %s; on time: %s\n", p.Reconnect.SessionCount, formatDelay(p.Reconnect.AllAnsweredMs), formatDelay(p.Reconnect.RecoveryMs))
	}
}

func formatDelay(milliseconds *float64) string {
	if milliseconds == nil {
		return "not observed"
	}
	return fmt.Sprintf("after %.0f ms", *milliseconds)
}
