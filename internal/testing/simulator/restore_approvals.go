package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildRestoredState does what `heptad restore plan`, `approve` and `apply` do. A company that does not approve starts
// without keys, so those and the Byzantine ones are at most f together.
func (s *Simulation) buildRestoredState(
	sourceSequence uint64, planTime time.Time,
) (*membership.Genesis, *mvcc.MemoryStore, error) {
	store, source, err := s.exportState(sourceSequence)
	if err != nil {
		return nil, nil, err
	}
	defer source.Release()
	plan, err := membership.DecodeRestorePlan(wire.Encode(&wire.RestorePlan{
		FormatVersion: wire.FormatVersion, RulesRevision: uint32(rules.Base),
		PreviousClusterId: s.genesis.ClusterID[:], OriginClusterId: s.genesis.ClusterID[:],
		MemberList: s.ledger.getLatestEpoch().MemberList.Encoded, Parameters: s.genesis.Message.Parameters,
		Sequence: sourceSequence, StateDigest: source.Digest[:], TimeNs: planTime.UnixNano(),
	}))
	if err != nil {
		return nil, nil, err
	}
	var approvals [][]byte
	spareCount := plan.Members.GetVoterFaultCount() - s.countByzantineVoters(0)
	for _, member := range s.faultRandom.Perm(len(s.companies)) {
		owner := s.companies[member]
		if isAbsent := s.faultRandom.drawBool(0.3); isAbsent && owner.machine.isByzantine {
			continue
		} else if isAbsent && spareCount > 0 {
			spareCount--
			continue
		}
		statement, err := s.drawStatement(owner, plan, source)
		if err != nil {
			return nil, nil, err
		}
		s.tracef("%s approves %v", owner.Name, statement)
		owner.ActiveKey, owner.StandbyKey = owner.IssueOriginKey(plan), owner.IssueOriginKey(plan)
		keys := s.genesis.Message.Members[member].CloneVT()
		keys.ActiveKey, keys.StandbyKey = owner.ActiveKey.Chain, owner.StandbyKey.Chain
		body := &wire.RestoreApprovalBody{Company: owner.Name, Keys: keys, Statement: statement}
		approvals = append(approvals, plan.SignApproval(body, owner.GetRootSigner()))
	}
	genesis, err := membership.BuildRestoredGenesis(plan, approvals)
	if err != nil {
		return nil, nil, err
	}
	return genesis, store, state.ApplyRestore(store, genesis)
}

// exportState executes the ledger up to sequence. The caller releases the snapshot, which is independent of the store.
func (s *Simulation) exportState(sequence uint64) (*mvcc.MemoryStore, *mvcc.Snapshot, error) {
	var blocks []*operation.Block
	for _, entry := range s.ledger.entries[:sequence] {
		blocks = append(blocks, entry.block)
	}
	store := mvcc.NewMemoryStore()
	if err := state.AdvanceCheckpoint(store, s.genesis, blocks); err != nil {
		return nil, nil, err
	}
	database, err := mvcc.Open(store.Clone())
	if err != nil {
		return nil, nil, err
	}
	return store, database.OpenDurableSnapshot(), nil
}

// drawStatement returns an approver's statement. It confirms only if its journal is available by then. A correct
// approver adds what its disk holds, if that survives. A Byzantine one clears the withdrawals of all other companies.
func (s *Simulation) drawStatement(
	approver *company, plan *membership.RestorePlan, source mvcc.Reader,
) (statement *wire.TrustStatement, err error) {
	var changes []*wire.TrustChange
	if sequence := approver.machine.disk.exposedSequence; approver.machine.isByzantine {
		changes = s.forgeClearances(approver.Index, plan.Sequence)
	} else if sequence > 0 && s.faultRandom.drawBool(0.3) {
		if changes, err = s.listAttestedChanges(source, sequence, plan.Members); err != nil {
			return nil, err
		}
	}
	statement = &wire.TrustStatement{IsConfirmation: s.faultRandom.drawBool(0.7), TimeS: time.Unix(0, plan.TimeNs).Unix()}
	if statement.IsConfirmation {
		changes = append(changes, s.listJournaledChanges(approver.Index, plan.Sequence)...)
	}
	changes = restore.CompactChanges(append(changes, approver.AttestAuthority()))
	statement.Changes, err = state.RemoveRedundantChanges(source, changes)
	return statement, err
}

// listAttestedChanges returns the withdrawals that a disk at diskSequence holds and source lacks.
func (s *Simulation) listAttestedChanges(
	source mvcc.Reader, diskSequence uint64, members *membership.MemberList,
) ([]*wire.TrustChange, error) {
	_, known, err := s.exportState(diskSequence)
	if err != nil {
		return nil, err
	}
	defer known.Release()
	changes, err := state.ListWithdrawals(source, known, members)
	return setBasis(changes, wire.TrustBasis_TRUST_BASIS_ATTESTED), err
}

func (s *Simulation) forgeClearances(liar int, sourceSequence uint64) (changes []*wire.TrustChange) {
	for member := range s.companies {
		if member != liar {
			changes = append(changes, s.listJournaledChanges(member, sourceSequence)...)
		}
	}
	return setBasis(changes, wire.TrustBasis_TRUST_BASIS_CLEARED)
}

// listJournaledWrites returns the grant workload's writes that have no receipt, or one after sourceSequence.
func (s *Simulation) listJournaledWrites(sourceSequence uint64) []*Write {
	return slices.DeleteFunc(slices.Clone(s.grants.writes), func(write *Write) bool {
		return write.Result != nil && write.Result.Sequence <= sourceSequence
	})
}

// listJournaledChanges returns what the journal of the member's issuer holds beyond sourceSequence.
func (s *Simulation) listJournaledChanges(member int, sourceSequence uint64) (changes []*wire.TrustChange) {
	for _, write := range s.listJournaledWrites(sourceSequence) {
		if getClientMember(write.client) == member {
			changes = append(changes, restore.ListWithdrawals(s.companies[member].Name, write.transaction.Operations)...)
		}
	}
	return restore.CompactChanges(setBasis(changes, wire.TrustBasis_TRUST_BASIS_UNVERIFIED))
}

func setBasis(changes []*wire.TrustChange, basis wire.TrustBasis) []*wire.TrustChange {
	for _, change := range changes {
		change.Basis = basis
	}
	return changes
}
