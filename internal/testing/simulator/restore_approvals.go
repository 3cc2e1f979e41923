package simulator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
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
		FormatVersion: wire.FormatVersion, RulesRevision: uint32(rules.Current),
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
		statement := &wire.TrustStatement{TimeS: planTime.Unix()}
		if owner.machine.isByzantine {
			statement.TimeS = 1 // It tries to make earlier certificates count as new.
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
