package simulator

import (
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRememberedCheckpointCount is the number of statements from which a replica may omit one.
const maxRememberedCheckpointCount = 32

// checkCheckpointStatements requires each checkpoint to be on the sender's disk when it is first stated, and to be
// stated from then on, across restarts, until q members can have stated a later one (C2).
func (s *Simulation) checkCheckpointStatements(sender *process, status *wire.Status) {
	for _, checkpoint := range status.Checkpoints {
		sequence := checkpoint.Sequence
		if slices.Contains(sender.disk.statedCheckpoints, sequence) {
			continue
		}
		if !slices.Contains(sender.durable.checkpoints, sequence) && sender.getStoredSequence() != sequence {
			s.failf(RuleUnsyncedVote, "%s stated checkpoint sequence=%d, which its store and its synced WAL lack",
				sender.name, sequence)
		}
		staters := s.checkpointStaters[sequence]
		staters.Add(sender.member)
		s.checkpointStaters[sequence] = staters
		sender.disk.statedCheckpoints = append(slices.Clip(sender.disk.statedCheckpoints), sequence)
	}
	isOmitted := func(sequence uint64) bool { return catchup.FindStatement(status, sequence) == nil }
	for _, sequence := range sender.disk.statedCheckpoints {
		isRequired := isOmitted(sequence) && len(status.Checkpoints) < maxRememberedCheckpointCount
		if isRequired && sequence >= s.findCertifiableSequence(0) {
			s.failf(RuleForgottenStatement, "%s no longer states checkpoint sequence=%d, and q members state no later one",
				sender.name, sequence)
		}
	}
	sender.disk.statedCheckpoints = slices.DeleteFunc(slices.Clone(sender.disk.statedCheckpoints), isOmitted)
}

// checkTruncatedRecords requires the WAL to keep each decision, from which a restart derives the replica's
// confirmations, until q members can have stated a checkpoint that covers it (C1).
func (s *Simulation) checkTruncatedRecords(writer *process, records []*wire.Record) {
	var own quorum.MemberSet
	own.Add(writer.member) // It counts its latest checkpoint before it has stated that.
	certifiableSequence := s.findCertifiableSequence(own)
	for _, record := range records {
		if sequence := record.GetCommit().GetBallot().GetSequence(); sequence > certifiableSequence {
			s.failf(RuleForgottenStatement, "%s deleted the decision of sequence=%d; q members state no checkpoint after %d",
				writer.name, sequence, certifiableSequence)
		}
	}
}

// findCertifiableSequence returns the last checkpoint whose correct staters, with addedMembers and the Byzantine
// members, are a quorum in some epoch.
func (s *Simulation) findCertifiableSequence(addedMembers quorum.MemberSet) uint64 {
	for _, sequence := range slices.Backward(slices.Sorted(maps.Keys(s.checkpointStaters))) {
		staters := s.checkpointStaters[sequence] | addedMembers
		if slices.ContainsFunc(s.ledger.epochs, func(epoch *membership.Epoch) bool {
			return s.isQuorum(epoch.Number, staters.GetCount()+s.countByzantineVoters(epoch.Number))
		}) {
			return sequence
		}
	}
	return 0
}

// getStoredSequence returns the sequence number of the store's checkpoint, or 0.
func (p *process) getStoredSequence() uint64 {
	database, err := mvcc.Open(p.disk.store.CloneWithoutDamage())
	if err != nil {
		return 0
	}
	return database.GetSequence()
}
