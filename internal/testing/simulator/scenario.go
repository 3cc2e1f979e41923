package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RunFor advances simulated time. It returns the first *Failure of any safety check.
func (s *Simulation) RunFor(duration time.Duration) error {
	s.runUntil(s.now+duration, func() bool { return false })
	return s.GetError()
}

// RunUntil evaluates isDone after every event. If it does not hold within timeout, the simulation
// fails with RuleLiveness.
func (s *Simulation) RunUntil(timeout time.Duration, isDone func() bool) error {
	s.requireGoal(s.now+timeout, "the script's condition", isDone)
	return s.GetError()
}

// GetTime returns the time on a clock without skew.
func (s *Simulation) GetTime() time.Time { return pkitest.DefaultTime.Add(s.now) }

// Put starts a write of a unique value to a key below KeyCount, from the first client.
func (s *Simulation) Put(key int) *Write {
	return s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(key, nil)), nil, longDeadline)
}

// PutFromIdleClient is Put from a client without an active write, so that no window delays it. It adds one if needed.
func (s *Simulation) PutFromIdleClient(key int) *Write {
	index := slices.IndexFunc(s.clients, func(sender *client) bool { return sender.activeWriteCount == 0 })
	if index < 0 {
		index = len(s.clients)
		s.addClient()
	}
	return s.startWrite(s.clients[index], s.buildTransaction(s.buildPut(key, nil)), nil, longDeadline)
}

// addClient adds a host with the first client's first identity.
func (s *Simulation) addClient() {
	s.clients = append(s.clients, s.newClient(fmt.Sprintf("c%d", len(s.clients)), s.clients[0].keys[0]))
}

// Get starts a read of a key below KeyCount, from the first client.
func (s *Simulation) Get(key int) *Read { return s.startRead(s.clients[0], buildGet(key)) }

// BlockClients cuts every client off from members, and from no other, until the next Heal.
func (s *Simulation) BlockClients(members ...int) {
	for _, sender := range s.clients {
		sender.blockedMembers = 0
		for _, member := range members {
			sender.blockedMembers.Add(member)
		}
	}
}

// AddFilter applies filter to every message between replicas until remove or Heal is called.
func (s *Simulation) AddFilter(filter Filter) (remove func()) {
	s.network.filters = append(s.network.filters, &filter)
	return func() {
		// A filter may remove itself while sendMessage iterates over the old slice.
		s.network.filters = slices.DeleteFunc(slices.Clone(s.network.filters), func(other *Filter) bool { return other == &filter })
	}
}

// Inject sends a message on the sender's current connection, past the filters. A member that sends
// anything but a delayed copy of its own messages must be one of Options.Liars.
func (s *Simulation) Inject(packet Packet) {
	s.transmitMessage(s.companies[packet.From].machine.process, packet.To, wire.Encode(packet.Message))
}

// Partition separates members from all other replicas, in both directions, until Heal is called.
// The first machine of a twinned member is with members, and its second machine with the others.
func (s *Simulation) Partition(members ...int) {
	for _, owner := range s.companies {
		owner.machine.side = slices.Contains(members, owner.Index) || owner.machine.twin != nil
		if twin := owner.machine.twin; twin != nil {
			twin.side = false
		}
	}
	s.blockLinks(func(from, to *machine) bool { return from.side != to.side })
}

// Heal removes all partitions, filters and network faults.
func (s *Simulation) Heal() {
	s.network = network{blockedLinks: map[link]bool{}}
	s.BlockClients()
}

// Crash cuts a replica's power: its unsynced records are lost, and its connections time out.
func (s *Simulation) Crash(member int) {
	target := s.companies[member].machine
	s.stopMachine(target, target.disk.syncedCount, true)
}

// Kill ends a replica's process: its records survive, and its connections close.
func (s *Simulation) Kill(member int) {
	target := s.companies[member].machine
	s.stopMachine(target, len(target.disk.records), false)
}

// Pause freezes a running replica. Its input waits until resume is called.
func (s *Simulation) Pause(member int) (resume func()) {
	return s.injectPause(s.companies[member].machine)
}

// Start starts a stopped replica as soon as its issuer is available.
func (s *Simulation) Start(member int) { s.startMachine(s.companies[member].machine) }

// Wipe stops a replica and erases its disk.
func (s *Simulation) Wipe(member int) {
	s.replaceDisk(s.companies[member].machine, &disk{store: mvcc.NewMemoryStore()})
}

// StartOnEmptyDirectories restarts members at once without their volumes. putDisksBack restarts them with those.
func (s *Simulation) StartOnEmptyDirectories(members ...int) (putDisksBack func()) {
	disks := make([]*disk, len(members))
	swapDisks := func() {
		for index, member := range members {
			target := s.companies[member].machine
			s.stopMachine(target, len(target.disk.records), false)
			target.disk, disks[index] = cmp.Or(disks[index], &disk{store: mvcc.NewMemoryStore(), isMisplaced: true}), target.disk
		}
		for _, member := range members {
			s.Start(member)
		}
	}
	swapDisks()
	return swapDisks
}

// SaveDisk copies a replica's disk. rollBack stops the replica and restores that copy.
func (s *Simulation) SaveDisk(member int) (rollBack func()) {
	target := s.companies[member].machine
	saved := target.disk.copySynced()
	return func() { s.replaceDisk(target, saved.copySynced()) }
}

// SetIssuerDown stops or starts a member's issuer.
func (s *Simulation) SetIssuerDown(member int, isDown bool) {
	s.companies[member].isIssuerDown = isDown
}

// SilenceIssuer lets a member's starts hear only a second issuer that was cut off, until the returned function is called.
func (s *Simulation) SilenceIssuer(member int) (repair func()) {
	owner := s.companies[member]
	owner.hasSilentIssuer, owner.isUnconfirmed = true, true
	return func() {
		owner.hasSilentIssuer = false
		for _, target := range s.machines {
			if target.company == owner && target.process != nil {
				target.process.handleEvent(node.AllIssuersAnswered{Position: owner.issuerPosition})
			}
		}
	}
}

// SetDiskLatency sets the mean time of a replica's syncs.
func (s *Simulation) SetDiskLatency(member int, latency time.Duration) {
	s.companies[member].machine.diskLatency = latency
}

// StepClocks steps the wall clock of every replica and issuer.
func (s *Simulation) StepClocks(step time.Duration) {
	for member := range s.companies {
		s.StepClock(member, step)
	}
}

// StepClock steps the wall clock of one company's replica and issuer.
func (s *Simulation) StepClock(member int, step time.Duration) {
	owner := s.companies[member]
	owner.wallStep += step
	owner.lastStepTime = s.GetTime()
	for _, target := range s.machines {
		if running := target.process; running != nil && target.company == owner {
			running.handleEvent(node.ClockStepped{Offset: owner.wallStep - running.startWallStep})
		}
	}
}

// CrashPoint cuts a replica's power when it appends a chosen WAL record.
type CrashPoint struct {
	Member int
	// IsMatch selects the records that count; nil selects all. The first SkipCount of them pass.
	IsMatch   func(record *wire.Record) bool
	SkipCount int
	// IsRecordSynced keeps the record. The records before it survive in either case.
	IsRecordSynced bool
	// RestartDelay, if not zero, restarts the replica.
	RestartDelay time.Duration
	// HasFired is set by the crash.
	HasFired bool
}

// AddCrashPoint arms point for one crash.
func (s *Simulation) AddCrashPoint(point *CrashPoint) { s.crashPoints = append(s.crashPoints, point) }

func (s *Simulation) applyCrashPoints(writer *process, record *wire.Record) (hasCrashed bool) {
	for _, point := range s.crashPoints {
		if point.HasFired || point.Member != writer.member || point.IsMatch != nil && !point.IsMatch(record) {
			continue
		}
		if point.SkipCount--; point.SkipCount >= 0 {
			continue
		}
		point.HasFired = true
		recordCount := len(writer.disk.records)
		if !point.IsRecordSynced {
			recordCount--
		}
		s.stopMachine(writer.machine, recordCount, true)
		if point.RestartDelay != 0 {
			s.scheduleAfter(point.RestartDelay, func() { s.startMachine(writer.machine) })
		}
		return true
	}
	return false
}

// GetStatus returns the status of a running replica, or the zero value.
func (s *Simulation) GetStatus(member int) node.Status {
	running := s.companies[member].machine.process
	if running == nil {
		return node.Status{}
	}
	return running.getStatus()
}

// GetPrimary returns the primary of the highest view that a correct replica has entered.
func (s *Simulation) GetPrimary() int {
	var highestView uint64
	for view := range s.enteredViews {
		highestView = max(highestView, view)
	}
	return s.ledger.getMembers(s.startedEpoch).GetPrimary(highestView)
}

// GetNotices returns the notices of one kind that correct replicas have raised, oldest first.
func (s *Simulation) GetNotices(kind node.NoticeKind) []Notice {
	return slices.DeleteFunc(slices.Clone(s.notices), func(notice Notice) bool { return notice.Kind != kind })
}

// GetEpochs returns every epoch that the committed log has reached, by number.
func (s *Simulation) GetEpochs() []*membership.Epoch { return s.ledger.epochs }

// GetCommittedSequence returns the highest sequence number that a correct replica has committed.
func (s *Simulation) GetCommittedSequence() uint64 { return s.ledger.getSequence() }

// GetCommittedBlock returns the block at a sequence number from 1 to GetCommittedSequence.
func (s *Simulation) GetCommittedBlock(sequence uint64) *operation.Block {
	return s.ledger.findEntry(sequence).block
}

// GetSigner returns the private key behind a signing key of any epoch. A script that uses the
// current key of a correct member exceeds the fault model.
func (s *Simulation) GetSigner(publicKey []byte) signature.Signer {
	signer, isKnown := s.signers[string(publicKey)]
	if !isKnown {
		panic(fmt.Sprintf("no signing key has public_key=%x", publicKey))
	}
	return signer.Signer
}

// SignBallot returns a vote under the member's active key in the ballot's epoch.
func (s *Simulation) SignBallot(member int, ballot *wire.Ballot) *wire.Vote {
	return membership.SignBallot(s.genesis.ClusterID, member, s.GetSigner(s.ledger.epochs[ballot.Epoch].GetActiveKey(member)), ballot)
}
