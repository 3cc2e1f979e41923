package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// A measure is flat if it grows by at most these fractions.
const (
	maxResourceGrowth = 0.05
	maxLatencyGrowth  = 0.2
)

const (
	// erasurePassSeconds is the period in which a replica's store reclaims its dead bytes.
	erasurePassSeconds = 20 * 60
	// auditBudgetMiB is the default budgets of both audit logs, with 5% for partly used blocks.
	auditBudgetMiB = 2 * 1024 * (1 + maxResourceGrowth)
)

// ResourceSample is what the processes held at one time.
type ResourceSample struct {
	Second    float64             `json:"second"`
	Replicas  []monitor.Resources `json:"replicas"`
	Generator monitor.Resources   `json:"generator"`
}

// GetReplicaMaximum returns the highest value of each resource among the replicas.
func (s ResourceSample) GetReplicaMaximum() (highest monitor.Resources) {
	for _, replica := range s.Replicas {
		highest.MemoryBytes, highest.DiskBytes = max(highest.MemoryBytes, replica.MemoryBytes), max(highest.DiskBytes, replica.DiskBytes)
		highest.FileDescriptorCount = max(highest.FileDescriptorCount, replica.FileDescriptorCount)
	}
	return highest
}

// selectMaximum returns a function that finds the highest value of a measure among a sample's replicas.
func selectMaximum(getValue func(monitor.Resources) float64) func(ResourceSample) float64 {
	return func(sample ResourceSample) (highest float64) {
		for _, replica := range sample.Replicas {
			highest = max(highest, getValue(replica))
		}
		return highest
	}
}

// Trend compares the medians of one measure in the last two windows of a run. A median is nil if the run is too short
// for the windows, or if it falls on failed requests.
type Trend struct {
	Measure string   `json:"measure"`
	Earlier *float64 `json:"earlier"`
	Later   *float64 `json:"later"`
	// Budget is nil unless the measure may grow up to it. Such a measure is not flat if any sample exceeds it.
	Budget *float64 `json:"budget,omitempty"`
	IsFlat bool     `json:"is_flat"`
	// IsUnchecked reports that the measure still grows below Budget, so that the run cannot detect a leak in it.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// Flatness is the verdict of a soak. IsFlat covers every trend but those of UncheckedMeasures.
type Flatness struct {
	IsFlat            bool     `json:"is_flat"`
	UncheckedMeasures []string `json:"unchecked_measures,omitempty"`
	Trends            []Trend  `json:"trends"`
}

// ConvertToMiB converts a number of bytes.
func ConvertToMiB(byteCount int64) float64 { return float64(byteCount) / (1 << 20) }

// AddFlatness follows the timeline and the resource samples.
func (r *Report) AddFlatness() {
	r.Flatness = &Flatness{IsFlat: true}
	addResource := func(measure string, getValue func(ResourceSample) float64) {
		r.Flatness.addTrend(computeTrend(measure, r.Resources, len(r.Resources)/6, getValue, maxResourceGrowth))
	}
	addResource("replica_memory_mib", func(s ResourceSample) float64 { return ConvertToMiB(s.GetReplicaMaximum().MemoryBytes) })
	r.addDiskTrend()
	addResource("replica_file_descriptors", selectMaximum(func(replica monitor.Resources) float64 {
		return float64(replica.FileDescriptorCount - replica.AuditFileDescriptorCount)
	}))
	r.addAuditTrends()
	addResource("generator_heap_mib", func(s ResourceSample) float64 { return ConvertToMiB(s.Generator.MemoryBytes) })
	addResource("generator_file_descriptors", func(s ResourceSample) float64 { return float64(s.Generator.FileDescriptorCount) })
	addLatency := func(measure string, getPercentile func(Second) *float64) {
		r.Flatness.addTrend(computeTrend(measure, r.Timeline, len(r.Timeline)/6, func(second Second) float64 {
			if milliseconds := getPercentile(second); milliseconds != nil {
				return *milliseconds
			}
			return math.Inf(1)
		}, maxLatencyGrowth))
	}
	addLatency("read_p50_ms", func(s Second) *float64 { return s.Read.P50Ms })
	addLatency("read_p99_ms", func(s Second) *float64 { return s.Read.P99Ms })
	addLatency("write_p50_ms", func(s Second) *float64 { return s.Write.P50Ms })
	addLatency("write_p99_ms", func(s Second) *float64 { return s.Write.P99Ms })
}

// addDiskTrend compares whole erasure passes, because dead bytes accumulate during each.
func (r *Report) addDiskTrend() {
	windowLength := 0
	if count := len(r.Resources); count > 1 {
		duration := r.Resources[count-1].Second - r.Resources[0].Second
		windowSeconds := max(1, math.Round(duration/6/erasurePassSeconds)) * erasurePassSeconds
		windowLength = int(math.Round(windowSeconds / duration * float64(count-1)))
	}
	getValue := selectMaximum(func(replica monitor.Resources) float64 {
		return ConvertToMiB(replica.DiskBytes - replica.AuditDiskBytes)
	})
	r.Flatness.addTrend(computeTrend("replica_disk_mib", r.Resources, windowLength, getValue, maxResourceGrowth))
}

// addAuditTrends checks the audit logs, which grow until their budgets, and keep one file open per stream.
func (r *Report) addAuditTrends() {
	if len(r.Resources) == 0 {
		return
	}
	addBudget := func(measure string, budget float64, getValue func(monitor.Resources) float64) {
		getMaximum := selectMaximum(getValue)
		trend := computeTrend(measure, r.Resources, len(r.Resources)/6, getMaximum, maxResourceGrowth)
		trend.Budget = &budget
		isInBudget := !slices.ContainsFunc(r.Resources, func(s ResourceSample) bool { return getMaximum(s) > budget })
		trend.IsFlat, trend.IsUnchecked = isInBudget && trend.IsFlat, isInBudget && !trend.IsFlat
		r.Flatness.addTrend(trend)
	}
	addBudget("audit_disk_mib", auditBudgetMiB, func(replica monitor.Resources) float64 {
		return ConvertToMiB(replica.AuditDiskBytes)
	})
	streamCount := len(r.Resources[0].Replicas) * (audit.MaxStreamCount + 1) // The change log has one per company.
	addBudget("audit_file_descriptors", float64(streamCount), func(replica monitor.Resources) float64 {
		return float64(replica.AuditFileDescriptorCount)
	})
}

func (f *Flatness) addTrend(trend Trend) {
	f.Trends, f.IsFlat = append(f.Trends, trend), f.IsFlat && (trend.IsFlat || trend.IsUnchecked)
	if trend.IsUnchecked {
		f.UncheckedMeasures = append(f.UncheckedMeasures, trend.Measure)
	}
}

// computeTrend takes samples at equal intervals. Medians ignore faults and the cycles of garbage collection.
// The samples of at least one window must precede the two that are compared.
func computeTrend[Sample any](
	measure string, samples []Sample, windowLength int, getValue func(Sample) float64, maxGrowth float64,
) Trend {
	trend, count := Trend{Measure: measure}, len(samples)
	if count < 3*windowLength {
		return trend
	}
	computeMedian := func(part []Sample) *float64 {
		var values []float64
		for _, sample := range part {
			values = append(values, getValue(sample))
		}
		if slices.Sort(values); len(values) == 0 || math.IsInf(values[len(values)/2], 1) {
			return nil
		}
		return &values[len(values)/2]
	}
	trend.Earlier = computeMedian(samples[count-2*windowLength : count-windowLength])
	trend.Later = computeMedian(samples[count-windowLength:])
	trend.IsFlat = trend.Earlier != nil && trend.Later != nil && *trend.Later <= *trend.Earlier*(1+maxGrowth)
	return trend
}

func (r *Report) writeResources(output io.Writer) {
	if len(r.Resources) > 0 {
		first, last := r.Resources[0].GetReplicaMaximum(), r.Resources[len(r.Resources)-1].GetReplicaMaximum()
		fmt.Fprintf(output, "replica maximum at the start and the end: disk %d and %d MiB, file descriptors %d and %d\n",
			first.DiskBytes>>20, last.DiskBytes>>20, first.FileDescriptorCount, last.FileDescriptorCount)
	}
	if r.Flatness == nil {
		return
	}
	fmt.Fprintf(output, "flat: %t\n", r.Flatness.IsFlat)
	if measures := r.Flatness.UncheckedMeasures; len(measures) > 0 {
		fmt.Fprintf(output, "not checked, because still growing below the budget: %s\n", strings.Join(measures, ", "))
	}
	for _, trend := range r.Flatness.Trends {
		fmt.Fprintf(output, "  %-26s %9s %9s  budget: %9s  flat: %t\n",
			trend.Measure, formatNumber(trend.Earlier), formatNumber(trend.Later), formatNumber(trend.Budget), trend.IsFlat)
	}
}
