package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const approvalRetryInterval = 500 * time.Millisecond

// getMembers returns the member list of an epoch, or the latest one for an epoch that has not begun.
func (l *ledger) getMembers(epochNumber uint64) *membership.MemberList {
	return l.epochs[min(epochNumber, uint64(len(l.epochs)-1))].MemberList
}

// RemoveMember sends every voter's approval of a removal, or of an expulsion if the list requires that.
func (s *Simulation) RemoveMember(member int) { s.approveChange(s.buildRemoval(member)) }

// AddMember sends every voter's approval of a spare or removed company, whose replica starts once it is a candidate.
func (s *Simulation) AddMember(member int) { s.approveChange(s.buildAddition(member)) }

// IsChangingMembers reports whether a change has yet to reach an epoch that a correct replica has started.
func (s *Simulation) IsChangingMembers() bool {
	return s.ledger.getMembers(s.startedEpoch).Version < s.plannedLists[len(s.plannedLists)-1].Version
}

// isChangeUpToLiars reports that only Byzantine voters have not logged the current list, for which a change may wait
// until they are expelled (M11).
func (s *Simulation) isChangeUpToLiars() (hasLaggingLiar bool) {
	members := s.ledger.getLatestEpoch()
	for _, member := range members.GetVoters() {
		if s.readMembership().Members[member].MemberListVersion < members.Version {
			if !s.companies[member].machine.isByzantine {
				return false
			}
			hasLaggingLiar = true
		}
	}
	return hasLaggingLiar
}

func (s *Simulation) buildRemoval(member int) *wire.ClusterChange {
	members := s.ledger.getLatestEpoch()
	if members.IsVoter(member) && members.RequiresExpulsion(member) {
		return s.buildExpulsion(member)
	}
	return &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: s.companies[member].Name}}
}

func (s *Simulation) buildExpulsion(member int) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_ExpelMember{ExpelMember: s.companies[member].Name}}
}

func (s *Simulation) buildAddition(member int) *wire.ClusterChange {
	entry := s.companies[member].BuildEntry(s.GetTime().Add(-time.Minute))
	return &wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}}
}

// predictLists returns the lists to which a change leads, except for their removal sequence numbers, or
// nil if it is invalid.
func (s *Simulation) predictLists(change *wire.ClusterChange) []*membership.MemberList {
	next, err := s.ledger.getLatestEpoch().ApplyStep(&wire.MemberListStep{Change: wire.Encode(change)})
	if err != nil || s.ledger.getLatestEpoch().CheckSuccessor(next) != nil {
		return nil
	}
	lists := []*membership.MemberList{next}
	if promoted, err := next.ApplyStep(&wire.MemberListStep{PromotedMember: uint32(next.FindMember(membership.GetChangedCompany(change)))}); err == nil {
		lists = append(lists, promoted)
	}
	return lists
}

func (s *Simulation) approveChange(change *wire.ClusterChange) {
	members, encoded := s.ledger.getLatestEpoch().MemberList, wire.Encode(change)
	s.plannedLists = append(s.plannedLists, s.predictLists(change)...)
	s.tracef("MEMBER LIST CHANGE company=%s planned_voters=%v", membership.GetChangedCompany(change), s.plannedLists[len(s.plannedLists)-1].GetVoters())
	decisionCounter := s.readMembership().GetDecisionCounter()
	for _, member := range members.GetVoters() {
		approval := members.SignApproval(s.genesis.ClusterID, encoded, s.companies[member].Operator.Credential)
		s.sendApproval(member, &wire.Approve{Change: encoded, DecisionCounter: decisionCounter, Approval: approval})
	}
}

// sendApproval repeats an approval that replicas refuse while their clocks are wrong, or while voters lag (M11).
func (s *Simulation) sendApproval(member int, approve *wire.Approve) {
	write := s.SendCommand(member, &wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: approve}})
	write.onDone = func() {
		code := write.Result.GetCode()
		isPending := s.IsChangingMembers() && s.readMembership().GetDecisionCounter() == approve.DecisionCounter
		switch {
		case isPending && code == wire.Code_CODE_VOTERS_LAGGING:
			s.scheduleAfter(approvalRetryInterval, func() { s.sendApproval(member, approve) })
		case isPending && code != wire.Code_CODE_OK && slices.Contains(s.options.Faults, "clock_step"):
			s.scheduleAfter(readRetryInterval, func() { s.sendApproval(member, approve) })
		}
	}
}

// injectMemberListChange starts one change at a time, and none that would leave a list with more than
// its f faulty voters. Member 0 stays, because it owns the clients' namespace.
func (s *Simulation) injectMemberListChange() {
	if !s.isInjectingFaults || s.IsChangingMembers() || slices.ContainsFunc(s.companies, func(owner *company) bool { return owner.isSuspensionPending }) {
		return
	}
	members, target := s.ledger.getLatestEpoch().MemberList, 1+s.faultRandom.IntN(len(s.companies)-1)
	change := s.buildRemoval(target)
	isExpelled := target < members.GetMemberCount() && members.Members[target].IsExpelled
	if !members.IsVoter(target) && (!isExpelled || s.faultRandom.drawBool(0.5)) {
		// A new company gets the next index, and a Byzantine candidate need never become a voter.
		if target = min(target, members.GetMemberCount()); s.companies[target].machine.isByzantine {
			return
		}
		change = s.buildAddition(target)
	}
	lists := s.predictLists(change)
	if len(lists) > 0 && s.options.HasBaseRules { // As the client and the candidate do.
		last := lists[len(lists)-1]
		if last.GetVoterCount() < members.GetVoterCount() || last.GetFaultCount() > members.GetFaultCount() {
			return
		}
	}
	if lists != nil && !slices.ContainsFunc(lists, func(list *membership.MemberList) bool { return !s.isWithinFaultBound(list, nil) }) {
		s.approveChange(change)
		s.triggerFault(s.companies[target].machine)
	}
}

// isWithinFaultBound reports whether at most f members of a list are faulty or expelled if added is faulty.
func (s *Simulation) isWithinFaultBound(members *membership.MemberList, added *company) bool {
	faultyCount := 0
	for _, member := range members.GetVoters() {
		if other := s.companies[member]; other == added || s.isFaulty(other) {
			faultyCount++
		}
	}
	return faultyCount <= members.GetVoterFaultCount()
}

// followMembers does what the process does with a new member list: it saves it outside the disk (R7).
// The first correct replica that has it also gives each candidate a trust file.
func (p *process) followMembers() {
	s, members := p.simulation, p.node.GetServingState().Members
	if members.Version <= p.trustedMembers.Version {
		return
	}
	if p.node.GetServingState().IsMemberListConfirmed {
		p.trustedMembers = members
	}
	if p.isByzantine || members.Version <= s.announcedVersion {
		return
	}
	s.announcedVersion = members.Version
	s.statistics.MemberListChangeCount++
	for _, owner := range s.companies {
		if !members.IsCandidate(owner.Index) {
			continue
		}
		// A returning company may keep its replica running, or start it again with its old disk or none.
		if owner.isApproved && !owner.keepsDiskOnReturn && s.faultRandom.drawBool(0.3) && s.canBecomeFaulty(owner) {
			s.replaceDisk(owner.machine, &disk{store: mvcc.NewMemoryStore()})
		}
		// docs/operations/governance.md prescribes a restart on every return. Omitting it where R7 suffices tests R7.
		if running := owner.machine.process; running != nil && !owner.keepsProcessOnReturn && !s.canAdoptMemberList(running, members) {
			s.stopMachine(owner.machine, len(owner.machine.disk.records), false)
		}
		owner.isApproved = true
		s.installTrustFile(owner.machine, members)
		s.startMachine(owner.machine)
	}
}

// canAdoptMemberList reports whether R7 leads a running replica to latest: each list from its own
// onward must have its confirmation size of correct voters that are also voters of latest.
func (s *Simulation) canAdoptMemberList(running *process, latest *membership.MemberList) bool {
	knownVersion := running.node.GetServingState().Members.Version
	return !slices.ContainsFunc(s.ledger.epochs, func(epoch *membership.Epoch) bool {
		if epoch.Version < knownVersion || epoch.Version >= latest.Version {
			return false
		}
		remainingCount := 0
		for _, member := range epoch.GetVoters() {
			if latest.IsVoter(member) && !s.companies[member].machine.isByzantine {
				remainingCount++
			}
		}
		return remainingCount < epoch.GetConfirmationSize()
	})
}

// installTrustFile takes effect at the machine's next start.
func (s *Simulation) installTrustFile(target *machine, members *membership.MemberList) {
	if members.Version > target.trustedMembers.Version {
		target.trustedMembers = members
	}
}

// checkMemberListSteps requires that a client can derive next from the approvals in the log.
func (s *Simulation) checkMemberListSteps(members, next *membership.MemberList) {
	steps, err := s.ledger.machine.GetMemberListSteps(next.Version)
	for err == nil && members.Version < next.Version {
		members, err = members.VerifyStep(s.genesis.ClusterID, steps[members.Version])
	}
	if err != nil || members.Digest != next.Digest {
		s.failf(RuleRetiredKey, "the approvals in the log do not lead to member list version=%d: %v", next.Version, err)
	}
}

func (s *Simulation) countByzantineVoters(epochNumber uint64) (byzantineCount int) {
	for _, member := range s.ledger.getMembers(epochNumber).GetVoters() {
		if s.companies[member].machine.isByzantine {
			byzantineCount++
		}
	}
	return byzantineCount
}
