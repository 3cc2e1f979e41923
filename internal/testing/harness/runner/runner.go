// Package runner performs one run: set-up, measured phases with faults, read-back and checks.
package runner

import (
	"context"
	"errors"
	"math"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// startDelay lets the generator, the injector and the monitor reach their first wait.
	startDelay = 50 * time.Millisecond
	// recoveryTimeout bounds the catch-up of restarted and wiped replicas after the last phase.
	recoveryTimeout = 3 * time.Minute
	// heapBytesPerRequest exceeds what a client allocates for a request, on average.
	heapBytesPerRequest = 8 << 10
	maxHeapReserveBytes = 8 << 30
)

// Options configures Run.
type Options struct {
	Workload *workload.Workload
	// Source is what Workload was built from.
	Source workload.Source
	// Directory must be empty.
	Directory string
	// ReplicaCores is the number of cores per replica; 0 pins nothing.
	ReplicaCores int
	// ReadBackSampleSize bounds the keys that are read back although no measured request wrote them.
	ReadBackSampleSize int
	// HistoryPath, if not empty, receives the history.
	HistoryPath string
	// ProfilePath, if not empty, receives a CPU profile of this process during the measured phases.
	ProfilePath string
	Log         *progress.Log
	Share       Share
	// ClosedLoopWorkerCount, if positive, is the number of outstanding requests, and replaces the schedule's times.
	ClosedLoopWorkerCount int
	// IsCapacitySearch repeats the phase at the rates that SearchCapacity selects.
	IsCapacitySearch bool
}

type run struct {
	Options
	runID        [32]byte
	replicaCores [][]int
	system       System
	generator    *generator.Generator
	requests     []generator.Request
	report       *report.Report
	soak         *soak // Nil unless the workload is one.
	// relativePhases holds the phases of a workload with a saturation until that is measured.
	relativePhases []workload.Phase
	// initialCounters were read before the first phase.
	initialCounters report.Counters
}

// Run returns a report if the measured phases ran; later failures are violations in that report.
func Run(ctx context.Context, options Options, startSystem StartSystem) (*report.Report, error) {
	setupStart := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := fault.CheckSupport(options.Workload); err != nil {
		return nil, err
	}
	if options.Workload.IsFleet() {
		return nil, errors.New("this target does not support a workload with a fleet")
	}
	runID, err := options.Share.computeRunID(options.Workload)
	if err != nil {
		return nil, err
	}
	if options.Share.IsSet() {
		options.Workload = options.Workload.BuildGeneratorShare(options.Share.Machine, options.Share.MachineCount)
	}
	environment := Environment{Workload: options.Workload, Directory: options.Directory, Log: options.Log, Share: options.Share}
	if options.ReplicaCores != 0 {
		if environment.ReplicaCores, err = monitor.ReserveCores(options.Workload.ReplicaCount, options.ReplicaCores); err != nil {
			return nil, err
		}
	}
	system, err := startSystem(ctx, environment)
	if err != nil {
		return nil, err
	}
	current := &run{Options: options, runID: runID, replicaCores: environment.ReplicaCores, system: system, report: report.New(options.Workload)}
	if err = current.prepareLoad(ctx); err == nil {
		current.report.SetupSeconds, current.report.ReplicaCores = time.Since(setupStart).Seconds(), options.ReplicaCores
		err = current.measureLoad(ctx)
	}
	if err == nil {
		current.inspectCluster(ctx)
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, errors.Join(err, errors.Join(system.Close()...))
	}
	closed := make(chan []error)
	go func() { closed <- system.Close() }()
	current.checkHistory()
	for _, exit := range <-closed {
		current.report.Violations.Add(checker.ProcessExit, "%v", exit)
	}
	return current.report, nil
}

func (r *run) prepareLoad(ctx context.Context) error {
	dataset, err := generator.NewDataset(r.Workload, r.system.GetCompanies())
	if err != nil {
		return err
	}
	r.generator = generator.New(r.Workload, dataset, r.system, uint16(r.Share.Machine))
	if _, hasChecker := r.system.(HistoryChecker); hasChecker && r.Workload.IsSoak {
		return errors.New("this target does not support is_soak")
	}
	if err := r.generator.CheckSupport(); err != nil {
		return err
	}
	if r.Workload.Saturation != nil {
		r.relativePhases, r.Workload.Phases = r.Workload.Phases, []workload.Phase{r.Workload.BuildSaturationPhase()}
	}
	// The page faults overlap with the set-up, so that the second call only clears its garbage.
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(r.reserveHeap)
	if err := r.system.Prepare(ctx, dataset.Namespaces); err != nil {
		return err
	}
	if err := r.generator.LoadKeys(ctx, r.Log, max(1, r.Share.MachineCount)); err != nil {
		return err
	}
	background.Go(func() {
		if r.Workload.IsSoak {
			r.prepareSoak(ctx)
		} else if r.Workload.Saturation == nil {
			r.requests = r.generator.BuildSchedule()
		}
	})
	err = monitor.RunOnAllCores(r.replicaCores, func() error { return r.system.WarmSessions(ctx, dataset.Namespaces) })
	background.Wait()
	if err != nil {
		return err
	}
	if err := r.generator.StartWatchers(ctx, r.Log); err != nil {
		return err
	}
	r.reserveHeap()
	return r.waitUntilReady(ctx)
}

// reserveHeap keeps page faults out of the measurement. Real hosts have a small heap
// each, while a collection here delays all of them at once.
func (r *run) reserveHeap() {
	start := time.Now()
	runtimeconfig.Reserve(min(uint64(r.Workload.GetExpectedRequestCount())*heapBytesPerRequest, maxHeapReserveBytes))
	r.Log.Printf("reserve the heap: done in %.1fs", time.Since(start).Seconds())
}

func (r *run) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return r.system.WaitUntilReady(ctx)
}

func (r *run) runPhases(ctx context.Context) error {
	r.Share.waitForOtherMachines(ctx)
	initialCounters, err := r.system.ReadCounters(ctx)
	if err != nil {
		return err
	}
	r.initialCounters = initialCounters
	if r.ProfilePath != "" {
		file, err := os.Create(r.ProfilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if r.soak == nil {
		defer runtimeconfig.SuspendCollections()()
	}
	duration := r.Workload.GetDuration()
	r.Log.Printf("run about %.0f requests in %v", r.Workload.GetExpectedRequestCount(), duration)
	start, err := r.Share.GetStartTime()
	if err != nil {
		return err
	}
	var faults []fault.Record
	var usage monitor.Measurement
	var finalCounters report.Counters
	var countersErr error
	var resources []report.ResourceSample
	var group sync.WaitGroup
	group.Go(func() { faults = fault.NewInjector(r.Workload, r.system, r.Log).Run(ctx, start) })
	group.Go(func() {
		usage = monitor.MeasureUsage(ctx, start, duration, r.system.GetReplicaPIDs)
		finalCounters, countersErr = r.system.ReadCounters(ctx)
	})
	group.Go(func() { resources = r.sampleResources(ctx, start) })
	switch {
	case r.soak != nil:
		err = r.runSoak(ctx, start)
	case r.ClosedLoopWorkerCount > 0:
		r.requests, err = r.generator.RunClosedLoop(ctx, r.requests, start, r.ClosedLoopWorkerCount)
	default:
		err = r.generator.RunSchedule(ctx, r.Log, r.requests, start)
	}
	group.Wait()
	if err != nil {
		return err
	}

	usage.AddSpinTimes(r.generator.GetSpinTimes(), duration)
	if r.report.Resources = resources; r.soak != nil {
		r.soak.report.Finish(usage)
		r.report.AddFlatness()
	} else {
		r.report.AddMeasurements(r.Workload.Phases, r.requests, usage)
	}
	r.report.ErrorCounts = r.generator.GetErrorCounts()
	if r.report.Coverage.UnstartedWatcherCount = r.generator.GetUnstartedWatcherCount(); r.report.Coverage.UnstartedWatcherCount > 0 {
		r.report.Violations.Add(checker.IncompleteCheck, "%d watchers did not start within their phase", r.report.Coverage.UnstartedWatcherCount)
	}
	if countersErr != nil {
		r.Log.Printf("the counters of the report are zero: %v", countersErr)
	} else {
		r.report.Counters = finalCounters.Subtract(initialCounters)
	}
	r.report.AddFaults(faults)
	if r.Workload.RewriteWorkerCount > 0 {
		r.report.AddRewrite(r.generator.GetRewrite())
	}
	r.report.AddVerdicts(r.Workload, countersErr == nil)
	return nil
}

// inspectCluster does the checks that need a running cluster.
func (r *run) inspectCluster(ctx context.Context) {
	violations, coverage := &r.report.Violations, &r.report.Coverage
	r.Log.Printf("wait until every replica serves")
	if err := r.waitUntilReady(ctx); err != nil {
		violations.Add(checker.NoRecovery, "%v", err)
	}
	// A rule may apply to a fault only during the recovery, and a request may fail after its phase.
	if counters, err := r.system.ReadCounters(ctx); err == nil {
		r.report.RuleCounts = counters.Subtract(r.initialCounters).RuleCounts
	}
	writtenCount, sampledCount, err := r.generator.ReadBack(ctx, r.Log, r.ReadBackSampleSize)
	if err != nil {
		violations.Add(checker.IncompleteCheck, "%v", err)
	} else {
		coverage.ReadBackWrittenKeyCount, coverage.ReadBackSampledKeyCount = writtenCount, sampledCount
	}
	r.auditReceipts(ctx)
}

func (r *run) auditReceipts(ctx context.Context) {
	receiptCount, violations, err := r.system.AuditReceipts(ctx)
	if err != nil {
		violations.Add(checker.IncompleteCheck, "audit the receipts: %v", err)
	}
	r.report.Coverage.ReceiptCount += receiptCount
	r.report.Violations.Merge(violations)
}

func (r *run) checkOperations(operations []history.Operation) {
	r.Log.Printf("check %d operations", len(operations))
	start := time.Now()
	var result checker.Result
	switch system, hasChecker := r.system.(HistoryChecker); {
	case hasChecker:
		result = system.CheckHistory(operations)
	case r.soak != nil:
		r.soak.checker.AddOperations(operations, math.MaxInt64)
		result = r.soak.checker.Finish()
	default:
		result = checker.Check(operations, checker.Options{})
	}
	coverage := &r.report.Coverage
	coverage.CheckSeconds, coverage.HistoryOperationCount, coverage.UnknownWriteCount = time.Since(start).Seconds(), result.CheckedOperationCount, result.UnknownWriteCount
	coverage.PorcupineKeyCount, coverage.PorcupineOperationCount = result.PorcupineKeyCount, result.PorcupineOperationCount
	coverage.ListedKeyCount, r.report.Watches = result.ListedKeyCount, report.SummarizeWatches(result.WatcherCount, result.DeliveryHistogram)
	r.report.Violations = append(r.report.Violations, result.Violations...)
}

func (r *run) checkHistory() {
	operations := r.generator.GetOperations()
	if r.Share.IsSet() {
		r.report.Coverage.IsHistoryUnchecked = true // It holds values that other machines wrote.
	} else {
		r.checkOperations(operations)
	}
	r.report.CheckAnsweredCount(r.Workload)
	if r.HistoryPath != "" {
		if err := (&history.History{RunID: r.runID, Operations: operations}).Save(r.HistoryPath); err != nil {
			r.report.Violations.Add(checker.IncompleteCheck, "save the history: %v", err)
		}
	}
}
