package consortium

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// resultFile holds a machineResult.
	resultFile = "machine.json"
	// startDelay lets the generators build their samplers.
	startDelay            = time.Second
	primarySampleInterval = 200 * time.Millisecond
)

// machineResult is what a machine has measured, besides the segment files of its generators.
type machineResult struct {
	Source       workload.Source
	StartTime    time.Time
	SetupSeconds float64
	ReplicaCores int
	// Placements lists the machine's processes in the order of Usage's replicas.
	Placements []fleet.Placement
	Usage      monitor.Measurement
	// Primaries holds the primary, and Traffic the packets if the network is emulated, for each second.
	Primaries []int
	Traffic   []report.Traffic
	Packets   *wan.Statistics
	// ReplicaDescriptorCount is the most open files of a replica.
	ReplicaDescriptorCount int
	Faults                 []fault.Record
	// Counters is nil if they could not be read.
	Counters    *report.Counters
	Coverage    report.Coverage
	ErrorCounts map[string]int
	Violations  checker.Violations
}

func (m *machine) measurePhases(ctx context.Context) (err error) {
	result := &m.result
	if result.StartTime, err = m.selectStartTime(ctx); err != nil {
		return err
	}
	if delay := time.Since(result.StartTime); delay > 0 {
		return fmt.Errorf("the set-up ended %v after --start-time", delay.Round(time.Millisecond))
	}
	start, duration := runner.ConvertToMonotonic(result.StartTime), m.Workload.GetDuration()
	if _, err := m.sendCommand(fleet.Command{Kind: fleet.StartPhases, StartTime: start}); err != nil {
		return err
	}
	fleet.SleepUntil(ctx, start.Add(-startDelay))
	initialCounters, err := m.ReadCounters(ctx)
	if err != nil {
		return err
	}
	m.Log.Printf("run about %.0f requests in %v", m.Workload.GetExpectedRequestCount(), duration)
	var group sync.WaitGroup
	group.Go(func() { m.followPrimary(ctx, start.Add(duration)) })
	group.Go(func() { result.Faults = fault.NewInjector(m.Workload, m, m.Log).Run(ctx, start) })
	group.Go(func() {
		result.Usage = monitor.MeasureUsage(ctx, start, duration, m.listPIDs)
		if counters, err := m.ReadCounters(ctx); err == nil {
			result.Counters = new(counters.Subtract(initialCounters))
		}
	})
	err = m.sampleSeconds(ctx, start)
	group.Wait()
	for index := range result.Faults {
		result.Faults[index].IsExternal = m.network == nil && m.Workload.Faults[index].IsPacketFault()
	}
	return errors.Join(err, ctx.Err())
}

// listPIDs returns the process ID of each placement, or 0 if it is stopped. Servers are placed before generators.
func (m *machine) listPIDs() (pids []int) {
	for _, next := range m.servers {
		pids = append(pids, next.process.GetPID())
	}
	for _, next := range m.generators {
		pids = append(pids, next.command.Process.Pid)
	}
	return pids
}

func (m *machine) followPrimary(ctx context.Context, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for fleet.SleepUntil(ctx, time.Now().Add(primarySampleInterval)) {
		if primary, hasQuorum := m.ReadPrimary(ctx); hasQuorum {
			m.primary.Store(int64(primary))
		}
	}
}

// sampleSeconds records the primary, the descriptors and the traffic during the phases.
func (m *machine) sampleSeconds(ctx context.Context, start time.Time) (err error) {
	result, duration := &m.result, m.Workload.GetDuration()
	fleet.SleepUntil(ctx, start)
	var initialPackets wan.Statistics
	if m.network != nil {
		m.network.takeTraffic()
		initialPackets, err = m.network.ReadStatistics()
	}
	for offset := time.Duration(0); offset < duration; offset += time.Second {
		fleet.SleepUntil(ctx, start.Add(min(offset+time.Second, duration)))
		result.Primaries = append(result.Primaries, int(m.primary.Load()))
		if m.network != nil {
			result.Traffic = append(result.Traffic, m.network.takeTraffic())
		}
		for _, next := range m.servers {
			if next.Role == fleet.ReplicaRole {
				resources := monitor.SampleResources(next.process.GetPID(), "")
				result.ReplicaDescriptorCount = max(result.ReplicaDescriptorCount, resources.FileDescriptorCount)
			}
		}
	}
	if m.network == nil || err != nil {
		return err
	}
	packets, err := m.network.ReadStatistics()
	result.Packets = new(packets.Subtract(initialPackets))
	return err
}
