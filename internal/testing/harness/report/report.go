// Package report computes a run's statistics and formats them as JSON and as a short summary.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	formatVersion        = 1
	maxSummaryErrorCount = 5
	// minAnsweredFraction of the measured requests must be answered, or the check covers too little.
	minAnsweredFraction = 0.5
)

// Report is the report file. docs/internals/harness.md explains its measurements.
type Report struct {
	FormatVersion int     `json:"format_version"`
	Workload      string  `json:"workload"`
	Seed          uint64  `json:"seed"`
	RateScale     float64 `json:"rate_scale"`
	ReplicaCores  int     `json:"replica_cores"`

	Violations            checker.Violations `json:"violations"`
	CheckedOperationCount int                `json:"checked_operation_count"`
	GeneratorLagP99Ms     float64            `json:"generator_lag_p99_ms"`
	Classes
	Watches            Watches `json:"watch"`
	ReplicaCPUCoresMax float64 `json:"replica_cpu_cores_max"`
	ReplicaRSSBytesMax int     `json:"replica_rss_bytes_max"`
	Counters
	CompanyFigures
	Fleet  *Fleet         `json:"fleet,omitempty"`
	Phases []Phase        `json:"phases"`
	Faults []fault.Record `json:"faults"`

	ErrorCounts  map[string]int   `json:"error_counts"`
	Coverage     Coverage         `json:"coverage"`
	SetupSeconds float64          `json:"setup_seconds"`
	Usage        monitor.Interval `json:"usage"`
	Cost         Cost             `json:"cost_per_operation"`
	Timeline     []Second         `json:"timeline"`
	Capacity     *Capacity        `json:"capacity,omitempty"`
	Resources    []ResourceSample `json:"resources,omitempty"`
	Flatness     *Flatness        `json:"flatness,omitempty"`
	Rewrite      *Rewrite         `json:"rewrite,omitempty"`
	Verdicts     []Verdict        `json:"verdicts,omitempty"`

	lateness latenessIndex
	// The arguments of AddMeasurements, for SaveTimings.
	phases   []workload.Phase
	requests []generator.Request
}

// Classes holds the latencies of one interval.
type Classes struct {
	Read  Latency `json:"read"`
	Write Latency `json:"write"`
}

// Counters holds counts that the system under test maintains.
type Counters struct {
	ViewChangeCount uint64 `json:"view_change_count"`
	EpochCount      uint64 `json:"epoch_count"`
	// TLSHandshakeCount is counted by the replicas, so it includes those between peers.
	TLSHandshakeCount uint64 `json:"tls_handshake_count"`
	// RuleCounts sums the event counters of all replicas and clients, such as "rejected.C1".
	RuleCounts map[string]uint64 `json:"rule_counts,omitempty"`
}

// Subtract returns the increase since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	ruleCounts := map[string]uint64{}
	for name, count := range c.RuleCounts {
		if count > earlier.RuleCounts[name] {
			ruleCounts[name] = count - earlier.RuleCounts[name]
		}
	}
	return Counters{c.ViewChangeCount - earlier.ViewChangeCount, c.EpochCount - earlier.EpochCount, c.TLSHandshakeCount - earlier.TLSHandshakeCount, ruleCounts}
}

// Second holds the requests that were intended during one second, and the usage in that second.
type Second struct {
	Second int `json:"second"`
	Classes
	monitor.Interval
	CompanyFigures
}

// Coverage states what the checks covered, including set-up and read-back.
type Coverage struct {
	HistoryOperationCount   int     `json:"history_operation_count"`
	UnknownWriteCount       int     `json:"unknown_write_count"`
	ListedKeyCount          int     `json:"listed_key_count"`
	UnstartedWatcherCount   int     `json:"unstarted_watcher_count"`
	ReceiptCount            int     `json:"receipt_count"`
	KeyCount                int     `json:"key_count"`
	ReadBackWrittenKeyCount int     `json:"read_back_written_key_count"`
	ReadBackSampledKeyCount int     `json:"read_back_sampled_key_count"`
	PorcupineKeyCount       int     `json:"porcupine_key_count"`
	PorcupineOperationCount int     `json:"porcupine_operation_count"`
	CheckSeconds            float64 `json:"check_seconds"`
	// IsHistoryUnchecked marks one generator's share of a run on separate machines.
	IsHistoryUnchecked bool `json:"is_history_unchecked,omitempty"`
}

// New returns a report without measurements.
func New(definition *workload.Workload) *Report {
	return &Report{
		FormatVersion: formatVersion, Workload: definition.Name, Seed: definition.Seed,
		Violations: checker.Violations{}, Phases: []Phase{}, Faults: []fault.Record{}, Coverage: Coverage{KeyCount: definition.KeyCount},
	}
}

// AddMeasurements fills in the latencies and the usage. requests is sorted by intended time.
func (r *Report) AddMeasurements(phases []workload.Phase, requests []generator.Request, usage monitor.Measurement) {
	r.phases, r.requests = phases, requests
	summarizeClasses := newSummarizer(requests)
	r.Classes = summarizeClasses(0, math.MaxInt64)
	tallies := newPhaseTallies(phases)
	r.tallyRequests(tallies, requests)
	for _, tally := range tallies {
		r.Phases = append(r.Phases, tally.buildPhase(summarizeClasses(tally.start, tally.end), r.lateness, usage))
	}
	for second, interval := range usage.Seconds {
		start := time.Duration(second) * time.Second
		r.Timeline = append(r.Timeline, Second{Second: second, Classes: summarizeClasses(start, start+time.Second), Interval: interval})
	}

	lags := make([]time.Duration, len(requests))
	for index, request := range requests {
		lags[index] = request.SendTime - request.IntendedTime
	}
	slices.Sort(lags)
	if lag := findRankMs(lags, getRank(len(lags), 990)); lag != nil {
		r.GeneratorLagP99Ms = *lag
	}
	r.addUsage(usage, tallies[len(tallies)-1].end)
}

func (r *Report) tallyRequests(tallies []*phaseTally, requests []generator.Request) {
	for index := range requests {
		tallies[findPhase(tallies, &requests[index])].addRequest(&requests[index])
		r.lateness.addRequest(&requests[index])
	}
}

// GetAnsweredCount returns the number of reads and writes with an answer.
func (c Classes) GetAnsweredCount() int {
	return c.Read.Count + c.Write.Count - c.Read.ErrorCount - c.Write.ErrorCount
}

func (r *Report) addUsage(usage monitor.Measurement, duration time.Duration) {
	r.Usage, r.Cost = usage.Total, computeCost(usage.Total, duration, r.GetAnsweredCount())
	for _, replica := range usage.Total.Replicas {
		r.ReplicaCPUCoresMax, r.ReplicaRSSBytesMax = max(r.ReplicaCPUCoresMax, replica.CPUCores), max(r.ReplicaRSSBytesMax, replica.RSSBytes)
	}
}

// AddFaults records the faults, and a violation for each that had no effect or an error. It follows
// AddMeasurements, from which it takes the recovery times.
func (r *Report) AddFaults(records []fault.Record) {
	r.Faults = records
	for index, record := range records {
		records[index].RecoveryFromStartMs = r.lateness.findRecoveryMs(record.AtMs)
		if record.EndMs != nil {
			records[index].RecoveryFromEndMs = r.lateness.findRecoveryMs(*record.EndMs)
		}
		if (record.EffectCount == 0 && !record.IsExternal) || len(record.Errors) > 0 {
			r.Violations.Add(checker.FailedFault, "faults[%d] (%s) had %d effects and these errors: [%s]", index, record.Action, record.EffectCount, strings.Join(record.Errors, "; "))
		}
	}
}

// CheckAnsweredCount sets CheckedOperationCount, and adds a violation if too few requests were answered.
func (r *Report) CheckAnsweredCount(definition *workload.Workload) {
	// The minimum applies to the measured phases, since set-up alone would satisfy one on the history.
	answeredCount, requestCount := r.GetAnsweredCount(), r.Read.Count+r.Write.Count
	r.CheckedOperationCount = answeredCount
	for index, phase := range definition.Phases {
		if phase.IsOverload {
			requestCount -= r.Phases[index].RefusalCount
		}
	}
	// The last step of a search may be an overload, while its best step had no error.
	hasCapacity := r.Capacity != nil && r.Capacity.Best != nil
	if !hasCapacity && (answeredCount == 0 || float64(answeredCount) < minAnsweredFraction*float64(requestCount)) {
		r.Violations.Add(checker.IncompleteCheck, "%d of %d measured requests were answered, expected at least %g%%", answeredCount, requestCount, 100*minAnsweredFraction)
	}
}

// Save writes the report to the file at path.
func (r *Report) Save(path string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

// Load reads the report file at path.
func Load(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &Report{}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// WriteSummary writes the main figures and every violation.
func (r *Report) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "workload %s, seed %d, rate scale %g, set-up %.1f s\n", r.Workload, r.Seed, r.RateScale, r.SetupSeconds)
	fmt.Fprintf(output, "%-6s %9s %7s %7s %9s %9s %9s %9s\n", "", "count", "errors", "late", "p50 ms", "p99 ms", "p99.9 ms", "stall ms")
	r.Read.writeRow(output, "read")
	r.Write.writeRow(output, "write")
	if r.Fleet != nil {
		r.writeFleetSummary(output)
	} else {
		r.writePhases(output)
	}
	r.Capacity.writeSummary(output)
	fmt.Fprintf(output, "replica maximum: %.2f cores, %d MiB; generator: %.2f cores, lag p99 %.2f ms, %d collections\n",
		r.ReplicaCPUCoresMax, r.ReplicaRSSBytesMax>>20, r.Usage.Generator.CPUCores, r.GeneratorLagP99Ms, r.Usage.GeneratorCollectionCount)
	fmt.Fprintln(output, r.Cost)
	r.writeResources(output)
	fmt.Fprintf(output, "view changes: %d, epochs: %d, TLS handshakes: %d\n", r.ViewChangeCount, r.EpochCount, r.TLSHandshakeCount)
	r.WriteFaults(output)
	if len(r.RuleCounts) > 0 {
		fmt.Fprintf(output, "rule counts: %s\n", formatCounts(r.RuleCounts))
	}
	messages := slices.SortedFunc(maps.Keys(r.ErrorCounts), func(a, b string) int { return r.ErrorCounts[b] - r.ErrorCounts[a] })
	for _, message := range messages[:min(len(messages), maxSummaryErrorCount)] {
		fmt.Fprintf(output, "error (%d times): %s\n", r.ErrorCounts[message], message)
	}
	fmt.Fprintf(output, "checked %d measured operations and %d receipts; read back %d written and %d other keys of %d\n",
		r.CheckedOperationCount, r.Coverage.ReceiptCount, r.Coverage.ReadBackWrittenKeyCount, r.Coverage.ReadBackSampledKeyCount, r.Coverage.KeyCount)
	if r.Coverage.IsHistoryUnchecked {
		fmt.Fprintln(output, "the history is not checked yet: pass the histories of all generators to `heptad-harness check`")
	}
	if r.Rewrite != nil {
		fmt.Fprintf(output, "rewrite: %d keys in %.1f s; meanwhile on time: %.4f%%\n", r.Rewrite.SavedKeyCount, r.Rewrite.Seconds, 100*r.Rewrite.OnTimeShare)
	}
	for _, verdict := range r.Verdicts {
		fmt.Fprintln(output, verdict)
	}
	WriteViolations(output, r.Violations)
}

func (r *Report) writePhases(output io.Writer) {
	if count := r.Read.Count + r.Write.Count; count > 0 {
		fmt.Fprintf(output, "on time: %.4f%%\n", 100*float64(count-r.Read.LateCount-r.Write.LateCount)/float64(count))
	}
	for _, phase := range r.Phases {
		if len(r.Phases) > 1 || phase.Reconnect != nil || phase.Goodput < phase.Rate {
			phase.writeSummary(output)
		}
	}
	r.Watches.WriteSummary(output)
}

// WriteFaults writes what each fault did.
func (r *Report) WriteFaults(output io.Writer) {
	for _, record := range r.Faults {
		fmt.Fprintf(output, "fault at %.1f s: %s on %v, %d effects in %.0f ms\n", record.AtMs/1000, record.Action, record.Targets, record.EffectCount, record.ApplyMs)
		if record.RecoveryFromStartMs != nil || record.EndMs != nil {
			fmt.Fprintf(output, "  %s: from its start, on time: %s", record.Action, formatDelay(record.RecoveryFromStartMs))
			if record.EndMs != nil {
				fmt.Fprintf(output, "; from its end at %.1f s, on time: %s, targets healthy: %s", *record.EndMs/1000, formatDelay(record.RecoveryFromEndMs), formatDelay(record.RejoinMs))
			}
			fmt.Fprintln(output)
		}
		if len(record.Details) > 0 {
			fmt.Fprintf(output, "  %s: %s\n", cmp.Or(record.Mode, string(record.Action)), formatCounts(record.Details))
		}
	}
}

func formatCounts[Count int | uint64](counts map[string]Count) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(entries, " ")
}

// WriteViolations writes each violation and their number.
func WriteViolations(output io.Writer, violations checker.Violations) {
	for _, violation := range violations {
		fmt.Fprintf(output, "VIOLATION %s: %s\n", violation.Kind, violation.Description)
	}
	fmt.Fprintf(output, "violations: %d\n", len(violations))
}

func (l Latency) writeRow(output io.Writer, name string) {
	fmt.Fprintf(output, "%-6s %9d %7d %7d", name, l.Count, l.ErrorCount, l.LateCount)
	for _, milliseconds := range []*float64{l.P50Ms, l.P99Ms, l.P999Ms, &l.LongestStallMs} {
		fmt.Fprintf(output, " %9s", formatNumber(milliseconds))
	}
	fmt.Fprintln(output)
}

func formatNumber(number *float64) string {
	if number == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f", *number)
}
