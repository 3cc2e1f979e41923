package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	maxSearchStepCount = 10
	// searchPrecision is the ratio of the lowest failed rate to the highest passed rate that ends a search.
	searchPrecision = 1.1
	// saturationRateMargin sizes the schedule of a closed loop, relative to the highest throughput so far.
	saturationRateMargin = 1.6
)

// saturationWorkerCounts are the numbers of outstanding requests with which the saturation is measured.
var saturationWorkerCounts = []int{1024, 4096}

// CheckLoadMode returns an error if the workload does not suit a closed loop or a capacity search.
func (o *Options) CheckLoadMode() error {
	phase := o.Workload.Phases[0]
	switch {
	case o.ClosedLoopWorkerCount < 0:
		return fmt.Errorf("--closed-loop is %d, expected no negative number", o.ClosedLoopWorkerCount)
	case o.Workload.IsSoak && (o.ClosedLoopWorkerCount > 0 || o.IsCapacitySearch || o.HistoryPath != ""):
		return errors.New("is_soak excludes --closed-loop, --search-capacity and --history")
	case o.ClosedLoopWorkerCount == 0 && !o.IsCapacitySearch:
		return nil
	case o.ClosedLoopWorkerCount > 0 && o.IsCapacitySearch:
		return errors.New("--closed-loop and --search-capacity are mutually exclusive")
	case o.Workload.Saturation != nil || o.Workload.RewriteWorkerCount > 0:
		return errors.New("--closed-loop and --search-capacity exclude saturation and rewrite_worker_count")
	case o.Share.IsSet() || len(o.Workload.Faults) > 0 || len(o.Workload.Phases) > 1 || *phase.EndRate != phase.Rate || phase.WatcherCount > 0 || phase.ReconnectFraction > 0:
		return errors.New("--closed-loop and --search-capacity require one machine and one phase, without faults, end_rate, watcher_count or reconnect_fraction")
	}
	return nil
}

// SearchCapacity doubles or halves the rate of definition until one step is within limits and one is
// not, and then bisects. It changes the rate and the seed of definition between calls of measureStep.
func SearchCapacity(definition *workload.Workload, measureStep func() (*report.Report, error)) (*report.Capacity, error) {
	capacity := &report.Capacity{}
	passedRate, failedRate := 0.0, math.Inf(1)
	for {
		result, err := measureStep()
		if err != nil {
			return nil, err
		}
		rate := definition.Phases[0].Rate
		step := report.CapacityStep{Rate: rate, Classes: result.Classes, ReplicaCPUCoresMax: result.ReplicaCPUCoresMax, GeneratorLagP99Ms: result.GeneratorLagP99Ms}
		capacity.Steps = append(capacity.Steps, step)
		if step.IsWithinLimits() {
			passedRate, capacity.Best = rate, &step
		} else {
			failedRate = rate
		}
		nextRate := math.Sqrt(passedRate * failedRate)
		if passedRate == 0 {
			nextRate = rate / 2
		} else if math.IsInf(failedRate, 1) {
			nextRate = rate * 2
		}
		if len(capacity.Steps) == maxSearchStepCount || failedRate <= passedRate*searchPrecision || nextRate*definition.GetDuration().Seconds() < 1 {
			return capacity, nil
		}
		definition.Seed++
		if err := definition.ScaleRates(nextRate / rate); err != nil {
			return nil, err
		}
	}
}

// measureLoad runs the phases once, or once per step of a capacity search. The report describes the
// last step, and the checks cover all of them.
func (r *run) measureLoad(ctx context.Context) error {
	if r.Workload.Saturation != nil {
		return r.runRelativePhases(ctx)
	}
	if !r.IsCapacitySearch {
		return r.runPhases(ctx)
	}
	initialReport, isFirstStep := *r.report, true
	capacity, err := SearchCapacity(r.Workload, func() (*report.Report, error) {
		if !isFirstStep {
			*r.report, r.requests = initialReport, r.generator.BuildSchedule()
			r.reserveHeap()
			if err := r.waitUntilReady(ctx); err != nil {
				return nil, err
			}
		}
		isFirstStep = false
		return r.report, r.runPhases(ctx)
	})
	if err != nil {
		return err
	}
	r.report.Capacity = capacity
	return r.measureSaturation(ctx, capacity, saturationWorkerCounts)
}

// runRelativePhases measures the saturation rate, and runs the phases at their multiples of it.
func (r *run) runRelativePhases(ctx context.Context) error {
	capacity := &report.Capacity{}
	r.report.Capacity = capacity
	if err := r.measureSaturation(ctx, capacity, r.Workload.Saturation.OutstandingCounts); err != nil {
		return err
	}
	r.Log.Printf("saturation: %.0f op/s", capacity.SaturationRate)
	r.Workload.Phases = r.relativePhases
	if err := r.Workload.ScaleRates(capacity.SaturationRate); err != nil {
		return fmt.Errorf("scale the phases to the saturation rate: %w", err)
	}
	r.requests = r.generator.BuildSchedule()
	if err := r.generator.StartWatchers(ctx, r.Log); err != nil {
		return err
	}
	r.reserveHeap()
	if err := r.waitUntilReady(ctx); err != nil {
		return err
	}
	return r.runPhases(ctx)
}

// measureSaturation finds the throughput regardless of latency, with closed loops on the same cluster.
func (r *run) measureSaturation(ctx context.Context, capacity *report.Capacity, workerCounts []int) error {
	defer runtimeconfig.SuspendCollections()()
	for index := 0; index < len(workerCounts); {
		r.Workload.Seed++
		phase := &r.Workload.Phases[0]
		phase.Rate = max(phase.Rate, saturationRateMargin*capacity.SaturationRate)
		*phase.EndRate = phase.Rate
		if err := r.waitUntilReady(ctx); err != nil {
			return err
		}
		requests := r.generator.BuildSchedule()
		r.Log.Printf("keep %d requests outstanding", workerCounts[index])
		start, usage := time.Now().Add(startDelay), make(chan monitor.Measurement, 1)
		go func() { usage <- monitor.MeasureUsage(ctx, start, phase.Duration.Duration, r.system.GetReplicaPIDs) }()
		sent, err := r.generator.RunClosedLoop(ctx, requests, start, workerCounts[index])
		isExhausted := errors.Is(err, generator.ErrScheduleExhausted)
		if err != nil && !isExhausted {
			return err
		}
		measured, total := &report.Capacity{}, (<-usage).Total
		measured.AddSaturation(workerCounts[index], sent, phase.Duration.Duration, total)
		// A loop that exhausts its schedule is repeated with a longer one, unless its requests failed.
		if isExhausted && measured.SaturationRate > phase.Rate {
			phase.Rate = saturationRateMargin * measured.SaturationRate
			continue
		}
		capacity.AddSaturation(workerCounts[index], sent, phase.Duration.Duration, total)
		index++
	}
	return nil
}
