package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// FaultKind names a kind of random fault.
type FaultKind string

type faultKind struct {
	name FaultKind
	// inject begins a fault at or around target, and returns the function that ends it, or nil.
	inject func(s *Simulation, target *machine) (end func())
}

var faultKinds []faultKind

// lateFaults are drawn after all other options, in this order, so that a seed without them keeps its meaning.
var lateFaults = []FaultKind{"wrong_directories", "hung_disks", "clock_step", "silent_issuer"}

// The table refers to methods that refer to it, so it cannot be a variable's initializer.
func init() {
	faultKinds = []faultKind{
		{"loss", (*Simulation).injectLoss},
		{"delay", (*Simulation).injectDelay},
		{"duplication", (*Simulation).injectDuplication},
		{"message_kind_loss", (*Simulation).injectMessageKindLoss},
		{"loss_per_view", (*Simulation).injectLossPerView},
		{"request_burst", (*Simulation).injectRequestBurst},
		{"partition", (*Simulation).injectPartition},
		{"isolation", (*Simulation).injectIsolation},
		{"blocked_links", (*Simulation).injectBlockedLinks},
		{"eclipse", (*Simulation).injectEclipse},
		{"connection_reset", (*Simulation).injectConnectionReset},
		{"clock_skew", (*Simulation).injectClockSkew},
		{"pause", (*Simulation).injectPause},
		{"slow_disk", (*Simulation).injectSlowDisk},
		{"crash", (*Simulation).injectCrash},
		{"shutdown", (*Simulation).injectShutdown},
		{"crash_at_record", (*Simulation).injectCrashAtRecord},
		{"power_loss", (*Simulation).injectPowerLoss},
		{"lost_disk", (*Simulation).injectLostDisk},
		{"rollback", (*Simulation).injectRollback},
		{"issuer_outage", (*Simulation).injectIssuerOutage},
		{"rotation", (*Simulation).injectRotation},
		{"revocation", (*Simulation).injectRevocation},
		{"channel_revocation", (*Simulation).injectChannelRevocation},
		{"suspension", (*Simulation).injectSuspension},
		{"wrong_directories", (*Simulation).injectWrongDirectories},
		{"hung_disks", (*Simulation).injectHungDisks},
		{"clock_step", (*Simulation).injectClockStep},
		{"silent_issuer", (*Simulation).injectSilentIssuer},
		{stateDamageFault, (*Simulation).injectStateDamage},
	}
}

func (s *Simulation) startFaults() {
	s.isInjectingFaults = true
	s.scheduleFault()
	if s.options.Gateways.FaultInterval != 0 {
		s.scheduleGatewayFault()
	}
	if slices.Contains(s.options.Faults, "rollback") || slices.Contains(s.options.Faults, "silent_issuer") {
		s.scheduleEvery(300*time.Millisecond, s.saveOldDisks)
	}
	if interval := s.options.MemberListInterval; interval != 0 {
		s.scheduleEvery(interval, s.injectMemberListChange)
	}
	if len(s.options.Twins) > 0 {
		s.scheduleEvery(700*time.Millisecond, func() {
			if s.isInjectingFaults && s.faultRandom.drawBool(0.5) {
				s.drawSides()
			}
		})
	}
}

func (s *Simulation) scheduleFault() {
	s.scheduleAfter(s.faultRandom.drawDuration(0, 2*s.options.FaultInterval), func() {
		if s.isInjectingFaults {
			s.injectFault(nil)
			s.scheduleFault()
		}
	})
}

// triggerFault may inject a fault within the next few message delays. subject is the machine that
// the triggering event concerns, or nil.
func (s *Simulation) triggerFault(subject *machine) {
	if s.isInjectingFaults && s.faultRandom.drawBool(s.options.TriggerProbability) {
		s.scheduleAfter(s.faultRandom.drawDuration(0, 4*(s.options.NetworkLatency+s.options.DiskLatency)), func() {
			s.injectFault(subject)
		})
	}
}

func (s *Simulation) injectFault(subject *machine) {
	if !s.isInjectingFaults || len(s.options.Faults) == 0 {
		return
	}
	target := drawElement(s.faultRandom, s.machines...)
	if subject != nil && s.faultRandom.drawBool(0.6) {
		target = subject
	} else if s.faultRandom.drawBool(0.3) {
		target = s.companies[s.GetPrimary()].machine
	}
	name := drawElement(s.faultRandom, s.options.Faults...)
	duration := s.faultRandom.drawDuration(0,
		drawElement(s.faultRandom, 50*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond, 5*time.Second))
	s.tracef("FAULT %s target=%s duration=%s", name, target.name, duration)
	s.statistics.FaultCount++
	end := faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })].inject(s, target)
	if end != nil {
		s.scheduleFaultEnd(name, target.name, duration, end)
	}
}

// scheduleFaultEnd calls end after duration, or when all faults end.
func (s *Simulation) scheduleFaultEnd(name FaultKind, targetName string, duration time.Duration, end func()) {
	s.faultEnds = append(s.faultEnds, &end)
	s.scheduleAfter(duration, func() {
		if index := slices.Index(s.faultEnds, &end); index >= 0 {
			s.faultEnds = slices.Delete(s.faultEnds, index, index+1)
			s.tracef("END OF FAULT %s target=%s", name, targetName)
			end()
		}
	})
}

// endFaults ends the random faults and those of a script, and starts every stopped replica.
func (s *Simulation) endFaults() {
	s.tracef("END OF ALL FAULTS")
	ends := s.faultEnds
	s.isInjectingFaults, s.faultEnds, s.crashPoints = false, nil, nil
	for _, end := range ends {
		(*end)()
	}
	s.Heal()
	s.adversary.handleEndOfFaults()
	for _, target := range s.machines {
		target.company.isIssuerDown, target.diskLatency = false, s.options.DiskLatency
		target.company.clock.slewTo(s.now, 0)
		s.startMachine(target)
		if target.process != nil {
			target.process.resume()
		}
	}
}

func (s *Simulation) injectLoss(*machine) func() {
	s.network.faults.LossProbability = drawElement(s.faultRandom, 0.02, 0.1, 0.3, 0.6)
	return func() { s.network.faults.LossProbability = 0 }
}

func (s *Simulation) injectDelay(*machine) func() {
	s.network.faults.DelayProbability = drawElement(s.faultRandom, 0.05, 0.3, 1)
	s.network.faults.MaxDelay = drawElement(s.faultRandom, 10*time.Millisecond, 150*time.Millisecond, time.Second)
	return func() { s.network.faults.DelayProbability = 0 }
}

func (s *Simulation) injectDuplication(*machine) func() {
	s.network.faults.DuplicationProbability = drawElement(s.faultRandom, 0.05, 0.5)
	s.network.faults.MaxDelay = drawElement(s.faultRandom, 10*time.Millisecond, time.Second)
	return func() { s.network.faults.DuplicationProbability = 0 }
}

// injectMessageKindLoss stops one phase at some members, which leaves them with different locks.
func (s *Simulation) injectMessageKindLoss(target *machine) func() {
	kind := drawElement(s.faultRandom,
		"proposal", "prepare", "prepare", "commit", "commit", "commit",
		"view_change", "new_view", "status", "log_response", "snapshot_response")
	isAffected := s.faultRandom.drawSubset(len(s.companies))
	if s.faultRandom.drawBool(0.5) {
		for member := range isAffected {
			isAffected[member] = member != target.member
		}
	}
	s.tracef("dropping kind=%s to %v", kind, isAffected)
	return s.AddFilter(func(packet Packet) bool { return !isAffected[packet.To] || GetMessageKind(packet.Message) != kind })
}

// injectLossPerView chooses, for each view, which members receive each phase. Statuses pass, so
// views follow each other quickly and leave competing locks.
func (s *Simulation) injectLossPerView(*machine) func() {
	type phase struct {
		view uint64
		kind string
	}
	receivers := map[phase][]bool{}
	return s.AddFilter(func(packet Packet) bool {
		ballot := getOwnVote(packet.Message).GetBallot()
		if ballot == nil {
			return true
		}
		key := phase{ballot.View, GetMessageKind(packet.Message)}
		if receivers[key] == nil {
			probability := map[string]float64{"proposal": 0.9, "view_change": 1, "prepare": 0.45, "commit": 0.15}[key.kind]
			for range s.companies {
				receivers[key] = append(receivers[key], s.faultRandom.drawBool(probability))
			}
			s.tracef("view=%d kind=%s reaches %v", key.view, key.kind, receivers[key])
		}
		// The primary does not hear the members with the latest locks.
		return receivers[key][packet.To] && (key.kind != "view_change" || !slices.Contains(s.listHighestLockHolders(), packet.From))
	})
}

// getSpareVoterCount returns n-q.
func (s *Simulation) getSpareVoterCount() int {
	members := s.ledger.getLatestEpoch()
	return members.GetVoterCount() - members.GetQuorumSize()
}

// listHighestLockHolders returns the n-q members whose locks are highest.
func (s *Simulation) listHighestLockHolders() []int {
	members := make([]int, len(s.companies))
	locks := make([]votePosition, len(s.companies))
	for member, owner := range s.companies {
		if members[member] = member; owner.machine.process != nil {
			locks[member] = owner.machine.process.durable.lock
		}
	}
	slices.SortStableFunc(members, func(first, second int) int { return locks[second].compare(locks[first]) })
	return members[:s.getSpareVoterCount()]
}

// blockLinks blocks each link for which isBlocked holds, and returns the function that unblocks them.
func (s *Simulation) blockLinks(isBlocked func(from, to *machine) bool) func() {
	var links []link
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from != to && isBlocked(from, to) {
				s.tracef("link %s -> %s is blocked", from.name, to.name)
				s.network.blockedLinks[link{from, to}] = true
				links = append(links, link{from, to})
			}
		}
	}
	return func() {
		for _, blocked := range links {
			delete(s.network.blockedLinks, blocked)
		}
	}
}

// injectPartition splits the machines in two, along the twins' sides if there are twins.
func (s *Simulation) injectPartition(*machine) func() {
	s.drawSides()
	isOneWay := s.faultRandom.drawBool(0.3)
	return s.blockLinks(func(from, to *machine) bool { return from.side != to.side && (from.side || !isOneWay) })
}

func (s *Simulation) drawSides() {
	for _, owner := range s.companies {
		owner.machine.side = s.faultRandom.drawBool(0.5)
		if twin := owner.machine.twin; twin != nil {
			twin.side = !owner.machine.side
		}
		s.tracef("%s has side=%t", owner.machine.name, owner.machine.side)
	}
	for _, sender := range s.clients {
		sender.side = s.faultRandom.drawBool(0.5)
	}
}

func (s *Simulation) injectIsolation(target *machine) func() {
	direction := drawElement(s.faultRandom, "both", "both", "inbound", "outbound")
	return s.blockLinks(func(from, to *machine) bool {
		return from == target && direction != "inbound" || to == target && direction != "outbound"
	})
}

func (s *Simulation) injectBlockedLinks(*machine) func() {
	return s.blockLinks(func(_, _ *machine) bool { return s.faultRandom.drawBool(0.25) })
}

// injectEclipse lets one client and as many correct replicas as the others can spare reach only
// each other and the Byzantine members, while the others rotate their keys.
func (s *Simulation) injectEclipse(target *machine) func() {
	isInside, spareCount := make([]bool, len(s.companies)), s.getSpareVoterCount()
	for offset := range s.companies {
		if member := (target.member + offset) % len(s.companies); spareCount > 0 && !s.companies[member].machine.isByzantine {
			isInside[member] = true
			spareCount--
		}
	}
	victim := drawElement(s.faultRandom, s.clients...)
	s.adversary.replyStrategy = copyLaggingReplica
	for member, owner := range s.companies {
		if !isInside[member] && !owner.machine.isByzantine {
			victim.blockedMembers.Add(member)
			s.RequestRotation(member)
		}
	}
	unblock := s.blockLinks(func(from, to *machine) bool {
		return !from.isByzantine && !to.isByzantine && isInside[from.member] != isInside[to.member]
	})
	return func() {
		victim.blockedMembers = 0
		unblock()
	}
}

func (s *Simulation) injectConnectionReset(target *machine) func() {
	for _, open := range s.listOutboundConnections(target.process, -1) {
		if s.faultRandom.drawBool(0.6) {
			s.closeConnection(open)
		}
	}
	if target.process != nil {
		for _, open := range target.process.sockets {
			if s.faultRandom.drawBool(0.6) {
				open.Close()
			}
		}
	}
	return nil
}

// injectClockSkew moves a clock by up to twice the allowed skew.
func (s *Simulation) injectClockSkew(target *machine) func() {
	limit := 2 * time.Duration(s.genesis.Message.Parameters.MaxClockSkewNs)
	targetClock, offset := &target.company.clock, s.faultRandom.drawDuration(-limit, limit)
	if targetClock.slewTo(s.now, offset); offset > targetClock.startOffset && s.faultRandom.drawBool(0.5) {
		targetClock.startOffset = offset // A forward step keeps the clock monotonic.
	}
	return func() { targetClock.slewTo(s.now, 0) }
}

func (s *Simulation) injectPause(target *machine) func() {
	if target.process == nil {
		return nil
	}
	target.process.isPaused = true
	return target.process.resume
}

func (s *Simulation) injectSlowDisk(target *machine) func() {
	target.diskLatency = drawElement(s.faultRandom, 30*time.Millisecond, 200*time.Millisecond)
	return func() { target.diskLatency = s.options.DiskLatency }
}

// injectHungDisks suspends the syncs, the checkpoints or all disk work of one machine or of many.
func (s *Simulation) injectHungDisks(target *machine) func() {
	hang := drawElement(s.faultRandom,
		diskHang{isWALHung: true}, diskHang{isLaneHung: [node.LaneCount]bool{node.CheckpointLane: true}},
		diskHang{isWALHung: true, isLaneHung: [node.LaneCount]bool{true, true, true}})
	targets := s.drawTargets(target)
	for _, hung := range targets {
		s.tracef("%s has %+v", hung.name, hang)
		hung.diskHang = hang
	}
	return func() {
		for _, hung := range targets {
			hung.diskHang = diskHang{}
		}
	}
}

// injectClockStep steps the wall clock of one company or of many, and corrects it.
func (s *Simulation) injectClockStep(target *machine) func() {
	step := drawElement(s.faultRandom, time.Minute, 20*time.Minute, 24*time.Hour, -time.Minute, -time.Hour)
	targets := slices.DeleteFunc(s.drawTargets(target), func(other *machine) bool { return other != other.company.machine })
	stepClocks := func(step time.Duration) {
		for _, stepped := range targets {
			s.tracef("the clock of %s steps by %s", stepped.name, step)
			s.StepClock(stepped.member, step)
		}
	}
	stepClocks(step)
	return func() { stepClocks(-step) }
}

// drawTargets returns target alone, with about half of the other machines, or with all of them.
func (s *Simulation) drawTargets(target *machine) []*machine {
	probability := drawElement(s.faultRandom, 0, 0.5, 1)
	return slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool {
		return other != target && !s.faultRandom.drawBool(probability)
	})
}

func (s *Simulation) injectCrash(target *machine) func() {
	s.crashMachine(target, s.faultRandom.drawBool(0.5))
	return func() { s.startMachine(target) }
}

// injectShutdown lets a replica hand over its view before it exits.
func (s *Simulation) injectShutdown(target *machine) func() {
	stopping := target.process
	if stopping == nil {
		return nil
	}
	stopping.handleEvent(node.ShutdownStarted{})
	return func() {
		if stopping.isRunning() {
			s.stopMachine(target, len(target.disk.records), false)
			s.startMachine(target)
		}
	}
}

// injectCrashAtRecord crashes a replica in the middle of one of its next batches of records.
func (s *Simulation) injectCrashAtRecord(target *machine) func() {
	s.AddCrashPoint(&CrashPoint{
		Member:         target.member,
		SkipCount:      s.faultRandom.IntN(8),
		IsRecordSynced: s.faultRandom.drawBool(0.5),
		RestartDelay:   s.faultRandom.drawDuration(time.Millisecond, 300*time.Millisecond),
	})
	return nil
}

// injectPowerLoss stops all machines at once, or all but the Byzantine ones.
func (s *Simulation) injectPowerLoss(*machine) func() {
	includesByzantine := s.faultRandom.drawBool(0.5)
	for _, target := range s.machines {
		if includesByzantine || !target.isByzantine {
			s.crashMachine(target, true)
		}
	}
	return func() {
		for _, target := range s.machines {
			s.scheduleAfter(s.faultRandom.drawDuration(0, 100*time.Millisecond), func() { s.startMachine(target) })
		}
	}
}

// injectLostDisk erases a disk, or corrupts everything on it but the key files.
func (s *Simulation) injectLostDisk(target *machine) func() {
	if !s.canBecomeFaulty(target.company) {
		return nil
	}
	replacement := &disk{store: mvcc.NewMemoryStore()}
	if s.faultRandom.drawBool(0.3) {
		replacement.keys, replacement.isCorrupt = slices.Clone(target.disk.keys), true
	}
	s.replaceDisk(target, replacement)
	return func() { s.startMachine(target) }
}

func (s *Simulation) saveOldDisks() {
	for _, target := range s.machines {
		if s.isInjectingFaults && s.faultRandom.drawBool(0.5) {
			target.saveOldDisk()
		}
	}
}

// injectWrongDirectories starts more members on empty directories than a quorum can spare, so that none
// recovers. That loses no disk, and so counts against no bound.
func (s *Simulation) injectWrongDirectories(*machine) func() {
	if s.options.SpareCount > 0 || slices.ContainsFunc(s.machines, func(other *machine) bool { return other.disk.isMisplaced }) {
		return nil
	}
	members := slices.DeleteFunc(s.faultRandom.Perm(len(s.companies)), func(member int) bool {
		return s.companies[member].machine.isByzantine
	})
	return s.StartOnEmptyDirectories(members[:s.getSpareVoterCount()+1]...)
}

// injectRollback restores an old copy of the disk, or one so recent that the issuer cannot tell.
func (s *Simulation) injectRollback(target *machine) func() {
	if len(target.oldDisks) == 0 || !s.canBecomeFaulty(target.company) {
		return nil
	}
	if s.faultRandom.drawBool(0.6) {
		s.replaceDisk(target, drawElement(s.faultRandom, target.oldDisks...).copySynced())
		return func() { s.startMachine(target) }
	}
	recent := target.disk.copySynced()
	target.company.isIssuerDown = true
	return func() {
		if s.canBecomeFaulty(target.company) {
			s.replaceDisk(target, recent)
		}
		target.company.isIssuerDown = false
		s.startMachine(target)
	}
}

func (s *Simulation) injectIssuerOutage(target *machine) func() {
	target.company.isIssuerDown = true
	return func() { target.company.isIssuerDown = false }
}

// injectSilentIssuer restarts a replica, perhaps on an old disk, while the issuer that has its position does not answer.
func (s *Simulation) injectSilentIssuer(target *machine) func() {
	if !s.canBecomeFaulty(target.company) {
		return nil
	}
	repair := s.SilenceIssuer(target.member)
	if len(target.oldDisks) > 0 && s.faultRandom.drawBool(0.5) {
		s.replaceDisk(target, drawElement(s.faultRandom, target.oldDisks...).copySynced())
	}
	s.crashMachine(target, s.faultRandom.drawBool(0.5))
	s.startMachine(target)
	return repair
}
