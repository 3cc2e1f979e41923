package consortium

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// checkStepDuration is how much of the history is checked at a time.
const checkStepDuration = 5 * time.Second

// Merge checks the measurements that all machines of one run have left in directories, and returns the report.
func Merge(ctx context.Context, directories []string, clockError time.Duration, log *progress.Log) (*report.Report, error) {
	machines, segmentPaths, err := loadMachines(directories)
	if err != nil {
		return nil, err
	}
	first := machines[0]
	definition, err := first.Source.BuildWorkload()
	if err != nil {
		return nil, err
	}
	if err := checkPlacements(definition, machines); err != nil {
		return nil, err
	}
	merged, faults := report.New(definition), mergeFaults(machines)
	merged.RateScale, merged.ReplicaCores = cmp.Or(first.Source.Variant.RateScale, 1), first.ReplicaCores
	merged.Fleet = &report.Fleet{Variant: first.Source.Variant, HostCount: *definition.HostCount, Packets: first.Packets}
	if first.Counters != nil {
		merged.Counters = *first.Counters
	}
	tally := report.NewFleetTally(definition, faults, first.Primaries, first.Traffic)
	for _, next := range machines {
		addMachine(merged, next)
		tally.AddUsage(next.Placements, next.Usage)
	}
	log.Printf("check the history of %d generators", len(segmentPaths))
	if err := checkSegments(ctx, segmentPaths, first.StartTime, clockError, merged, tally); err != nil {
		return nil, err
	}
	tally.FillReport(merged)
	merged.AddFaults(faults)
	checkCoverage(definition, merged)
	merged.AddVerdicts(definition, first.Counters != nil)
	return merged, nil
}

func loadMachines(directories []string) (machines []*machineResult, segmentPaths []string, err error) {
	for _, directory := range directories {
		path, loaded := filepath.Join(directory, resultFile), &machineResult{}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		if err := json.Unmarshal(content, loaded); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		machines = append(machines, loaded)
		if !reflect.DeepEqual(loaded.Source, machines[0].Source) || !loaded.StartTime.Equal(machines[0].StartTime) {
			return nil, nil, fmt.Errorf("%s has another workload, variant or start time than %s", directory, directories[0])
		}
		for _, placement := range loaded.Placements {
			if placement.Role == fleet.GeneratorRole {
				segmentPaths = append(segmentPaths, formatSegmentPath(directory, placement))
			}
		}
	}
	return machines, segmentPaths, nil
}

func checkPlacements(definition *workload.Workload, machines []*machineResult) error {
	runCounts := map[fleet.Placement]int{}
	for _, next := range machines {
		for _, placement := range next.Placements {
			runCounts[placement]++
		}
	}
	for _, placement := range fleet.ListPlacements(definition) {
		if runCounts[placement] != 1 {
			return fmt.Errorf("%d of the directories ran %s, expected exactly one", runCounts[placement], placement.Name)
		}
	}
	return nil
}

// mergeFaults adds up each fault's effects on all machines.
func mergeFaults(machines []*machineResult) []fault.Record {
	records := append([]fault.Record{}, machines[0].Faults...)
	for _, next := range machines[1:] {
		for index, other := range next.Faults {
			record := &records[index]
			if !slices.Equal(record.Targets, other.Targets) {
				record.Errors = append(record.Errors, fmt.Sprintf("another machine resolved the targets %v", other.Targets))
			}
			record.EffectCount += other.EffectCount
			record.ApplyMs, record.Errors = max(record.ApplyMs, other.ApplyMs), append(record.Errors, other.Errors...)
			if record.Details == nil {
				record.Details = map[string]int{}
			}
			for name, count := range other.Details {
				record.Details[name] += count
			}
		}
	}
	return records
}

func addMachine(merged *report.Report, next *machineResult) {
	merged.Violations.Merge(next.Violations)
	merged.SetupSeconds = max(merged.SetupSeconds, next.SetupSeconds)
	merged.Fleet.ReplicaDescriptorCountMax = max(merged.Fleet.ReplicaDescriptorCountMax, next.ReplicaDescriptorCount)
	merged.Coverage.ReceiptCount += next.Coverage.ReceiptCount
	merged.Coverage.ReadBackWrittenKeyCount += next.Coverage.ReadBackWrittenKeyCount
	merged.Coverage.ReadBackSampledKeyCount += next.Coverage.ReadBackSampledKeyCount
	merged.Coverage.UnstartedWatcherCount += next.Coverage.UnstartedWatcherCount
	if merged.ErrorCounts == nil {
		merged.ErrorCounts = map[string]int{}
	}
	for message, count := range next.ErrorCounts {
		merged.ErrorCounts[message] += count
	}
}

// checkSegments passes the history once through all checkers and tally. It decodes a step while it checks the last.
func checkSegments(
	ctx context.Context, paths []string, start time.Time, clockError time.Duration, merged *report.Report, tally *report.FleetTally,
) error {
	checkStart := time.Now()
	operations := checker.NewStream(checker.Options{ClockError: clockError})
	watches := checker.NewWatchStream(clockError, func(delivery checker.WatchDelivery) { tally.AddDelivery(delivery, start) })
	var access checker.AccessResult
	var step sync.WaitGroup
	for segment, err := range history.MergeSegmentFiles(paths, checkStepDuration) {
		step.Wait()
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		step.Go(func() { operations.AddOperations(segment.Operations, segment.HorizonNs) })
		step.Go(func() {
			access.CheckAccess(segment.AccessEvents)
			watches.AddSegment(segment)
			for _, timing := range segment.Timings {
				tally.AddTiming(timing)
			}
		})
	}
	step.Wait()
	result, coverage := operations.Finish(), &merged.Coverage
	merged.Violations = slices.Concat(merged.Violations, result.Violations, watches.Violations, access.Violations)
	if merged.Violations == nil {
		merged.Violations = checker.Violations{}
	}
	coverage.HistoryOperationCount, coverage.UnknownWriteCount = result.CheckedOperationCount, result.UnknownWriteCount
	coverage.PorcupineKeyCount, coverage.PorcupineOperationCount = result.PorcupineKeyCount, result.PorcupineOperationCount
	coverage.CheckSeconds = time.Since(checkStart).Seconds()
	merged.Watches.WatcherCount, merged.Watches.DeliveryCount = watches.WatcherCount, watches.DeliveryCount
	merged.Fleet.RevokedWorkloadCount, merged.Fleet.DeniedAttemptCount = access.RevocationCount, access.DenialCount
	return nil
}

// checkCoverage adds a violation for each check that had too little to check.
func checkCoverage(definition *workload.Workload, merged *report.Report) {
	merged.CheckAnsweredCount(definition)
	if count := merged.Coverage.UnstartedWatcherCount; count > 0 {
		merged.Violations.Add(checker.IncompleteCheck, "%d watchers never started", count)
	}
	period := definition.WorkloadRevocationPeriod.Duration
	if period > 0 && period/2 < definition.GetDuration() && min(merged.Fleet.RevokedWorkloadCount, merged.Fleet.DeniedAttemptCount) == 0 {
		merged.Violations.Add(checker.IncompleteCheck, "no workload was revoked and then denied")
	}
}
