package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Fleet describes a run with a fleet as a whole.
type Fleet struct {
	workload.Variant
	HostCount                 int `json:"host_count"`
	ReplicaDescriptorCountMax int `json:"replica_descriptor_count_max"`
	RevokedWorkloadCount      int `json:"revoked_workload_count"`
	DeniedAttemptCount        int `json:"denied_attempt_count"`
	// Packets is set if the network was emulated.
	Packets *wan.Statistics `json:"packets,omitempty"`
}

// CompanyFigures holds a fleet's figures in one interval. Its maps have the names of companies and of classes as keys.
type CompanyFigures struct {
	DeadlineShare *DeadlineShare `json:"deadline_share,omitempty"`
	// EgressMbitPerSecond counts the IP packets to other companies. It is set if the network was emulated.
	EgressMbitPerSecond map[string]float64 `json:"egress_mbit_per_second,omitempty"`
	// CPUCores covers a company's servers, GeneratorCPUCores all hosts, and HarnessCPUCores mainly the emulator.
	CPUCores          map[string]float64 `json:"cpu_cores,omitempty"`
	GeneratorCPUCores float64            `json:"generator_cpu_cores,omitempty"`
	HarnessCPUCores   float64            `json:"harness_cpu_cores,omitempty"`
	// GatewayCPUCores is the gateways' part of CPUCores.
	GatewayCPUCores map[string]float64 `json:"gateway_cpu_cores,omitempty"`
	// LatencyByCompany is omitted in the timeline.
	LatencyByClass   map[string]ClassLatency            `json:"latency_by_class,omitempty"`
	LatencyByCompany map[string]map[string]ClassLatency `json:"latency_by_company,omitempty"`
}

// DeadlineShare holds the fractions of operations that were answered within their deadline. It omits a class
// without operations.
type DeadlineShare struct {
	Worst     float64                       `json:"worst"`
	ByCompany map[string]map[string]float64 `json:"by_company"`
	// WorstWithoutLag is Worst with each latency counted from the actual send, and not from the intended one.
	WorstWithoutLag float64 `json:"worst_without_lag"`
}

// ClassLatency is the latency of one class together with the network's floor.
type ClassLatency struct {
	Latency
	P90Ms *float64 `json:"p90_ms"`
	// FloorMs is the median of the operations' floors.
	FloorMs float64 `json:"floor_ms"`
}

func findMaximum(values map[string]float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	return new(slices.Max(slices.Collect(maps.Values(values))))
}

func (r *Report) addFleetVerdicts(prefix string, figures CompanyFigures, expect workload.FleetExpectations) {
	if figures.DeadlineShare == nil {
		return
	}
	r.AddVerdict(prefix+"worst deadline share", &figures.DeadlineShare.Worst, AtLeast, expect.MinDeadlineShare)
	r.AddVerdict(prefix+"cores of a company", findMaximum(figures.CPUCores), AtMost, expect.MaxCPUCores)
	r.AddVerdict(prefix+"egress of a company", findMaximum(figures.EgressMbitPerSecond), AtMost, expect.MaxEgressMbitPerSecond)
}

// writeTable writes one row for each company.
func (f CompanyFigures) writeTable(output io.Writer, title string, stealCores float64) {
	fmt.Fprintf(output, "%s: worst share %.3f%%, or %.3f%% without the generators' lag; ",
		title, 100*f.DeadlineShare.Worst, 100*f.DeadlineShare.WorstWithoutLag)
	fmt.Fprintf(output, "cores: hosts %.1f, harness %.1f, steal %.2f\n%-5s %5s %8s %6s",
		f.GeneratorCPUCores, f.HarnessCPUCores, stealCores, "", "cores", "gateways", "Mbit/s")
	for class := range history.ClassCount {
		fmt.Fprintf(output, " | %13s %5s %5s %5s", class.String()+"%", "floor", "p50", "p99")
	}
	for company := range len(f.CPUCores) {
		name, egress := fleet.FormatCompanyName(company), "-"
		if rate, isMeasured := f.EgressMbitPerSecond[name]; isMeasured {
			egress = formatRounded(&rate)
		}
		fmt.Fprintf(output, "\n%-5s %5.2f %8.2f %6s", name, f.CPUCores[name], f.GatewayCPUCores[name], egress)
		for class := range history.ClassCount {
			latency, share := f.LatencyByCompany[name][class.String()], "-"
			if latency.Count > 0 {
				share = fmt.Sprintf("%.3f", 100*f.DeadlineShare.ByCompany[name][class.String()])
			}
			fmt.Fprintf(output, " | %13s %5.0f %5s %5s", share, latency.FloorMs, formatRounded(latency.P50Ms), formatRounded(latency.P99Ms))
		}
	}
	fmt.Fprintln(output)
}

func (r *Report) writeFleetSummary(output io.Writer) {
	for _, phase := range r.Phases {
		if len(r.Phases) > 1 {
			phase.writeTable(output, "phase "+phase.Name, phase.Cost.StealCores)
		}
		phase.writeBreakdown(output)
	}
	r.writeTable(output, fmt.Sprintf("all phases, %d hosts", r.Fleet.HostCount), r.Cost.StealCores)
	if r.Fleet.OmitsGateways {
		fmt.Fprintln(output, "gateways and their faults are omitted")
	}
	if packets := r.Fleet.Packets; packets != nil {
		fmt.Fprintf(output, "packets: %d delivered, %d lost, %d over a link's bandwidth; the emulator was late for %d and dropped %d\n",
			packets.DeliveredCount, packets.LostCount, packets.QueueDropCount, packets.LateCount, packets.OverflowCount)
	}
	fmt.Fprintf(output, "%d workloads were revoked, and %d attempts denied\n", r.Fleet.RevokedWorkloadCount, r.Fleet.DeniedAttemptCount)
}
