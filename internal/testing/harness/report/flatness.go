package report

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// A measure is flat if it grows by at most these fractions.
const (
	maxResourceGrowth = 0.05
	maxLatencyGrowth  = 0.2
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

// Trend compares the medians of one measure in the two halves of the last third of a run. A median is
// nil if it has no sample or falls on failed requests.
type Trend struct {
	Measure string   `json:"measure"`
	Earlier *float64 `json:"earlier"`
	Later   *float64 `json:"later"`
	IsFlat  bool     `json:"is_flat"`
}

// Flatness is the verdict of a soak.
type Flatness struct {
	IsFlat bool    `json:"is_flat"`
	Trends []Trend `json:"trends"`
}

// ConvertToMiB converts a number of bytes.
func ConvertToMiB(byteCount int64) float64 { return float64(byteCount) / (1 << 20) }

// AddFlatness follows the timeline and the resource samples.
func (r *Report) AddFlatness() {
	r.Flatness = &Flatness{IsFlat: true}
	addResource := func(measure string, getValue func(ResourceSample) float64) {
		r.Flatness.addTrend(computeTrend(measure, r.Resources, getValue, maxResourceGrowth))
	}
	addResource("replica_memory_mib", func(s ResourceSample) float64 { return ConvertToMiB(s.GetReplicaMaximum().MemoryBytes) })
	addResource("replica_disk_mib", func(s ResourceSample) float64 { return ConvertToMiB(s.GetReplicaMaximum().DiskBytes) })
	addResource("replica_file_descriptors", func(s ResourceSample) float64 { return float64(s.GetReplicaMaximum().FileDescriptorCount) })
	addResource("generator_heap_mib", func(s ResourceSample) float64 { return ConvertToMiB(s.Generator.MemoryBytes) })
	addResource("generator_file_descriptors", func(s ResourceSample) float64 { return float64(s.Generator.FileDescriptorCount) })
	addLatency := func(measure string, getPercentile func(Second) *float64) {
		r.Flatness.addTrend(computeTrend(measure, r.Timeline, func(second Second) float64 {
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

func (f *Flatness) addTrend(trend Trend) {
	f.Trends, f.IsFlat = append(f.Trends, trend), f.IsFlat && trend.IsFlat
}

// computeTrend takes samples at equal intervals. Medians ignore faults and the cycles of garbage collection.
func computeTrend[Sample any](measure string, samples []Sample, getValue func(Sample) float64, maxGrowth float64) Trend {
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
	count := len(samples)
	trend := Trend{Measure: measure, Earlier: computeMedian(samples[count*4/6 : count*5/6]), Later: computeMedian(samples[count*5/6:])}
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
	fmt.Fprintf(output, "flat in the last third: %t\n", r.Flatness.IsFlat)
	for _, trend := range r.Flatness.Trends {
		fmt.Fprintf(output, "  %-26s %9s %9s  flat: %t\n", trend.Measure, formatNumber(trend.Earlier), formatNumber(trend.Later), trend.IsFlat)
	}
}
