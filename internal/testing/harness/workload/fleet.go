package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The actions on sites, links, disks and gateways.
const (
	// SiteLoss drops the site's packets and suspends its servers. Its hosts restart in their second site over
	// Fault.MoveDuration, with new logins and empty caches, and stay there. The report excludes them until then.
	SiteLoss Action = "site_loss"
	// Link makes the company's link lose 2% of its packets (ModeLoss), or nine tenths of its bandwidth
	// (ModeBandwidth).
	Link Action = "link"
	// SlowDisk makes each sync take 100 ms longer.
	SlowDisk Action = "slow_disk"
	// KillGateway kills the company's first gateway, and starts it again after Fault.Duration.
	KillGateway Action = "kill_gateway"
	// ByzantineGateway makes the company's first gateway apply Fault.Mode to each packet: drop, delay (up to 500 ms),
	// replay, reorder, forge, or by default mixed, which draws one of them or none.
	ByzantineGateway Action = "byzantine_gateway"
)

// The values of Fault.Mode for Link.
const (
	ModeLoss      = "loss"
	ModeBandwidth = "bandwidth"
)

const (
	maxGatewayCount = 8
	maxLoginRate    = 100_000
	// maxDeadlineMs is the timeout of a request.
	maxDeadlineMs = 10_000
	minPeriod     = 10 * time.Millisecond
)

// HostNamespaces counts the namespaces of each host: those of its company, and those that all companies may use.
// The shared ones are drawn by Zipf 0.99 from a tenth of all namespaces.
type HostNamespaces struct {
	Own    int `json:"own"`
	Shared int `json:"shared"`
}

// DeadlinesMs holds the deadline of each class of operation.
type DeadlinesMs struct {
	Read        float64 `json:"read"`
	Write       float64 `json:"write"`
	FirstSecret float64 `json:"first_secret"`
	Watch       float64 `json:"watch"`
}

// FleetExpectations holds bounds on the worst company, in a run or in a phase.
type FleetExpectations struct {
	MinDeadlineShare       *float64 `json:"min_deadline_share"`
	MaxCPUCores            *float64 `json:"max_cpu_cores"`
	MaxEgressMbitPerSecond *float64 `json:"max_egress_mbit_per_second"`
}

// IsFleet reports whether the workload has a field that only package fleet implements.
func (w *Workload) IsFleet() bool {
	hasTopology := w.Sites != nil || w.Network != nil || w.GatewayCount != 0
	hasPopulation := w.CompanyWeights != nil || w.HostNamespaces != nil
	hasPeriod := w.BroadcastPeriod.Duration != 0 || w.WorkloadRevocationPeriod.Duration != 0
	hasLogins := slices.ContainsFunc(w.Phases, func(phase Phase) bool {
		return phase.LoginRate != 0 || phase.NewClientFraction != 0
	})
	return hasTopology || hasPopulation || hasPeriod || hasLogins || w.DeadlinesMs != nil
}

// GetDeadlinesMs returns DeadlinesMs or its default.
func (w *Workload) GetDeadlinesMs() DeadlinesMs {
	if w.DeadlinesMs == nil {
		return DeadlinesMs{Read: 150, Write: 300, FirstSecret: 1000, Watch: 1000}
	}
	return *w.DeadlinesMs
}

// GetCompanyShares returns each company's fraction of the hosts, sessions, namespaces and load.
func (w *Workload) GetCompanyShares() []float64 {
	shares := slices.Clone(w.CompanyWeights)
	if shares == nil {
		shares = slices.Repeat([]float64{1}, w.ReplicaCount)
	}
	total := 0.0
	for _, weight := range shares {
		total += weight
	}
	for company := range shares {
		shares[company] /= total
	}
	return shares
}

// IsPacketFault reports whether, in a fleet, the fault acts only on packets.
func (f *Fault) IsPacketFault() bool {
	return f.Action == Link || f.Action == Partition || f.Action == Heal
}

// Further modes of ByzantineGateway. ModeMixed, the default, draws one of the others, or none, for each packet.
const (
	ModeReorder = "reorder"
	ModeMixed   = "mixed"
)

// ByzantineGatewayModes lists the modes of ByzantineGateway.
var ByzantineGatewayModes = []string{ModeDrop, ModeDelay, ModeReplay, ModeReorder, ModeForge, ModeMixed}

func isGatewayFault(fault Fault) bool {
	return fault.Action == KillGateway || fault.Action == ByzantineGateway
}

func (w *Workload) validateFleet() error {
	for index, fault := range w.listPossibleFaults() {
		if err := w.validateFleetFault(fault); err != nil {
			return fmt.Errorf("faults[%d]: action %q %w", index, fault.Action, err)
		}
	}
	if err := w.validateFleetExpectations(); err != nil || !w.IsFleet() {
		return err
	}
	if w.IsSoak || w.Saturation != nil || w.RewriteWorkerCount > 0 || w.NewProcessPeriod > 0 || w.MaxVersions > 0 {
		return errors.New("a fleet excludes is_soak, saturation, rewrite_worker_count, new_process_period and max_versions")
	}
	errs := []error{
		checkRange("gateway_count", w.GatewayCount, 0, maxGatewayCount),
		checkRange("host_count", *w.HostCount, w.ReplicaCount, w.SessionCount),
		checkRange("namespace_count", *w.NamespaceCount, 2*w.ReplicaCount, w.KeyCount),
		validatePeriod("broadcast_period", w.BroadcastPeriod),
		validatePeriod("workload_revocation_period", w.WorkloadRevocationPeriod),
		w.validateCompanyWeights(), w.HostNamespaces.validate(), w.GetDeadlinesMs().validate(), w.validateSites(),
	}
	for index := range w.Phases {
		if err := w.Phases[index].validateInFleet(); err != nil {
			errs = append(errs, fmt.Errorf("phases[%d]: %w", index, err))
		}
	}
	return getFirstError(errs...)
}

func (w *Workload) listPossibleFaults() []Fault {
	if w.RandomFaults == nil {
		return w.Faults
	}
	return slices.Concat(w.Faults, w.RandomFaults.Choices)
}

func (w *Workload) validateFleetFault(fault Fault) error {
	hasOneTarget := fault.Target != nil && fault.Target.Role != RoleAll && len(fault.Target.Indexes) <= 1
	needsNetwork := fault.Action == Link || (w.IsFleet() && fault.IsPacketFault())
	switch {
	case isGatewayFault(fault) && w.GatewayCount == 0:
		return errors.New("requires gateway_count")
	case fault.Action == SiteLoss && (len(w.Sites) < 2 || !hasOneTarget):
		return errors.New("requires at least two sites and exactly one target")
	case needsNetwork && w.Network == nil:
		return errors.New("requires network")
	case w.IsFleet() && slices.Contains([]Action{Proxy, ClientFlood, ByzantineClient, Throttle}, fault.Action):
		return errors.New("is not supported in a fleet")
	case w.IsFleet() && fault.HostCount > 0:
		return errors.New("takes no host_count in a fleet")
	}
	return nil
}

func (w *Workload) validateFleetExpectations() error {
	all := []FleetExpectations{w.Expect.FleetExpectations}
	for _, phase := range w.Phases {
		all = append(all, phase.Expect.FleetExpectations)
	}
	for _, expect := range all {
		if expect.MaxEgressMbitPerSecond != nil && w.Network == nil {
			return errors.New("expect.max_egress_mbit_per_second requires network")
		}
		if expect != (FleetExpectations{}) && !w.IsFleet() {
			return errors.New("expect.min_deadline_share and expect.max_cpu_cores require deadlines_ms")
		}
	}
	return nil
}

func validatePeriod(field string, period Duration) error {
	if period.Duration == 0 {
		return nil
	}
	return checkRange(field, period.Duration, minPeriod, 24*time.Hour)
}

func (w *Workload) validateCompanyWeights() error {
	if w.CompanyWeights == nil {
		return nil
	}
	if len(w.CompanyWeights) != w.ReplicaCount || slices.Min(w.CompanyWeights) <= 0 {
		return fmt.Errorf("company_weights is %v, expected %d positive numbers", w.CompanyWeights, w.ReplicaCount)
	}
	return validateWeights("company_weights", w.CompanyWeights)
}

func (h *HostNamespaces) validate() error {
	if h == nil {
		return nil
	}
	return getFirstError(
		checkRange("host_namespaces.own", h.Own, 0, maxKeyCount),
		checkRange("host_namespaces.shared", h.Shared, 0, maxKeyCount),
		checkRange("the sum of host_namespaces", h.Own+h.Shared, 1, maxKeyCount),
	)
}

func (d DeadlinesMs) validate() error {
	return getFirstError(
		checkRange("deadlines_ms.read", d.Read, 1, maxDeadlineMs),
		checkRange("deadlines_ms.write", d.Write, 1, maxDeadlineMs),
		checkRange("deadlines_ms.first_secret", d.FirstSecret, 1, maxDeadlineMs),
		checkRange("deadlines_ms.watch", d.Watch, 1, maxDeadlineMs),
	)
}

func (p *Phase) validateInFleet() error {
	if p.Mix != (Mix{Get: p.Mix.Get, Put: p.Mix.Put}) || p.ReconnectFraction > 0 {
		return errors.New("a fleet supports only get and put in mix, and no reconnect_fraction")
	}
	for _, distribution := range []*Distribution{p.ReadKeys, p.WriteKeys, p.Sessions} {
		if distribution != nil && distribution.Name == Latest {
			return fmt.Errorf("a fleet does not support the distribution %q", Latest)
		}
	}
	if p.LoginRate > 0 && p.ReadKeys == nil {
		return errors.New("read_keys is required for login_rate")
	}
	return getFirstError(
		checkRange("login_rate", p.LoginRate, 0, maxLoginRate),
		checkRange("new_client_fraction", p.NewClientFraction, 0, 1),
	)
}

// checkExternalFaults returns an error unless the targets of the packet faults are known before the run.
func (w *Workload) checkExternalFaults() error {
	for index, fault := range w.Faults {
		if fault.IsPacketFault() && fault.Target != nil && fault.Target.Role != "" {
			return fmt.Errorf("faults[%d]: on separate machines %q is applied from outside, so its target must be indexes",
				index, fault.Action)
		}
		if fault.Action == RollingRestart {
			return fmt.Errorf("faults[%d]: a fleet on separate machines does not support %q", index, fault.Action)
		}
	}
	return nil
}
