package report

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// timingsSuffix is appended to a report's path for the file of its request times.
	timingsSuffix = ".timings"
	// clientRulePrefix marks the entries of RuleCounts that a generator counts. It reads the others from the replicas.
	clientRulePrefix = "client."
)

// timings holds what the percentiles and stalls of several generators are computed from.
type timings struct {
	FormatVersion         int
	Machine, MachineCount int
	StartTime             time.Time
	Phases                []workload.Phase
	Requests              []generator.Request
}

// SaveTimings writes the request times of one generator of a run on separate machines beside its report.
func (r *Report) SaveTimings(reportPath string, machine, machineCount int, startTime time.Time) error {
	file, err := os.Create(reportPath + timingsSuffix)
	if err != nil {
		return err
	}
	content := timings{FormatVersion: formatVersion, Machine: machine, MachineCount: machineCount, StartTime: startTime, Requests: r.requests}
	for _, phase := range r.phases {
		content.Phases = append(content.Phases, workload.Phase{Name: phase.Name, Duration: phase.Duration, ReconnectFraction: phase.ReconnectFraction})
	}
	return errors.Join(gob.NewEncoder(file).Encode(content), file.Close())
}

func loadShare(reportPath string) (*Report, *timings, error) {
	part, err := Load(reportPath)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.Open(reportPath + timingsSuffix)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	times := &timings{}
	if err := gob.NewDecoder(file).Decode(times); err != nil {
		return nil, nil, fmt.Errorf("decode the timings of %s: %w", reportPath, err)
	}
	if part.FormatVersion != formatVersion || times.FormatVersion != formatVersion {
		return nil, nil, fmt.Errorf("%s and its timings have format versions %d and %d, expected %d", reportPath, part.FormatVersion, times.FormatVersion, formatVersion)
	}
	return part, times, nil
}

// Merge returns the report of a run on separate machines, from the report of each of its generators.
// Latencies and stalls cover all requests, and usage is that of the busiest generator.
func Merge(reportPaths []string) (*Report, error) {
	var merged *Report
	var first *timings
	var requests []generator.Request
	var usage monitor.Measurement
	pathByMachine := map[int]string{}
	for _, path := range reportPaths {
		part, times, err := loadShare(path)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged, first = New(&workload.Workload{Name: part.Workload, Seed: part.Seed, KeyCount: part.Coverage.KeyCount}), times
			merged.RateScale, merged.RuleCounts, merged.ErrorCounts = part.RateScale, map[string]uint64{}, map[string]int{}
		}
		switch {
		case times.MachineCount != len(reportPaths):
			return nil, fmt.Errorf("%s is from a run with %d generators, but %d reports were given", path, times.MachineCount, len(reportPaths))
		case !times.StartTime.Equal(first.StartTime) || part.Workload != merged.Workload:
			return nil, fmt.Errorf("%s and %s are from different runs", reportPaths[0], path)
		case pathByMachine[times.Machine] != "":
			return nil, fmt.Errorf("%s and %s are both from machine %d", pathByMachine[times.Machine], path, times.Machine)
		}
		pathByMachine[times.Machine] = path
		for _, request := range times.Requests {
			request.Session = request.Session*uint32(times.MachineCount) + uint32(times.Machine) // Each generator numbers its own from 0.
			requests = append(requests, request)
		}
		merged.addCounts(part)
		if part.Usage.Generator.CPUCores >= usage.Total.Generator.CPUCores {
			usage = monitor.Measurement{Total: part.Usage}
			for _, second := range part.Timeline {
				usage.Seconds = append(usage.Seconds, second.Interval)
			}
		}
	}
	if merged == nil {
		return nil, errors.New("no report was given")
	}
	slices.SortFunc(requests, func(a, b generator.Request) int { return cmp.Compare(a.IntendedTime, b.IntendedTime) })
	if len(first.Phases) == 0 {
		return nil, fmt.Errorf("the timings of %s have no phase", reportPaths[0])
	}
	merged.AddMeasurements(first.Phases, requests, usage)
	return merged, nil
}

func (r *Report) addCounts(part *Report) {
	r.Violations = append(r.Violations, part.Violations...)
	r.Faults = append(r.Faults, part.Faults...)
	r.CheckedOperationCount += part.CheckedOperationCount
	r.SetupSeconds = max(r.SetupSeconds, part.SetupSeconds)
	r.ViewChangeCount = max(r.ViewChangeCount, part.ViewChangeCount)
	r.EpochCount = max(r.EpochCount, part.EpochCount)
	r.TLSHandshakeCount = max(r.TLSHandshakeCount, part.TLSHandshakeCount)
	for name, count := range part.RuleCounts {
		if strings.HasPrefix(name, clientRulePrefix) {
			r.RuleCounts[name] += count
		} else {
			r.RuleCounts[name] = max(r.RuleCounts[name], count)
		}
	}
	for message, count := range part.ErrorCounts {
		r.ErrorCounts[message] += count
	}
	r.Coverage.ReceiptCount += part.Coverage.ReceiptCount
	// Generators may read back the same keys, so these are lower bounds.
	r.Coverage.ReadBackWrittenKeyCount = max(r.Coverage.ReadBackWrittenKeyCount, part.Coverage.ReadBackWrittenKeyCount)
	r.Coverage.ReadBackSampledKeyCount = max(r.Coverage.ReadBackSampledKeyCount, part.Coverage.ReadBackSampledKeyCount)
	r.Coverage.IsHistoryUnchecked = r.Coverage.IsHistoryUnchecked || part.Coverage.IsHistoryUnchecked
}
