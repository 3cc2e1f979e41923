package runner

import (
	"context"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

const (
	maxSampleInterval = 10 * time.Second
	// minSoakSampleCount gives a short soak two samples for each median of its verdict.
	minSoakSampleCount = 12
)

// DataDirectories is a System whose replicas store data on this machine.
type DataDirectories interface {
	GetDataDirectory(replica int) string
}

// soak holds the state of a run that is checked and summarized while it lasts.
type soak struct {
	segments <-chan *generator.Segment
	checker  *checker.Stream
	report   *report.Stream
}

// getSampleInterval returns the whole seconds between resource samples, and in a soak's segment.
func (r *run) getSampleInterval() time.Duration {
	if !r.Workload.IsSoak {
		return maxSampleInterval
	}
	return min(max((r.Workload.GetDuration()/minSoakSampleCount).Truncate(time.Second), time.Second), maxSampleInterval)
}

// prepareSoak follows the loading of the keys.
func (r *run) prepareSoak(ctx context.Context) {
	r.soak = &soak{checker: checker.NewStream(checker.Options{}), report: report.NewStream(r.report, r.Workload.Phases)}
	loads, lastReturnNs := r.generator.TakeOperations(), int64(math.MinInt64)
	for index := range loads {
		lastReturnNs = max(lastReturnNs, loads[index].ReturnNs)
	}
	r.soak.checker.AddOperations(loads, lastReturnNs+1)
	r.soak.segments = r.generator.DrawSegments(ctx, r.getSampleInterval())
}

func (r *run) runSoak(ctx context.Context, start time.Time) error {
	isAudited := make(chan struct{})
	go func() {
		defer close(isAudited)
		r.repeatDuringPhases(ctx, start, func() { r.auditReceipts(ctx) })
	}()
	defer func() { <-isAudited }()
	loggedCount := 0
	return r.generator.RunSegments(ctx, r.Log, r.soak.segments, start, func(segment *generator.Segment, horizonNs int64) {
		r.soak.report.AddSegment(segment.Requests, segment.EndTime)
		r.soak.checker.AddOperations(segment.Operations, horizonNs)
		for violations := r.soak.checker.GetViolations(); loggedCount < len(violations); loggedCount++ {
			r.Log.Printf("VIOLATION %s: %s", violations[loggedCount].Kind, violations[loggedCount].Description)
		}
	})
}

// repeatDuringPhases calls run at start, after each sample interval, and at the end of the phases.
func (r *run) repeatDuringPhases(ctx context.Context, start time.Time, run func()) {
	duration, interval := r.Workload.GetDuration(), r.getSampleInterval()
	for offset := time.Duration(0); offset < duration+interval; offset += interval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(start.Add(min(offset, duration)))):
			run()
		}
	}
}

func (r *run) sampleResources(ctx context.Context, start time.Time) (samples []report.ResourceSample) {
	directories, hasDirectories := r.system.(DataDirectories)
	r.repeatDuringPhases(ctx, start, func() {
		sample := report.ResourceSample{Second: time.Since(start).Round(time.Millisecond).Seconds(), Generator: monitor.SampleOwnResources()}
		for replica, pid := range r.system.GetReplicaPIDs() {
			directory := ""
			if hasDirectories {
				directory = directories.GetDataDirectory(replica)
			}
			sample.Replicas = append(sample.Replicas, monitor.SampleResources(pid, directory))
		}
		if samples = append(samples, sample); r.soak != nil {
			highest := sample.GetReplicaMaximum()
			r.Log.Printf("replica maximum: %d MiB resident, %d MiB on disk, %d file descriptors; generator heap: %d MiB",
				highest.MemoryBytes>>20, highest.DiskBytes>>20, highest.FileDescriptorCount, sample.Generator.MemoryBytes>>20)
		}
	})
	return samples
}
