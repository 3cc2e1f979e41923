package simulator

import "time"

// GatewayOptions describes the gateways. With the zero value, hosts use the replicas' embedded ones, which are correct.
type GatewayOptions struct {
	// SeparateCount is the number of gateways that the clients' company runs besides its replica's embedded one.
	SeparateCount int
	// IsPerCompany gives every company that many, and puts its hosts and gateways at the site of its replica.
	IsPerCompany bool
	// HasSecondSite moves every second gateway of a company to the nearest other site. Only the first shares the
	// partitions of its replica.
	HasSecondSite bool
	// FaultInterval, if not zero, is the mean time between the crashes and pauses of gateways in RunSeed.
	FaultInterval time.Duration
	// With HasLies, those faults also make the separate gateways and those of Byzantine members Byzantine, beyond the end of the faults.
	HasLies bool
	// Tick is how long an event loop of a gateway or replica collects messages.
	Tick time.Duration
}

// drawGatewayOptions has its own stream, so a seed's other options do not depend on it.
func drawGatewayOptions(seed uint64) GatewayOptions {
	r := newRandom(seed, gatewayOptionsStream)
	if r.drawBool(0.5) {
		return GatewayOptions{}
	}
	return GatewayOptions{
		SeparateCount: drawElement(r, 0, 1, 2, 2, 3),
		FaultInterval: drawElement(r, 0, 300*time.Millisecond, time.Second), HasLies: r.drawBool(0.6),
	}
}

func (s *Simulation) scheduleGatewayFault() {
	s.scheduleAfter(s.faultRandom.drawDuration(0, 2*s.options.Gateways.FaultInterval), func() {
		if s.isInjectingFaults {
			s.injectGatewayFault(drawElement(s.faultRandom, append(s.listGateways(), s.gateways...)...))
			s.scheduleGatewayFault()
		}
	})
}

// injectGatewayFault leaves the crashes and pauses of an embedded gateway to the faults of its replica.
func (s *Simulation) injectGatewayFault(target *gatewayMachine) {
	isSeparate := target.replica.gateway != target
	if s.options.Gateways.HasLies && (isSeparate || target.replica.isByzantine) && s.faultRandom.drawBool(0.6) {
		lie := drawElement(s.faultRandom, itemLies...)
		s.tracef("FAULT %s target=%s", lie.name, target.name)
		target.tamperItem = lie.build(s)
		return
	}
	if !isSeparate || target.running == nil || target.running.isPaused {
		return
	}
	restart := func() {
		s.killGateway(target)
		s.startGateway(target, nil)
	}
	name, end := drawElement[FaultKind](s.faultRandom, "pause", "power_loss", "crash"), restart
	duration := s.faultRandom.drawDuration(0, drawElement(s.faultRandom, 500*time.Millisecond, 5*time.Second))
	s.tracef("FAULT %s target=%s duration=%s", name, target.name, duration)
	s.statistics.FaultCount++
	switch resume := target.running.pause(); name {
	case "pause":
		end = resume
	case "crash":
		s.killGateway(target)
	}
	s.scheduleFaultEnd(name, target.name, duration, end)
}
