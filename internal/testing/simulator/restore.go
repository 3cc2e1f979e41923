package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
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
	if s.RunFor(options.FaultDuration) == nil && s.waitForConfirmations() == nil && s.Converge() == nil {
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
	for member, owner := range restored.companies {
		if restored.grants.current.unconfirmedMembers[member] {
			restored.scheduleConfirmation(owner, s.listJournaledChanges(member, sourceSequence))
		} else {
			restored.handleConfirmation(owner)
		}
	}
	return restored
}

// continueModels starts both models from their states in the lost cluster at sourceSequence. Every withdrawal that may
// be later stays in effect, even if the lost history granted the access again.
func (s *Simulation) continueModels(lost *Simulation, sourceSequence uint64) {
	floor, first := s.ledger.baseSequence, &s.model.states[0]
	for _, state := range lost.model.states {
		if state.sequence <= sourceSequence {
			*first = modelState{sequence: floor, keys: state.keys, versionFloor: floor}
		}
	}
	s.model.observedSequence, s.model.highestVersions = floor, lost.model.highestVersions

	shared := lost.grants.listStatesSince(sourceSequence)[0].advanceState(floor, s.GetTime().UnixNano())
	for _, write := range lost.listJournaledWrites(sourceSequence) {
		if shared.applyWithdrawal(write) && write.Result != nil && write.Result.Code == wire.Code_CODE_OK {
			s.statistics.LostWithdrawalCount++
		}
	}
	for member, approval := range s.genesis.Restore.Approvals {
		if !approval.GetStatement().GetIsConfirmation() {
			shared.unconfirmedMembers[member] = true
		}
	}
	var keys []pkitest.Key
	for _, sharer := range lost.grants.sharers {
		keys = append(keys, sharer.keys[0])
	}
	s.newGrantWorkload(keys, shared)
}

// applyWithdrawal reports whether write changed s. A grant with an expiry may have shortened another, so it counts as a
// removal.
func (s sharedState) applyWithdrawal(write *Write) (isChanged bool) {
	grantCount, revocationCount := len(s.expiries), len(s.revokedIDs)
	for _, step := range write.transaction.Operations {
		switch grant, removal := step.GetSetGrant(), step.GetRemoveGrant(); {
		case grant.GetGrant().GetExpiresAtNs() != 0:
			delete(s.expiries, grantKey{grant.Namespace, grant.Grant.Principal})
		case removal != nil:
			delete(s.expiries, grantKey{removal.Namespace, removal.Principal})
		case step.GetRevoke() != nil:
			s.revokedIDs[step.GetRevoke().GetId()] = true
		}
	}
	return len(s.expiries) != grantCount || len(s.revokedIDs) != revocationCount
}

// scheduleConfirmation does what `heptad restore confirm` does, at a random time during the faults.
func (s *Simulation) scheduleConfirmation(owner *company, journaled []*wire.TrustChange) {
	s.scheduleAfter(s.faultRandom.drawDuration(0, s.options.FaultDuration/2), func() {
		operator := s.newClient("confirmer-"+owner.Name, owner.IssueRootOperator("restore", s.GetTime()))
		s.sendStatements(owner, operator, restore.SplitConfirmation(append(journaled, owner.AttestAuthority())))
	})
}

// sendStatements sends each statement after the receipt of the previous one.
func (s *Simulation) sendStatements(owner *company, operator *client, statements []*wire.TrustStatement) {
	step := owner.SignConfirmation(s.genesis.ClusterID, operator.keys[0], statements[0])
	write := s.startWrite(operator, &wire.Transaction{Operations: []*wire.Operation{step}}, nil, longDeadline)
	write.onRecorded = func(result *wire.Result) {
		if result.Code != wire.Code_CODE_OK {
			s.failf(RuleLiveness, "%s has code=%s, expected CODE_OK", write.name, result.Code)
		} else if statements[0].IsConfirmation {
			delete(s.grants.current.unconfirmedMembers, owner.Index)
		}
	}
	write.onDone = func() {
		if write.Result == nil {
			s.failf(RuleLiveness, "%s ended with an error: %v", write.name, write.getError())
		} else if len(statements) > 1 {
			s.sendStatements(owner, operator, statements[1:])
		} else {
			s.handleConfirmation(owner)
		}
	}
}

// handleConfirmation follows the receipt. It starts the clients of member 0, which must replace their stale data key.
func (s *Simulation) handleConfirmation(owner *company) {
	if s.grants.confirmedCount++; owner.Index != 0 {
		return
	}
	check := &wire.DataKeyStatusQuery{Key: keyNames[0], IncludesRecipients: true}
	result := s.readLedger(owner.Operator.Identity, &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: check}})
	s.accessVersion, s.dataKeyVersion = result.Namespace.GetAccessVersion(), result.DataKeyStatus.GetVersion()+1
	s.StartWorkload()
}

// waitForConfirmations ends the faults. A confirmation takes one write per scope and two more.
func (s *Simulation) waitForConfirmations() error {
	s.endFaults()
	limit := s.now + time.Duration(len(sharedScopes)+2)*s.getConvergenceTimeout()
	s.requireGoal(limit, "every company's confirmation", func() bool {
		return s.grants.confirmedCount == len(s.companies)
	})
	return s.GetError()
}
