package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxBatchDelay bounds the time in which events accumulate before TakeEffects.
	maxBatchDelay     = 200 * time.Microsecond
	minTimerDelay     = 50 * time.Microsecond
	minRebindInterval = 500 * time.Millisecond
	hangPollInterval  = 10 * time.Millisecond
	// maxOverdueCount bounds consecutive deadlines in the past, which would be a busy loop.
	maxOverdueCount = 1000
)

// process does for one run of a node what internal/server/replica does with sockets, disks and timers.
type process struct {
	linkFaults
	*machine
	server
	simulation    *Simulation
	node          *node.Node
	startWallStep time.Duration

	inbound     []*connection // By member.
	binding     *membership.Binding
	bindingTime time.Duration
	mustRebind  bool

	logSpill  logSpill
	durable   durableState
	isSyncing bool
	// requiredIndex is the last record whose sync the node has asked for.
	requiredIndex   uint64
	position        node.Position // The latest that the node has reported.
	lastStatus      *wire.Status
	auditEntryCount int
	// receivedBytes counts what has arrived on limited links.
	receivedBytes int
	laneJobs      [node.LaneCount][]node.Job

	isFlushScheduled bool
	timerDueTime     time.Duration // Zero if no timer is pending.
	overdueCount     int
	isPaused         bool
	pausedTasks      []func()
}

func (s *Simulation) openProcess(target *machine) {
	p := &process{
		machine:       target,
		simulation:    s,
		startWallStep: target.company.wallStep,
		inbound:       make([]*connection, len(s.companies)),
		durable:       durableState{blocks: map[wire.Digest]bool{}},
	}
	config := node.Config{
		Genesis:        s.genesis,
		Self:           target.member,
		TrustedMembers: target.trustedMembers,
		Store:          target.disk.store,
		LogSpill:       &p.logSpill,
		Verifier:       s.verifier,
		CoreCount:      s.options.CoreCount,
		IsSaturated:    func() bool { return s.options.IsSaturated },
		Keys:           slices.Clone(target.disk.keys),
		IssuerPosition: target.company.issuerPosition,
		IsDiskDamaged:  target.disk.isCorrupt,
		Limits:         s.options.Limits,
		Scrub:          s.options.Scrub,
	}
	config.MustVerifyState, target.mustVerifyState = target.mustVerifyState, false
	if target.wrapStore != nil {
		config.Store = target.wrapStore(config.Store)
	}
	if target.company.hasSilentIssuer {
		config.IssuerPosition, config.IsIssuerPositionIncomplete = node.Position{}, true
	}
	for _, record := range target.disk.records {
		s.addDurableRecord(&p.durable, record)
		config.Records = append(config.Records, record.CloneVT())
	}
	var err error
	if p.node, err = node.Open(config, p.readClock()); err != nil {
		p.handleFailure(err)
		return
	}
	target.process = p
	p.renewBinding()
	p.openServer()
	p.scheduleFlush()
}

func (p *process) isRunning() bool { return p.process == p }

// readClock returns the wall time.
func (p *process) readClock() time.Time { return p.simulation.readCompanyClock(p.company) }

// readSteadyClock returns the node's time, which omits the wall clock's steps since the process started.
func (p *process) readSteadyClock() time.Time {
	return p.readClock().Add(p.startWallStep - p.company.wallStep)
}

func (p *process) getStatus() node.Status { return p.node.GetStatus(p.readSteadyClock()) }

// runWhenScheduled runs task now, after a pause has ended, or never if the process has ended.
func (p *process) runWhenScheduled(task func()) {
	switch {
	case !p.isRunning():
	case p.isPaused:
		p.pausedTasks = append(p.pausedTasks, task)
	default:
		task()
	}
}

func (p *process) scheduleAfter(delay time.Duration, task func()) {
	p.simulation.scheduleAfter(delay, func() { p.runWhenScheduled(task) })
}

// scheduleDiskWork is scheduleAfter for a task that also waits while *isHung.
func (p *process) scheduleDiskWork(delay time.Duration, isHung *bool, task func()) {
	p.scheduleAfter(delay, func() {
		if *isHung {
			p.scheduleDiskWork(hangPollInterval, isHung, task)
		} else {
			task()
		}
	})
}

func (p *process) resume() {
	tasks := p.pausedTasks
	p.isPaused, p.pausedTasks = false, nil
	for _, task := range tasks {
		p.runWhenScheduled(task)
	}
}

func (p *process) handleEvent(event node.Event) {
	p.runWhenScheduled(func() {
		p.node.HandleEvent(p.readSteadyClock(), event)
		p.scheduleFlush()
	})
}

func (p *process) scheduleFlush() {
	if !p.isFlushScheduled {
		p.isFlushScheduled = true
		p.scheduleAfter(p.simulation.random.drawDuration(0, maxBatchDelay), p.flushEffects)
	}
}

// handleFailure stops the simulation for a correct replica. A Byzantine one starts again without a disk.
func (p *process) handleFailure(err error) {
	s := p.simulation
	if !p.isByzantine {
		s.failf(RuleReplicaFailure, "%s stopped: %v", p.name, err)
		return
	}
	s.tracef("%s stopped: %v", p.name, err)
	s.replaceDisk(p.machine, &disk{store: mvcc.NewMemoryStore()})
	s.scheduleAfter(time.Second, func() { s.startMachine(p.machine) })
}

func (p *process) flushEffects() {
	s, now := p.simulation, p.readSteadyClock()
	p.isFlushScheduled = false
	effects := p.node.TakeEffects(now)
	for _, notice := range effects.Notices {
		s.recordNotice(p, notice)
	}
	s.checkDistrustedKeys(p, &effects)
	// No log forks within the fault model, so a report of one is a failure.
	mustReopen, mustVerifyState := node.MustReopen(effects.Failure)
	if mustReopen && !errors.Is(effects.Failure, node.ErrForked) {
		s.reopenMachine(p.machine, mustVerifyState)
		return
	}
	if effects.Failure != nil {
		p.handleFailure(effects.Failure)
		return
	}
	if p.appendRecords(effects.Records, effects.MustSync); !p.isRunning() {
		return
	}
	if effects.TruncateIndex != 0 {
		if deleted := p.disk.truncateLog(effects.TruncateIndex); !p.isByzantine {
			s.checkTruncatedRecords(p, deleted)
		}
	}
	if effects.Position != nil {
		p.position = *effects.Position
	}
	for _, batch := range effects.AuditBatches {
		p.auditEntryCount += len(batch.Run.Entries)
	}
	p.sendMessages(effects.Messages)
	for _, job := range effects.Jobs {
		if p.laneJobs[job.Lane] = append(p.laneJobs[job.Lane], job); len(p.laneJobs[job.Lane]) == 1 {
			p.scheduleJob(job.Lane)
		}
	}
	for _, block := range effects.SignedBlocks {
		if !p.isByzantine {
			s.checkSignedBlock(p, block)
		}
	}
	if p.watches != nil {
		p.watches.SubmitChanges(effects.Changes)
	}
	if len(effects.SignedBlocks)+len(effects.RefusedRequests) > 0 {
		blocks, refused := slices.Clone(effects.SignedBlocks), slices.Clone(effects.RefusedRequests)
		p.runOnCPU(func() { p.handleOutcomes(blocks, refused) })
	}
	if effects.HasReadStateChanged {
		if !p.isByzantine {
			s.checkServingState(p)
		} else if s.adversary.lies.Steering.IgnoresOverdueWrites {
			p.node.GetServingState().PreparedWrites = nil
		}
		p.followMembers()
		p.handleReadStateChange()
	}
	if effects.InterimKeyRequest != nil {
		p.scheduleInterimKeyCreation(*effects.InterimKeyRequest)
	}
	if effects.KeyRequest != nil {
		p.scheduleKeyCreation(*effects.KeyRequest)
	}
	for _, publicKey := range effects.ErasedKeys {
		p.disk.eraseKey(publicKey)
	}
	p.mustRebind = p.mustRebind || effects.MustRebind
	p.scheduleTimer(effects.Deadline.Sub(now))
}

func (p *process) scheduleTimer(delay time.Duration) {
	s := p.simulation
	if delay > 0 {
		p.overdueCount = 0
	} else if p.overdueCount++; p.overdueCount > maxOverdueCount && !p.isByzantine {
		s.failf(RuleReplicaFailure, "%s returned %d consecutive deadlines that had passed", p.name, p.overdueCount)
	}
	dueTime := s.now + max(delay, minTimerDelay)
	if p.timerDueTime != 0 && p.timerDueTime <= dueTime {
		return
	}
	p.timerDueTime = dueTime
	p.scheduleAfter(dueTime-s.now, func() {
		if p.timerDueTime == dueTime {
			p.timerDueTime = 0
			p.scheduleFlush()
		}
	})
}

func (p *process) appendRecords(records []*wire.Record, mustSync bool) {
	s := p.simulation
	for _, original := range records {
		record, encoded := copyRecord(original)
		s.traceRecord(p, record, encoded)
		p.disk.records = append(p.disk.records, record)
		if !p.isByzantine {
			s.checkRecord(p, record)
		}
		if s.applyCrashPoints(p, record) {
			return
		}
	}
	if mustSync {
		p.requiredIndex = p.disk.records[len(p.disk.records)-1].Index
	}
	p.scheduleSync()
}

// scheduleSync syncs the records that were appended before the sync begins.
func (p *process) scheduleSync() {
	if p.isSyncing || p.disk.syncedCount == len(p.disk.records) || p.disk.records[p.disk.syncedCount].Index > p.requiredIndex {
		return
	}
	s, lastIndex := p.simulation, p.disk.records[len(p.disk.records)-1].Index
	p.isSyncing = true
	p.scheduleDiskWork(s.random.drawLatency(p.diskLatency), &p.diskHang.isWALHung, func() {
		for wal := p.disk; wal.syncedCount < len(wal.records) && wal.records[wal.syncedCount].Index <= lastIndex; wal.syncedCount++ {
			s.addDurableRecord(&p.durable, wal.records[wal.syncedCount])
		}
		s.tracef("%s synced index=%d", p.name, lastIndex)
		p.isSyncing = false
		p.handleEvent(node.RecordsSynced{Index: lastIndex})
		p.scheduleSync()
	})
}

// isDecisionDurable reports whether a synced commit record or the stored state covers sequence.
func (p *process) isDecisionDurable(sequence uint64) bool {
	if sequence > p.durable.committedSequence {
		p.durable.committedSequence = max(p.durable.committedSequence, p.getStoredSequence())
	}
	return sequence <= p.durable.committedSequence
}

func (p *process) sendMessages(envelopes []node.Envelope) {
	s := p.simulation
	var message *wire.PeerMessage
	var encoded []byte
	for _, envelope := range envelopes {
		if p.isByzantine {
			s.adversary.sendMessage(p, envelope.Member, envelope.Message)
			continue
		}
		if envelope.Message != message {
			message, encoded = envelope.Message, wire.Encode(envelope.Message)
			s.checkSentMessage(p, message)
		}
		s.sendMessage(p, envelope.Member, message, encoded)
	}
}

// scheduleJob runs the first job of a lane. Its event follows later, so that reads and crashes can
// fall between a change of the state and the node's knowledge of it.
func (p *process) scheduleJob(lane node.Lane) {
	s, latency := p.simulation, p.simulation.options.LaneLatencies[lane]
	p.scheduleDiskWork(s.random.drawLatency(latency), &p.diskHang.isLaneHung[lane], func() {
		event := p.laneJobs[lane][0].Run()
		p.scheduleAfter(s.random.drawLatency(latency/4), func() {
			s.tracef("%s finished a job of lane=%d: %T", p.name, lane, event)
			p.handleEvent(event)
			if p.laneJobs[lane] = p.laneJobs[lane][1:]; len(p.laneJobs[lane]) > 0 {
				p.scheduleJob(lane)
			}
		})
	})
}

func (p *process) scheduleKeyCreation(request node.KeyRequest) {
	s, owner, generation := p.simulation, p.company, request.Generation
	p.scheduleAfter(s.random.drawLatency(s.options.NetworkLatency), func() {
		if owner.isIssuerDown {
			p.scheduleAfter(issuerRetryInterval, func() { p.scheduleKeyCreation(request) })
			return
		}
		keys, isShared := owner.twinKeys[generation]
		if isShared {
			delete(owner.twinKeys, generation)
		} else if keys = (node.KeysCreated{Active: s.issueSigningKey(owner, request), Standby: s.issueSigningKey(owner, request)}); p.twin != nil {
			owner.twinKeys[generation] = keys
		}
		p.disk.keys = append(p.disk.keys, keys.Active, keys.Standby)
		s.tracef("%s created keys of generation=%d", p.name, generation)
		p.scheduleAfter(s.random.drawLatency(p.diskLatency), func() { p.announceKeys(keys) })
	})
}

// announceKeys passes new keys to the node after their announcement (K4), which a replica skips if they are urgent.
func (p *process) announceKeys(keys node.KeysCreated) {
	serving := p.node.GetServingState()
	isUrgent := serving.ActiveKey == nil || len(serving.Epoch.GetMemberKeys(p.member).StandbyKey) == 0
	if isUrgent {
		p.handleEvent(keys)
		return
	}
	p.scheduleAfter(p.exchange.core.StartAnnouncement(nil, &keys.Active, p.readClock()), func() {
		p.exchange.core.EndAnnouncement()
		p.handleEvent(keys)
	})
}

func (p *process) renewBinding() {
	p.binding, p.credentials = p.simulation.issueBinding(p.company)
	p.bindingTime, p.mustRebind = p.simulation.now, false
}

// contactIssuer reports the WAL position (C3) and renews the binding at half its lifetime.
func (p *process) contactIssuer() {
	s, owner := p.simulation, p.company
	if p.isPaused || owner.isIssuerDown {
		return
	}
	// Twins are one attacker, who controls the issuer too.
	if p.twin == nil && owner.issuerPosition.IsBefore(p.position) {
		owner.issuerPosition = p.position
	}
	isDue := p.binding.NotAfter.Sub(p.readClock()) < s.options.RotationInterval || !isBindingValid(p.binding, p.readClock())
	if (isDue || p.mustRebind) && s.now-p.bindingTime >= minRebindInterval {
		p.renewBinding()
	}
}
