package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// FirstRestoreSeed and all later seeds may have a restore. Earlier ones keep their options.
const FirstRestoreSeed = 2_000_000_000

// enableRestore also removes the faults whose effect on access or on a restore's quorum the grant model lacks.
func (o *Options) enableRestore() {
	o.HasRestore, o.SpareCount, o.MemberListInterval = true, 0, 0
	o.Faults = slices.DeleteFunc(o.Faults, func(name FaultKind) bool {
		return name == "clock_step" || name == "suspension"
	})
}

// runSeedWithRestore loses the cluster during its faults, and restores a random earlier state (C5). The restored
// cluster runs under the same kinds of fault, and must then converge.
func runSeedWithRestore(options Options) Outcome {
	lost := New(options)
	lost.StartWorkload()
	lost.startGrantWorkload()
	firstSequence := lost.GetCommittedSequence()
	lost.grants.scheduleRevocation()
	lost.startFaults()
	if lost.RunFor(options.FaultDuration) != nil {
		return lost.GetOutcome()
	}
	s := lost.restoreCluster(firstSequence + lost.faultRandom.Uint64N(lost.GetCommittedSequence()-firstSequence+1))
	if s == nil {
		return lost.GetOutcome()
	}
	s.grants.scheduleRevocation()
	s.startFaults()
	if s.RunFor(options.FaultDuration) == nil && s.waitForPublications() == nil && s.Converge() == nil {
		s.requireFaultTolerance()
	}
	outcome := s.GetOutcome()
	outcome.Statistics.Add(lost.GetOutcome().Statistics)
	outcome.Statistics.SeedCount, outcome.Statistics.SimulatedTime = 1, s.now
	return outcome
}

func (w *grantWorkload) scheduleRevocation() {
	grantee := drawElement(w.faultRandom, w.grantees...)
	w.scheduleAfter(w.faultRandom.drawDuration(0, w.options.FaultDuration), func() { w.revokeGrantee(grantee) })
}

// restoreCluster returns the cluster that continues from the state at sourceSequence, with its workloads started, or
// nil after a failure. No event of s may run afterwards.
func (s *Simulation) restoreCluster(sourceSequence uint64) *Simulation {
	s.tracef("FAULT restore source_sequence=%d lost_sequence=%d", sourceSequence, s.GetCommittedSequence())
	s.statistics.RestoreCount++
	planTime := s.GetTime().Add(drawElement(s.faultRandom, 100*time.Millisecond, 10*time.Second))
	genesis, store, err := s.buildRestoredState(sourceSequence, planTime)
	if err != nil {
		s.failf(RuleReplicaFailure, "restore the state at sequence=%d: %v", sourceSequence, err)
		return nil
	}
	cluster := &pkitest.Cluster{Genesis: genesis, Time: planTime}
	for _, owner := range s.companies {
		owner.Reissue(planTime.Add(time.Second))
		cluster.Companies = append(cluster.Companies, owner.Company)
	}
	restored := newSimulation(s.options, s.randomStreams, cluster, store.Clone())
	restored.traceHash, restored.valueCount = s.traceHash, s.valueCount
	restored.startedEpoch = restored.ledger.getLatestEpoch().Number
	for _, target := range restored.machines {
		if genesis.Restore.Approvals[target.member] == nil {
			target.disk.keys, target.company.isDamaged = nil, true
		} else {
			target.disk.store = store.Clone()
		}
	}
	restored.continueModels(s, sourceSequence)
	restored.grants.checkRestoredAccess()
	restored.grants.startSteps()
	for _, owner := range restored.companies {
		restored.schedulePublication(owner)
	}
	return restored
}

// continueModels starts both models from their states in the lost cluster at sourceSequence, without any grant. Each
// sharer gets a new certificate for its ID.
func (s *Simulation) continueModels(lost *Simulation, sourceSequence uint64) {
	floor, first := s.ledger.baseSequence, &s.model.states[0]
	for _, state := range lost.model.states {
		if state.sequence <= sourceSequence {
			*first = modelState{sequence: floor, keys: state.keys, versionFloor: floor}
		}
	}
	s.model.observedSequence, s.model.highestVersions = floor, lost.model.highestVersions

	shared := lost.grants.listStatesSince(sourceSequence)[0].advanceState(floor, s.GetTime().UnixNano())
	s.statistics.LostWithdrawalCount += lost.grants.countWithdrawalsAfter(sourceSequence)
	clear(shared.expiries)
	s.newGrantWorkload(s.issueSharerKeys(), shared).earlierSharers = lost.grants.sharers
}

// countWithdrawalsAfter counts the saved revocations and removals of grants after sequence.
func (w *grantWorkload) countWithdrawalsAfter(sequence uint64) (count int) {
	for _, write := range w.writes {
		first := write.transaction.Operations[0]
		isWithdrawal := first.GetRemoveGrant() != nil || first.GetRevoke() != nil
		if isWithdrawal && write.Result != nil && write.Result.Code == wire.Code_CODE_OK && write.Result.Sequence > sequence {
			count++
		}
	}
	return count
}

// schedulePublication does what `heptad company publish-keys` does, at once or at a random time during the faults.
func (s *Simulation) schedulePublication(owner *company) {
	var delay time.Duration
	if s.faultRandom.drawBool(0.4) {
		delay = s.faultRandom.drawDuration(0, s.options.FaultDuration/2)
	}
	step := owner.BuildPublication(s.GetTime().Add(time.Second), pkitest.DefaultTime)
	s.scheduleAfter(delay, func() {
		write := s.startWrite(owner.operator, &wire.Transaction{Operations: []*wire.Operation{step}}, nil, longDeadline)
		write.onDone = func() {
			if write.Result == nil || write.Result.Code != wire.Code_CODE_OK {
				s.failf(RuleLiveness, "%s has result=%v and error=%v, expected CODE_OK",
					write.name, write.Result, write.exchange.Err)
				return
			}
			s.handlePublication(owner)
		}
	})
}

// handlePublication follows the receipt. It starts the clients of member 0, which must replace their stale data key.
func (s *Simulation) handlePublication(owner *company) {
	s.grants.publishedCount++
	s.grants.checkEarlierCertificates()
	if owner.Index != 0 {
		return
	}
	check := &wire.DataKeyStatusQuery{Key: keyNames[0], IncludesRecipients: true}
	result := s.readLedger(owner.Operator.Identity, &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: check}})
	s.accessVersion, s.dataKeyVersion = result.Namespace.GetAccessVersion(), result.DataKeyStatus.GetVersion()+1
	s.StartWorkload()
}

// waitForPublications ends the faults.
func (s *Simulation) waitForPublications() error {
	s.endFaults()
	s.requireGoal(s.now+2*s.getConvergenceTimeout(), "every company's publication of its wrapping keys", func() bool {
		return s.grants.publishedCount == len(s.companies)
	})
	return s.GetError()
}
