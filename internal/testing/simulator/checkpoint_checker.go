package simulator

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// retentionChecker asserts the retention invariant (C10) at each status, installation and WAL truncation of a correct
// replica. It computes the catch-up point from what the correct members have really saved, and fails if one of them
// gives up anything from that point on.
type retentionChecker struct {
	// staters holds the correct members that have ever stated each checkpoint, by its sequence number.
	staters map[uint64]quorum.MemberSet
	// savedSequences holds the highest checkpoint that each correct member has served.
	savedSequences [wire.MaxMemberCount]uint64
	// installedSequence is the highest certified checkpoint that a correct member has installed.
	installedSequence uint64
}

// countRequiredCorrectMembers returns the fewest correct members that complete a certification in any epoch.
func (s *Simulation) countRequiredCorrectMembers() int {
	count := wire.MaxMemberCount
	for _, epoch := range s.ledger.epochs {
		count = min(count, epoch.GetCertificationSize()-s.countByzantineVoters(epoch.Number))
	}
	return max(count, 1)
}

// findCatchUpPoint returns the checkpoint below which no lagging member needs anything.
func (s *Simulation) findCatchUpPoint() uint64 {
	sequences := s.retention.savedSequences
	return max(s.retention.installedSequence, orderstat.SelectKthHighest(sequences[:], s.countRequiredCorrectMembers()))
}

// checkCheckpointStatements requires each checkpoint to be in the sender's synced WAL when it is first stated, and to
// stay stated, across restarts, until the catch-up point has passed it.
func (s *Simulation) checkCheckpointStatements(sender *process, status *wire.Status) {
	retention := &s.retention
	for _, checkpoint := range status.Checkpoints {
		sequence := checkpoint.Sequence
		if !checkpoint.IsReleased {
			retention.savedSequences[sender.member] = max(retention.savedSequences[sender.member], sequence)
		}
		if slices.Contains(sender.disk.statedCheckpoints, sequence) {
			continue
		}
		staters := retention.staters[sequence]
		staters.Add(sender.member)
		retention.staters[sequence] = staters
		if slices.Contains(sender.durable.checkpoints, sequence) {
			sender.disk.statedCheckpoints = append(slices.Clip(sender.disk.statedCheckpoints), sequence)
		} else if !status.IsDiskInDoubt {
			s.failf(RuleUnsyncedVote, "%s stated checkpoint sequence=%d, which its synced WAL lacks", sender.name, sequence)
		}
	}
	isOmitted := func(sequence uint64) bool { return catchup.FindStatement(status, sequence) == nil }
	for _, sequence := range sender.disk.statedCheckpoints {
		if isOmitted(sequence) {
			s.requireBelowCatchUpPoint(sender, "no longer states checkpoint", sequence)
		}
	}
	sender.disk.statedCheckpoints = slices.DeleteFunc(slices.Clone(sender.disk.statedCheckpoints), isOmitted)
	s.checkSkippedCheckpoints(sender, status)
	s.checkServedData(sender, status)
}

// checkSkippedCheckpoints takes a served checkpoint whose predecessor the sender does not state for an installed one.
// That covers a rebuild, and a digest that a crash has erased.
func (s *Simulation) checkSkippedCheckpoints(sender *process, status *wire.Status) {
	for _, checkpoint := range status.Checkpoints {
		if checkpoint.IsReleased || catchup.FindStatement(sender.lastStatus, checkpoint.Sequence) != nil {
			continue
		}
		for sequence, point := checkpoint.Sequence-1, s.findCatchUpPoint(); sequence >= max(point, 1); sequence-- {
			entry := s.ledger.findEntry(sequence)
			if entry == nil || catchup.FindStatement(status, sequence) != nil {
				break
			}
			if entry.stateDigest != nil {
				s.requireCertification(sender, checkpoint.Sequence)
				break
			}
		}
	}
}

// checkServedData requires a process to keep serving its checkpoints and blocks from the catch-up point on.
func (s *Simulation) checkServedData(sender *process, status *wire.Status) {
	previous := sender.lastStatus
	sender.lastStatus = status
	for _, checkpoint := range previous.GetCheckpoints() {
		statement := catchup.FindStatement(status, checkpoint.Sequence)
		if !checkpoint.IsReleased && (statement == nil || statement.IsReleased) {
			s.requireBelowCatchUpPoint(sender, "released checkpoint", checkpoint.Sequence)
		}
	}
	if previous != nil && status.LogStartSequence > previous.LogStartSequence {
		s.requireBelowCatchUpPoint(sender, "dropped the block after", status.LogStartSequence-2)
	}
}

// checkInstallation lets a replica install a certified checkpoint, or one that it has saved before.
func (s *Simulation) checkInstallation(installer *process, sequence uint64) {
	isCertified := s.retention.staters[sequence].GetCount() >= s.countRequiredCorrectMembers()
	if isCertified || sequence > s.retention.savedSequences[installer.member] {
		s.requireCertification(installer, sequence)
	}
}

// requireCertification requires c correct members to state a checkpoint that a replica has skipped to, so that the
// blocks and checkpoints before it need no confirmation.
func (s *Simulation) requireCertification(installer *process, sequence uint64) {
	staters := s.retention.staters[sequence]
	staters.Add(installer.member)
	if staters.GetCount() < s.countRequiredCorrectMembers() {
		s.failf(RuleRetention, "%s skipped to checkpoint sequence=%d, which only %d correct members state",
			installer.name, sequence, staters.GetCount())
	}
	s.retention.installedSequence = max(s.retention.installedSequence, sequence)
}

// checkTruncatedRecords requires the WAL to keep the decisions after the catch-up point, from which a restart derives
// the replica's log and confirmations (C1).
func (s *Simulation) checkTruncatedRecords(writer *process, records []*wire.Record) {
	if len(records) == 0 {
		return
	}
	saved := &s.retention.savedSequences[writer.member] // It counts its latest checkpoint before it has stated that.
	*saved = max(*saved, writer.getStoredSequence())
	for _, record := range records {
		if sequence := record.GetCommit().GetBallot().GetSequence(); sequence > 0 {
			s.requireBelowCatchUpPoint(writer, "deleted the decision after", sequence-1)
		}
	}
}

func (s *Simulation) requireBelowCatchUpPoint(replica *process, action string, sequence uint64) {
	if point := s.findCatchUpPoint(); sequence >= point {
		s.failf(RuleRetention, "%s %s sequence=%d, and the catch-up point is %d", replica.name, action, sequence, point)
	}
}

// getStoredSequence returns the sequence number of the store's checkpoint, or 0.
func (p *process) getStoredSequence() uint64 {
	database, err := mvcc.Open(p.disk.store.CloneWithoutDamage())
	if err != nil {
		return 0
	}
	return database.GetSequence()
}
