package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/harness/generator"
	"github.com/rivenmoor/heptad/internal/harness/report"
	"github.com/rivenmoor/heptad/internal/harness/workload"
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
	return r.measureSaturation(ctx, capacity)
}

// measureSaturation finds the throughput regardless of latency, with a closed loop on the same cluster.
func (r *run) measureSaturation(ctx context.Context, capacity *report.Capacity) error {
	for index := 0; index < len(saturationWorkerCounts); {
		r.Workload.Seed++
		rate := r.Workload.Phases[0].Rate
		if err := errors.Join(r.Workload.ScaleRates(max(1, saturationRateMargin*capacity.SaturationRate/rate)), r.waitUntilReady(ctx)); err != nil {
			return err
		}
		requests := r.generator.BuildSchedule()
		r.Log.Printf("keep %d requests outstanding", saturationWorkerCounts[index])
		sent, err := r.generator.RunClosedLoop(ctx, requests, time.Now(), saturationWorkerCounts[index])
		capacity.AddSaturation(saturationWorkerCounts[index], sent)
		// A loop that exhausts its schedule is repeated with a longer one, unless its requests failed.
		switch isExhausted := errors.Is(err, generator.ErrScheduleExhausted); {
		case err != nil && !isExhausted:
			return err
		case !isExhausted || capacity.SaturationRate <= r.Workload.Phases[0].Rate:
			index++
		}
	}
	return nil
}
