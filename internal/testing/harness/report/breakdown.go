package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// listedSecondCount is how many of a phase's seconds with the most late operations are listed.
const listedSecondCount = 3

// Breakdown shows where the time of a fleet's phase has gone.
type Breakdown struct {
	Roles    map[fleet.Role]RoleUsage `json:"roles"`
	Machines []MachineUsage           `json:"machines"`
	// Late is by class.
	Late map[string]Lateness `json:"late"`
}

// RoleUsage is what all processes of one role have used.
type RoleUsage struct {
	ProcessCount int     `json:"process_count"`
	CPUCores     float64 `json:"cpu_cores"`
	CPUCoresMax  float64 `json:"cpu_cores_max"`
	// CPUMicroseconds is per answered read or write.
	CPUMicroseconds float64 `json:"cpu_us"`
	RSSBytesMax     int     `json:"rss_bytes_max"`
}

// MachineUsage is what one machine has done, with all its other processes.
type MachineUsage struct {
	// Name is that of its first process.
	Name string `json:"name"`
	monitor.MachineCores
	StealCores       float64 `json:"steal"`
	PacketsPerSecond float64 `json:"packets_per_second"`
	MbitPerSecond    float64 `json:"mbit_per_second"`
}

// Lateness divides the operations of one class that have missed their deadline.
type Lateness struct {
	Count int `json:"count"`
	// ErrorCount have no answer. GeneratorLagCount would have been on time if the generator had sent them on time.
	ErrorCount        int            `json:"error_count"`
	GeneratorLagCount int            `json:"generator_lag_count"`
	ByCompany         map[string]int `json:"by_company"`
	// WorstSeconds has the counts of the seconds of the run in which the most were intended.
	WorstSeconds []SecondCount `json:"worst_seconds"`
}

// SecondCount is a count in one second of the run.
type SecondCount struct {
	Second int `json:"second"`
	Count  int `json:"count"`
}

func (t *intervalTally) countLateOperation(class history.Class, second int) {
	if t.lateCountsBySecond[class] == nil {
		t.lateCountsBySecond[class] = map[int]int{}
	}
	t.lateCountsBySecond[class][second]++
}

func (t *intervalTally) buildLateness(class history.Class) Lateness {
	late, countBySecond := Lateness{ByCompany: map[string]int{}}, t.lateCountsBySecond[class]
	for company, counts := range t.shares {
		if count := counts[class].countLate(); count > 0 {
			late.Count, late.ByCompany[fleet.FormatCompanyName(company)] = late.Count+count, count
		}
		late.ErrorCount += counts[class][unanswered]
		late.GeneratorLagCount += counts[class][lateByGeneratorLag]
	}
	for _, second := range slices.Sorted(maps.Keys(countBySecond)) {
		late.WorstSeconds = append(late.WorstSeconds, SecondCount{Second: second, Count: countBySecond[second]})
	}
	slices.SortStableFunc(late.WorstSeconds, func(a, b SecondCount) int { return cmp.Compare(b.Count, a.Count) })
	late.WorstSeconds = late.WorstSeconds[:min(len(late.WorstSeconds), listedSecondCount)]
	return late
}

func (t *FleetTally) buildBreakdown(interval *intervalTally, answeredCount int) *Breakdown {
	built := &Breakdown{Roles: map[fleet.Role]RoleUsage{}, Late: map[string]Lateness{}}
	duration := interval.end - interval.start
	for _, machine := range t.machines {
		usage := machine.selectUsage(interval.start, interval.end)
		for index, placement := range machine.placements {
			role, process := built.Roles[placement.Role], usage.Replicas[index]
			role.ProcessCount++
			role.CPUCores += process.CPUCores
			role.CPUCoresMax, role.RSSBytesMax = max(role.CPUCoresMax, process.CPUCores), max(role.RSSBytesMax, process.RSSBytes)
			role.CPUMicroseconds = role.CPUCores * float64(duration.Microseconds()) / float64(max(1, answeredCount))
			built.Roles[placement.Role] = role
		}
		built.Machines = append(built.Machines, MachineUsage{
			Name: machine.placements[0].Name, MachineCores: usage.Machine, StealCores: usage.StealCores,
			PacketsPerSecond: float64(usage.NetworkPacketCount) / duration.Seconds(),
			MbitPerSecond:    float64(usage.NetworkBytes) * 8e-6 / duration.Seconds(),
		})
	}
	for class := range history.ClassCount {
		if late := interval.buildLateness(class); late.Count > 0 {
			built.Late[class.String()] = late
		}
	}
	return built
}

// writeBreakdown writes the percentiles of each class, and one row per role, machine and class with late operations.
func (p *Phase) writeBreakdown(output io.Writer) {
	for class := range history.ClassCount {
		if latency := p.LatencyByClass[class.String()]; latency.Count > 0 {
			fmt.Fprintf(output, "  %-12s %9d; floor %.0f, p50 %s, p90 %s, p99 %s, p99.9 %s ms%s\n", class, latency.Count,
				latency.FloorMs, formatRounded(latency.P50Ms), formatRounded(latency.P90Ms), formatRounded(latency.P99Ms),
				formatRounded(latency.P999Ms), p.Breakdown.Late[class.String()])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.Breakdown.Roles)) {
		role := p.Breakdown.Roles[name]
		fmt.Fprintf(output, "  %-12s %9d; %.2f cores, %.1f µs per operation; largest %.2f cores, %d MiB\n",
			name, role.ProcessCount, role.CPUCores, role.CPUMicroseconds, role.CPUCoresMax, role.RSSBytesMax>>20)
	}
	fmt.Fprintf(output, "  %.1f packets and %.0f bytes sent per operation\n  %-24s %6s %6s %10s %5s %5s %5s %9s %6s\n",
		p.Cost.NetworkPacketCount, p.Cost.NetworkBytes,
		"cores of the machine of", "user", "system", "interrupts", "disk", "idle", "steal", "packets/s", "Mbit/s")
	for _, m := range p.Breakdown.Machines {
		fmt.Fprintf(output, "  %-24s %6.2f %6.2f %10.2f %5.2f %5.2f %5.2f %9.0f %6.0f\n",
			m.Name, m.User, m.System, m.Interrupts, m.DiskWait, m.Idle, m.StealCores, m.PacketsPerSecond, m.MbitPerSecond)
	}
}

// String returns a clause for the end of a line, or nothing if no operation was late.
func (l Lateness) String() string {
	if l.Count == 0 {
		return ""
	}
	var seconds []string
	for _, worst := range l.WorstSeconds {
		seconds = append(seconds, fmt.Sprintf("%d in second %d", worst.Count, worst.Second))
	}
	return fmt.Sprintf("; %d late: %d errors, %d by the generator's lag; %s",
		l.Count, l.ErrorCount, l.GeneratorLagCount, strings.Join(seconds, ", "))
}

func formatRounded(number *float64) string {
	if number == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f", *number)
}
