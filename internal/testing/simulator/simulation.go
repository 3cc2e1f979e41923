// Package simulator runs a whole cluster and its clients in one goroutine, from a seed. The nodes,
// state machines, signatures and client rules are the product's; time, network, disks and issuers
// are simulated. It checks safety at every event, and liveness once the faults have ended.
//
// RunSeed runs one random simulation. New and the methods in scenario.go script one by hand.
package simulator

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"runtime/debug"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	verifierCapacity = 1 << 16
	// More than maxSimultaneousCount events at one time are a busy loop.
	maxSimultaneousCount = 1 << 18
)

// Notice is a notice of a correct replica.
type Notice struct {
	node.Notice
	// Reporter is the member that raised the notice.
	Reporter int
	Time     time.Duration
}

// Simulation is one cluster with its clients. It is not safe for concurrent use.
type Simulation struct {
	// busyConnections have messages in transit on limited links.
	busyConnections []*connection

	scheduler
	randomStreams
	options  Options
	genesis  *membership.Genesis
	verifier *signature.Verifier

	companies []*company
	machines  []*machine
	clients   []*client
	// gateways holds the separate ones.
	gateways []*gatewayMachine
	// handshakeFlights is by token.
	handshakeFlights map[string]*handshakeFlight

	network   network
	adversary *adversary
	// signers holds every signing key that was issued, by public key.
	signers     map[string]membership.Credential
	interimKeys map[interimKeyOwner][]membership.InterimSigner
	valueCount  uint64
	// accessVersion and dataKeyVersion are those of the one data key that clients install.
	accessVersion, dataKeyVersion uint64
	// hosts holds the clients and the operators.
	hosts            []*client
	writesByDeadline map[int64]*Write
	// inFlightMessageCount counts the messages that sockets have sent and not read.
	inFlightMessageCount int

	isInjectingFaults, hasSentBurst bool
	// faultEnds undo the faults that are in effect.
	faultEnds   []*func()
	crashPoints []*CrashPoint

	// plannedLists holds the voters of every member list so far, and of those that are being approved.
	plannedLists []*membership.MemberList
	// announcedVersion is the latest member list that a correct replica has saved.
	announcedVersion uint64

	ledger *ledger
	model  model
	// grants is nil without that workload.
	grants *grantWorkload
	// startedEpoch is the latest epoch that a correct replica has started.
	startedEpoch uint64
	// commitCounts counts the correct members that sent each COMMIT, by encoded ballot.
	commitCounts      map[string]int
	committableBallot *wire.Ballot
	retention         retentionChecker
	enteredViews      map[uint64]bool
	notices           []Notice
	failure           *Failure
	statistics        Statistics
	traceHash         hash.Hash
	traceBuffer       [8]byte
}

// New returns a cluster at its genesis time whose replicas are about to start.
func New(options Options) *Simulation {
	parameters := membership.NewParameters(options.RotationInterval)
	parameters.CheckpointIntervalBlocks = options.CheckpointIntervalBlocks
	parameters.MaxClockSkewNs = min(parameters.MaxClockSkewNs, int64(options.MaxClockSkew))
	cluster := pkitest.NewCluster(pkitest.Options{
		Seed: options.Seed, MemberCount: options.MemberCount, SpareCount: options.SpareCount, Parameters: parameters,
		HasBaseRules: options.HasBaseRules,
	})
	return newSimulation(options, newRandomStreams(options), cluster, mvcc.NewMemoryStore())
}

// newSimulation starts at cluster.Time. ledgerStore is empty, or holds the first checkpoint of a restored cluster.
func newSimulation(options Options, r randomStreams, cluster *pkitest.Cluster, ledgerStore mvcc.Store) *Simulation {
	s := &Simulation{
		scheduler:     scheduler{now: cluster.Time.Sub(pkitest.DefaultTime)},
		options:       options,
		randomStreams: r,
		genesis:       cluster.Genesis,
		plannedLists:  []*membership.MemberList{cluster.Genesis.Epoch.MemberList},
		verifier:      signature.NewVerifier(verifierCapacity),
		network:       network{blockedLinks: map[link]bool{}},
		signers:       map[string]membership.Credential{},
		interimKeys:   map[interimKeyOwner][]membership.InterimSigner{},
		model: model{
			states: []modelState{{}}, writes: map[wire.Digest]*Write{},
			forbiddenWrites: map[wire.Digest]forbiddenWrite{}, highestVersions: map[string]uint64{},
		},
		commitCounts: map[string]int{},
		enteredViews: map[uint64]bool{},
		traceHash:    sha256.New(),

		retention: retentionChecker{staters: map[uint64]quorum.MemberSet{}},

		writesByDeadline: map[int64]*Write{},
		accessVersion:    1,
		dataKeyVersion:   1,
	}
	s.tracef("options %v", options)
	var err error
	if s.ledger, err = newLedger(s.genesis, ledgerStore, s.verifier); err != nil {
		s.failf(RuleReplicaFailure, "open the genesis state: %v", err)
	}
	for _, source := range cluster.Companies {
		s.addCompany(source)
	}
	for index := range options.ClientCount {
		keys := make([]pkitest.Key, options.SessionCount)
		for session := range keys {
			keys[session] = cluster.Companies[0].IssueFor(pki.RoleOperator, fmt.Sprintf("c%d-%d", index, session), cluster.Time, pkitest.LongLifetime)
		}
		s.clients = append(s.clients, s.newClient(fmt.Sprintf("c%d", index), keys...))
	}
	s.addGateways()
	s.adversary = newAdversary(s)
	if len(options.Twins) > 0 {
		s.drawSides()
	}
	s.scheduleAfter(0, func() {
		for _, target := range s.machines {
			s.retryStart(target)
		}
		s.maintainProcesses()
	})
	s.scheduleEvery(redialInterval, s.maintainProcesses)
	return s
}

func (s *Simulation) addCompany(source *pkitest.Company) {
	owner := &company{Company: source, votes: newVoteHistory(), twinKeys: map[uint64]node.KeysCreated{}}
	owner.isApproved = source.Index < s.options.MemberCount
	owner.operator = s.newClient("operator"+fmt.Sprint(source.Index), source.Operator)
	s.companies = append(s.companies, owner)
	isTwinned := slices.Contains(s.options.Twins, source.Index)
	addMachine := func(suffix string) *machine {
		added := &machine{
			name:        fmt.Sprintf("r%d%s", source.Index, suffix),
			member:      source.Index,
			company:     owner,
			isByzantine: isTwinned || slices.Contains(s.options.Liars, source.Index),
			diskLatency: s.options.DiskLatency,
			isStarting:  owner.isApproved,
			disk:        &disk{store: mvcc.NewMemoryStore()},

			trustedMembers: s.genesis.Epoch.MemberList,
		}
		if owner.isApproved {
			added.disk.keys = []node.SigningKey{s.registerSigningKey(source.ActiveKey, 0), s.registerSigningKey(source.StandbyKey, 0)}
		}
		s.machines = append(s.machines, added)
		return added
	}
	if !isTwinned {
		owner.machine = addMachine("")
		return
	}
	owner.machine = addMachine("a")
	owner.machine.twin = addMachine("b")
	owner.machine.twin.twin = owner.machine
}

func (s *Simulation) maintainProcesses() {
	for _, target := range s.machines {
		if target.process != nil && s.random.drawBool(0.5) {
			target.process.contactIssuer()
		}
	}
	s.maintainConnections()
}

func (s *Simulation) recordNotice(reporter *process, notice node.Notice) {
	s.tracef("%s notice %s member=%d rule=%s %s", reporter.name, notice.Kind, notice.Member, notice.Rule, notice.Detail)
	if reporter.isByzantine {
		return
	}
	s.notices = append(s.notices, Notice{Notice: notice, Reporter: reporter.member, Time: s.now})
	switch notice.Kind {
	case node.NoticeViewEntered:
		if view := reporter.getStatus().View; !s.enteredViews[view] {
			s.enteredViews[view] = true
			s.triggerFault(s.companies[notice.Member].machine)
		}
	case node.NoticeEpochStarted:
		if epoch := reporter.getStatus().Epoch.Number; epoch > s.startedEpoch {
			s.startedEpoch = epoch
			s.triggerFault(reporter.machine)
		}
	case node.NoticeSnapshotInstalled:
		s.statistics.SnapshotCount++
		s.checkInstallation(reporter, reporter.getStatus().CheckpointSequence)
		s.triggerFault(reporter.machine)
	case node.NoticeRecoveryStarted:
		if !s.isFaulty(reporter.company) && !reporter.disk.isMisplaced {
			s.failf(RuleReplicaFailure, "%s entered recovery with an intact disk: %s", reporter.name, notice.Detail)
		}
		s.triggerFault(reporter.machine)
	case node.NoticeRecoveryFinished:
		s.statistics.RecoveryCount++
		s.triggerFault(reporter.machine)
	case node.NoticeMessageRejected:
		s.statistics.RejectedMessageCount++
	}
}

// runUntil runs events until isDone holds, the time limit is reached, or a check fails.
func (s *Simulation) runUntil(limit time.Duration, isDone func() bool) (hasFinished bool) {
	defer func() {
		if cause := recover(); cause != nil {
			s.failf(RuleReplicaFailure, "panic: %v\n%s", cause, debug.Stack())
		}
	}()
	for s.failure == nil {
		if isDone() {
			return true
		}
		if !s.runNextTask(limit) {
			break
		}
		if s.statistics.EventCount++; s.simultaneousCount > maxSimultaneousCount {
			s.failf(RuleReplicaFailure, "%d consecutive events have not advanced the time", s.simultaneousCount)
		}
	}
	return false
}

// GetError returns the *Failure that stopped the simulation, or nil.
func (s *Simulation) GetError() error {
	if s.failure == nil {
		return nil
	}
	return s.failure
}

// Outcome is the result of one seed.
type Outcome struct {
	Seed uint64
	// Failure is nil if every check passed.
	Failure    *Failure
	Statistics Statistics
	// TraceHash covers the time and content of every event.
	TraceHash wire.Digest
}

// GetOutcome summarizes the simulation so far.
func (s *Simulation) GetOutcome() Outcome {
	statistics := s.statistics
	statistics.SeedCount, statistics.SimulatedTime, statistics.RejectedReplyCount = 1, s.now, int(s.countRejectedReplies())
	statistics.ViewChangeCount, statistics.BarrierCount, statistics.BlockCount = len(s.enteredViews), len(s.ledger.epochs)-1, len(s.ledger.entries)
	return Outcome{Seed: s.options.Seed, Failure: s.failure, Statistics: statistics, TraceHash: wire.Digest(s.traceHash.Sum(nil))}
}

// RunSeed runs a workload under random faults, ends the faults, and requires convergence.
func RunSeed(options Options) Outcome {
	if options.HasRestore {
		return runSeedWithRestore(options)
	}
	s := New(options)
	s.StartWorkload()
	s.startFaults()
	if s.RunFor(options.FaultDuration) == nil && s.Converge() == nil {
		s.requireFaultTolerance()
	}
	s.checkReplay()
	return s.GetOutcome()
}
