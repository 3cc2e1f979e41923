package report

import (
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// machineUsage is a measurement with one "replica" for each placement.
type machineUsage struct {
	placements []fleet.Placement
	monitor.Measurement
}

// selectUsage is SelectInterval with each process's highest memory.
func (m *machineUsage) selectUsage(start, end time.Duration) monitor.Interval {
	usage := m.SelectInterval(start, end)
	for _, second := range m.Seconds[start/time.Second : (end+time.Second-1)/time.Second] {
		for index, process := range second.Replicas {
			usage.Replicas[index].RSSBytes = max(usage.Replicas[index].RSSBytes, process.RSSBytes)
		}
	}
	return usage
}

// AddUsage adds a machine, whose measurement has the processes of placements in the place of replicas.
func (t *FleetTally) AddUsage(placements []fleet.Placement, usage monitor.Measurement) {
	t.machines = append(t.machines, machineUsage{placements, usage})
}

// FillReport sets the latencies and the usage of result.
func (t *FleetTally) FillReport(result *Report) {
	var stallsMs [history.ClassCount][]int32
	for class := range stallsMs {
		stallsMs[class] = computeStallsMs(t.activities[class])
	}
	summarizeInterval := func(interval *intervalTally) (CompanyFigures, Classes, monitor.Interval) {
		figures := interval.buildFigures(stallsMs)
		usage := t.addUsageFigures(&figures, interval.start, interval.end)
		read, write := figures.LatencyByClass[history.ReadClass.String()], figures.LatencyByClass[history.WriteClass.String()]
		return figures, Classes{read.Latency, write.Latency}, usage
	}
	var usage monitor.Measurement
	result.CompanyFigures, result.Classes, usage.Total = summarizeInterval(t.total)
	result.addUsage(usage, t.total.end)
	result.GeneratorLagP99Ms, result.lateness = getPercentileMs(t.lags, 99), t.lateness
	for index, interval := range t.phases {
		figures, classes, usage := summarizeInterval(interval)
		duration, count := interval.end-interval.start, classes.Read.Count+classes.Write.Count
		result.Phases = append(result.Phases, Phase{
			Name: t.definition.Phases[index].Name, Classes: classes, CompanyFigures: figures, RefusalCount: interval.refusalCount,
			Rate: float64(count) / duration.Seconds(), Goodput: float64(classes.GetAnsweredCount()) / duration.Seconds(),
			OnTimeRate: float64(count-classes.Read.LateCount-classes.Write.LateCount) / duration.Seconds(),
			Cost:       computeCost(usage, duration, classes.GetAnsweredCount()),
			Breakdown:  t.buildBreakdown(interval, classes.GetAnsweredCount()),
		})
	}
	for second, interval := range t.seconds {
		figures, classes, usage := summarizeInterval(interval)
		result.Timeline = append(result.Timeline, Second{second, classes, usage, figures})
	}
}

func (t *intervalTally) buildFigures(stallsMs [history.ClassCount][]int32) CompanyFigures {
	figures := CompanyFigures{
		DeadlineShare:  &DeadlineShare{Worst: 1, WorstWithoutLag: 1, ByCompany: map[string]map[string]float64{}},
		LatencyByClass: map[string]ClassLatency{}, LatencyByCompany: map[string]map[string]ClassLatency{},
	}
	for company, countsByClass := range t.shares {
		name, shares, latencies := fleet.FormatCompanyName(company), map[string]float64{}, map[string]ClassLatency{}
		figures.DeadlineShare.ByCompany[name] = shares
		for class := range history.ClassCount {
			counts := countsByClass[class]
			count := counts[onTime] + counts.countLate()
			if count == 0 {
				continue
			}
			shares[class.String()] = float64(counts[onTime]) / float64(count)
			figures.DeadlineShare.Worst = min(figures.DeadlineShare.Worst, shares[class.String()])
			shareWithoutLag := float64(counts[onTime]+counts[lateByGeneratorLag]) / float64(count)
			figures.DeadlineShare.WorstWithoutLag = min(figures.DeadlineShare.WorstWithoutLag, shareWithoutLag)
			if len(t.latencies) > 1 {
				latencies[class.String()] = t.latencies[company][class].buildClassLatency()
				figures.LatencyByCompany[name] = latencies
			}
		}
	}
	for class := range history.ClassCount {
		var all deadlineTally
		for index := range t.latencies {
			all.addTally(&t.latencies[index][class])
		}
		latency := all.buildClassLatency()
		for index := t.start.Milliseconds(); index < min(t.end.Milliseconds(), int64(len(stallsMs[class]))); index++ {
			latency.LongestStallMs = max(latency.LongestStallMs, float64(stallsMs[class][index]))
		}
		figures.LatencyByClass[class.String()] = latency
	}
	return figures
}

// addUsageFigures sets the cores and the egress from start until end, and returns the usage of all machines together.
func (t *FleetTally) addUsageFigures(figures *CompanyFigures, start, end time.Duration) monitor.Interval {
	total := monitor.Interval{Replicas: make([]monitor.Usage, t.definition.ReplicaCount)}
	figures.CPUCores, figures.EgressMbitPerSecond = map[string]float64{}, map[string]float64{}
	figures.GatewayCPUCores = map[string]float64{}
	firstSecond, endSecond := int(start/time.Second), int((end+time.Second-1)/time.Second)
	for _, machine := range t.machines {
		usage := machine.selectUsage(start, end)
		for index, placement := range machine.placements {
			process := usage.Replicas[index]
			if placement.Role == fleet.GeneratorRole {
				total.Generator.CPUCores += process.CPUCores
				total.Generator.RSSBytes += process.RSSBytes
				continue
			}
			figures.CPUCores[fleet.FormatCompanyName(placement.Company)] += process.CPUCores
			if placement.Role == fleet.GatewayRole {
				figures.GatewayCPUCores[fleet.FormatCompanyName(placement.Company)] += process.CPUCores
			}
			if placement.Role == fleet.ReplicaRole {
				total.Replicas[placement.Company] = process
			}
		}
		figures.HarnessCPUCores += usage.Generator.CPUCores
		total.StealCores += usage.StealCores
		total.Machine.AddScaled(usage.Machine, 1)
		total.DiskWriteBytes += usage.DiskWriteBytes
		total.NetworkBytes += usage.NetworkBytes
		total.NetworkPacketCount += usage.NetworkPacketCount
	}
	figures.GeneratorCPUCores = total.Generator.CPUCores
	if t.traffic != nil { // The machine's counters cover only the harness's own network namespace.
		total.NetworkBytes, total.NetworkPacketCount = 0, 0
	}
	for second := firstSecond; second < min(endSecond, len(t.traffic)); second++ {
		sampled := t.seconds[second]
		overlap := (min(end, sampled.end) - max(start, sampled.start)).Seconds() / (sampled.end - sampled.start).Seconds()
		total.NetworkPacketCount += uint64(overlap * float64(t.traffic[second].PacketCount))
		for company, byteCount := range t.traffic[second].EgressBytes {
			total.NetworkBytes += uint64(overlap * float64(byteCount))
			megabits := overlap * float64(byteCount) * 8e-6
			figures.EgressMbitPerSecond[fleet.FormatCompanyName(company)] += megabits / (end - start).Seconds()
		}
	}
	return total
}
