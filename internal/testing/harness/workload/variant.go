package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Variant describes how a run differs from its workload file. The zero value changes nothing.
type Variant struct {
	Seed      *uint64 `json:"seed,omitempty"`
	RateScale float64 `json:"rate_scale,omitempty"`
	// FleetScale multiplies the hosts, sessions, keys, namespaces, watchers and all rates, so a host's load is unchanged.
	FleetScale float64 `json:"fleet_scale,omitempty"`
	// TimeScale multiplies the durations of phases and faults, the times of faults and the periods.
	TimeScale float64 `json:"time_scale,omitempty"`
	// Phases, if not empty, names the phases that run, with the faults that start in them.
	Phases        []string `json:"phases,omitempty"`
	OmitsGateways bool     `json:"omits_gateways"`
}

// Source is a workload in a form that can be stored or sent to another process.
type Source struct {
	Content []byte  `json:"content"`
	Variant Variant `json:"variant"`
}

// BuildWorkload parses the content and applies the variant.
func (s Source) BuildWorkload() (*Workload, error) {
	built, err := Parse(s.Content)
	if err != nil {
		return nil, err
	}
	variant := s.Variant
	if variant.Seed != nil {
		built.SetSeed(*variant.Seed)
	}
	fleetScale, timeScale := cmp.Or(variant.FleetScale, 1), cmp.Or(variant.TimeScale, 1)
	switch {
	case built.IsFleet():
		err = built.applyFleetVariant(variant, fleetScale, timeScale)
	case fleetScale != 1 || timeScale != 1 || len(variant.Phases) > 0 || variant.OmitsGateways:
		err = errors.New("--fleet-scale, --time-scale, --phases and --omit-gateways require a workload with a fleet")
	}
	if err != nil {
		return nil, err
	}
	if err := built.ScaleRates(cmp.Or(variant.RateScale, 1)); err != nil {
		return nil, fmt.Errorf("--rate-scale: %w", err)
	}
	return built, nil
}

func (w *Workload) applyFleetVariant(variant Variant, fleetScale, timeScale float64) error {
	w.DeadlinesMs = new(w.GetDeadlinesMs()) // IsFleet must not depend on what the variant removes.
	if variant.OmitsGateways {
		w.GatewayCount, w.Faults = 0, slices.DeleteFunc(w.Faults, isGatewayFault)
	}
	w.RandomFaults = nil // Its faults are drawn.
	if err := getFirstError(
		checkRange("--fleet-scale", fleetScale, 1e-6, 1000), checkRange("--time-scale", timeScale, 1e-6, 1000),
		w.selectPhases(variant.Phases),
	); err != nil {
		return err
	}
	w.scaleFleet(fleetScale)
	w.scaleTimes(timeScale)
	if err := w.validate(); err != nil {
		return fmt.Errorf("with --fleet-scale %g and --time-scale %g: %w", fleetScale, timeScale, err)
	}
	return nil
}

func (w *Workload) selectPhases(names []string) error {
	if len(names) == 0 {
		return nil
	}
	var allNames []string
	var phases []Phase
	var faults []Fault
	var start, omittedDuration time.Duration
	for _, phase := range w.Phases {
		end := start + phase.Duration.Duration
		if slices.Contains(names, phase.Name) {
			phases = append(phases, phase)
			for _, fault := range w.Faults {
				if fault.At.Duration >= start && fault.At.Duration < end {
					fault.At = &Duration{fault.At.Duration - omittedDuration}
					faults = append(faults, fault)
				}
			}
		} else {
			omittedDuration += phase.Duration.Duration
		}
		allNames, start = append(allNames, phase.Name), end
	}
	for _, name := range names {
		if !slices.Contains(allNames, name) {
			return fmt.Errorf("--phases has %q, expected some of %q", name, allNames)
		}
	}
	w.Phases, w.Faults = phases, faults
	return nil
}

func (w *Workload) scaleFleet(scale float64) {
	scaleCount := func(count *int, minCount int) { *count = max(minCount, int(math.Round(float64(*count)*scale))) }
	scaleCount(w.HostCount, w.ReplicaCount)
	scaleCount(&w.SessionCount, *w.HostCount)
	scaleCount(w.NamespaceCount, 2*w.ReplicaCount)
	scaleCount(&w.KeyCount, *w.NamespaceCount)
	for index := range w.Phases {
		phase := &w.Phases[index]
		scaleCount(&phase.WatcherCount, 0)
		phase.Rate *= scale
		*phase.EndRate *= scale
		phase.LoginRate *= scale
	}
}

func (w *Workload) scaleTimes(scale float64) {
	scaleDuration := func(duration *Duration) *Duration {
		if duration == nil {
			return nil
		}
		return &Duration{time.Duration(math.Round(float64(duration.Duration) * scale))}
	}
	w.BroadcastPeriod = *scaleDuration(&w.BroadcastPeriod)
	w.WorkloadRevocationPeriod = *scaleDuration(&w.WorkloadRevocationPeriod)
	for index := range w.Phases {
		w.Phases[index].Duration = *scaleDuration(&w.Phases[index].Duration)
	}
	for index := range w.Faults {
		fault := &w.Faults[index]
		fault.At, fault.Duration = scaleDuration(fault.At), scaleDuration(fault.Duration)
		fault.MoveDuration = scaleDuration(fault.MoveDuration)
	}
}
