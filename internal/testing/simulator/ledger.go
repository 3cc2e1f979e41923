package simulator

import (
	"bytes"
	"errors"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ledgerEntry is one committed block and what executing it must yield.
type ledgerEntry struct {
	block       *operation.Block
	epoch       uint64
	executed    *wire.Executed
	stateDigest []byte // Nil unless the block is a checkpoint.
}

// ledger is the one log that the commit records of all correct replicas must form. It executes that
// log on a state machine that never crashes or restores a snapshot.
type ledger struct {
	genesis  *membership.Genesis
	verifier *signature.Verifier
	machine  *state.Machine
	// blocks holds every block that a replica has written to its WAL.
	blocks map[wire.Digest]*operation.Block
	// decisions holds the committed digest of each sequence number, also ahead of execution.
	decisions map[uint64]wire.Digest
	// commitBallots holds the ballot of every commit certificate.
	commitBallots map[votePosition]*wire.Ballot
	// baseSequence and baseStateDigest describe the first checkpoint of a restored cluster. Otherwise they are zero.
	baseSequence    uint64
	baseStateDigest []byte
	entries         []ledgerEntry // From baseSequence plus one.
	epochs          []*membership.Epoch
	// decodedBlocks avoids hashing a block once per replica.
	decodedBlocks map[string]*operation.Block
}

func newLedger(genesis *membership.Genesis, store mvcc.Store, verifier *signature.Verifier) (*ledger, error) {
	machine, err := state.Open(store, genesis)
	l := &ledger{
		genesis:       genesis,
		verifier:      verifier,
		machine:       machine,
		blocks:        map[wire.Digest]*operation.Block{},
		decisions:     map[uint64]wire.Digest{0: genesis.ClusterID},
		commitBallots: map[votePosition]*wire.Ballot{},
		epochs:        []*membership.Epoch{genesis.Epoch},
		decodedBlocks: map[string]*operation.Block{},
	}
	if err == nil && genesis.Restore != nil {
		head, snapshot := machine.GetHead(), machine.GetDatabase().OpenDurableSnapshot()
		defer snapshot.Release()
		l.baseSequence, l.baseStateDigest = head.Sequence, bytes.Clone(snapshot.Digest[:])
		l.decisions[head.Sequence], l.epochs = head.Digest, append(l.epochs, head.Epoch)
	}
	return l, err
}

func (l *ledger) getSequence() uint64 { return l.baseSequence + uint64(len(l.entries)) }

func (l *ledger) getLatestEpoch() *membership.Epoch { return l.epochs[len(l.epochs)-1] }

// findEpoch returns nil for an epoch that has not begun.
func (l *ledger) findEpoch(number uint64) *membership.Epoch {
	if number >= uint64(len(l.epochs)) {
		return nil
	}
	return l.epochs[number]
}

// findEntry returns nil for a sequence number that is not committed.
func (l *ledger) findEntry(sequence uint64) *ledgerEntry {
	if sequence <= l.baseSequence || sequence > l.getSequence() {
		return nil
	}
	return &l.entries[sequence-l.baseSequence-1]
}

// hasCheckpoint reports whether the state after sequence has stateDigest.
func (l *ledger) hasCheckpoint(sequence uint64, stateDigest []byte) bool {
	if entry := l.findEntry(sequence); entry != nil {
		return bytes.Equal(entry.stateDigest, stateDigest)
	}
	return sequence != 0 && sequence == l.baseSequence && bytes.Equal(l.baseStateDigest, stateDigest)
}

// decodeBlock returns nil for a malformed block.
func (l *ledger) decodeBlock(encoded []byte) *operation.Block {
	if block, isDecoded := l.decodedBlocks[string(encoded)]; isDecoded {
		return block
	}
	block, err := operation.DecodeCommittedBlock(encoded, l.genesis.ClusterID)
	if err != nil {
		return nil
	}
	l.decodedBlocks[string(encoded)] = block
	return block
}

func (l *ledger) addBlock(encoded []byte) *operation.Block {
	block := l.decodeBlock(encoded)
	if block != nil {
		l.blocks[block.Digest] = block
	}
	return block
}

// areOnOneChain reports whether the block of one ballot equals or descends from that of the other.
func (l *ledger) areOnOneChain(first, second *wire.Ballot) bool {
	if first.Sequence > second.Sequence {
		first, second = second, first
	}
	digest := wire.Digest(second.Digest)
	for sequence := second.Sequence; sequence > first.Sequence; sequence-- {
		block := l.blocks[digest]
		if block == nil {
			return false
		}
		digest = block.Parent
	}
	return digest == wire.Digest(first.Digest)
}

// isSupersededByCommit reports whether O2 lets a replica leave the chain of its earlier PREPARE: later
// descends from a block that was committed in the same view and that conflicts with earlier.
func (l *ledger) isSupersededByCommit(earlier, later *wire.Ballot) bool {
	for sequence := later.Sequence - 1; sequence > l.baseSequence; sequence-- {
		commit := l.commitBallots[votePosition{later.Epoch, later.View, sequence}]
		if commit != nil && l.areOnOneChain(commit, later) && !l.areOnOneChain(commit, earlier) {
			return true
		}
	}
	return false
}

// checkRecord checks a record that a correct replica appends, and extends the ledger.
func (s *Simulation) checkRecord(writer *process, record *wire.Record) {
	switch body := record.Body.(type) {
	case *wire.Record_Block:
		if block := s.ledger.addBlock(body.Block); block == nil {
			s.failf(RuleReplicaFailure, "%s wrote a malformed block at index=%d", writer.name, record.Index)
		} else if s.ledger.decisions[block.Sequence] == block.Digest {
			s.addDecision(writer, block.Sequence-1, block.Parent)
		}
	case *wire.Record_Lock:
		s.checkCertificate(writer, body.Lock, wire.Phase_PHASE_PREPARE)
	case *wire.Record_Commit:
		if s.checkCertificate(writer, body.Commit, wire.Phase_PHASE_COMMIT) {
			s.ledger.commitBallots[getBallotPosition(body.Commit.Ballot)] = body.Commit.Ballot
			s.addDecision(writer, body.Commit.Ballot.Sequence, wire.Digest(body.Commit.Ballot.Digest))
		}
	}
	s.executeDecisions()
}

// checkCertificate counts the signers itself, so that it does not share a defect with the product's
// verifier or quorum arithmetic.
func (s *Simulation) checkCertificate(writer *process, certificate *wire.Certificate, phase wire.Phase) (isValid bool) {
	ballot, signers := certificate.GetBallot(), map[uint32]bool{}
	if ballot.GetPhase() != phase || len(ballot.Digest) != len(wire.Digest{}) {
		s.failf(RuleRetiredKey, "%s accepted %s, expected phase=%s", writer.name, formatCertificate(certificate), phase)
		return false
	}
	for _, entry := range certificate.Signatures {
		if s.isSignedByVotingKey(ballot, entry.Member, entry.Signature) {
			signers[entry.Member] = true
		}
	}
	if !s.isQuorum(ballot.Epoch, len(signers)) {
		s.failf(RuleRetiredKey, "%s accepted %s, which only %d members signed with that epoch's active keys", writer.name, formatCertificate(certificate), len(signers))
		return false
	}
	return true
}

// isQuorum reports whether any two sets of this size share more than f members.
func (s *Simulation) isQuorum(epochNumber uint64, size int) bool {
	memberCount := s.ledger.getMembers(epochNumber).GetSize()
	return 2*size-memberCount > (memberCount-1)/3
}

// addDecision records that a block and its ancestors are committed.
func (s *Simulation) addDecision(writer *process, sequence uint64, digest wire.Digest) {
	for {
		if decided, isDecided := s.ledger.decisions[sequence]; isDecided {
			if decided != digest {
				s.failf(RuleFork, "%s committed block %s at sequence=%d, where block %s is committed", writer.name, formatDigest(digest[:]), sequence, formatDigest(decided[:]))
			}
			return
		}
		s.ledger.decisions[sequence] = digest
		block := s.ledger.blocks[digest]
		if block == nil {
			return
		}
		sequence, digest = sequence-1, block.Parent
	}
}

func (s *Simulation) executeDecisions() {
	for s.failure == nil {
		block := s.ledger.blocks[s.ledger.decisions[s.ledger.getSequence()+1]]
		if block == nil {
			return
		}
		if err := s.executeBlock(block); err != nil {
			s.failf(RuleFork, "committed %s does not extend the log: %v", s.formatBlock(block.Encoded), err)
		}
	}
}

func (s *Simulation) executeBlock(block *operation.Block) error {
	ledger, epoch := s.ledger, s.ledger.getLatestEpoch()
	if parent := ledger.findEntry(block.Sequence - 1); parent != nil && block.Rules < parent.block.Rules {
		return errors.New("its rules revision is below its parent's")
	}
	execution, err := ledger.machine.Execute(block)
	if err != nil {
		return err
	}
	entry := ledgerEntry{block: block, epoch: epoch.Number, executed: operation.NewBlockResults(epoch.Digest, block, execution.Results).Executed}
	if execution.Checkpoint != nil {
		snapshot, err := execution.Checkpoint.Persist()
		if err != nil {
			return err
		}
		entry.stateDigest = bytes.Clone(snapshot.Digest[:])
		snapshot.Release()
	}
	ledger.entries = append(ledger.entries, entry)
	s.applyToModel(block, execution.Results)
	if next := execution.Head.Epoch; next.Number != epoch.Number {
		ledger.epochs = append(ledger.epochs, next)
		if next.Version != epoch.Version {
			s.checkMemberListSteps(epoch.MemberList, next.MemberList)
		}
		s.tracef("ledger: sequence=%d is the barrier before epoch=%d", block.Sequence, next.Number)
		s.triggerFault(nil)
	}
	return nil
}

func (s *Simulation) checkBlockReference(sender *process, reference *wire.BlockReference) {
	if decided, isDecided := s.ledger.decisions[reference.GetSequence()]; !isDecided || !bytes.Equal(decided[:], reference.GetDigest()) {
		s.failf(RuleFork, "%s states that it executed %s; the committed block is %s", sender.name, formatReference(reference), formatDigest(decided[:]))
	}
}

func (s *Simulation) checkStatus(sender *process, status *wire.Status) {
	s.checkExecutionIsDurable(sender, status.ExecutedSequence)
	s.checkDecisionIsDurable(sender, status.CommittedSequence)
	for _, checkpoint := range status.Checkpoints {
		if !s.ledger.hasCheckpoint(checkpoint.Sequence, checkpoint.StateDigest) {
			s.failf(RuleFork, "%s has state digest %s at checkpoint sequence=%d, which differs from the ledger's", sender.name, formatDigest(checkpoint.StateDigest), checkpoint.Sequence)
		}
	}
	s.checkCheckpointStatements(sender, status)
}

func (s *Simulation) checkExecutionIsDurable(sender *process, sequence uint64) {
	sender.disk.exposedSequence = max(sender.disk.exposedSequence, sequence)
	s.checkDecisionIsDurable(sender, sequence)
}

// checkDecisionIsDurable requires a decision, or a lock at or above it, to be synced before a message
// exposes it. A lock does not suffice for a barrier (O5).
func (s *Simulation) checkDecisionIsDurable(sender *process, sequence uint64) {
	entry, lock := s.ledger.findEntry(sequence), sender.durable.lock
	isLocked := entry != nil && lock.epoch == entry.epoch && lock.sequence >= sequence
	if next := lock.epoch + 1; next < uint64(len(s.ledger.epochs)) && s.ledger.epochs[next].ParentSequence == sequence {
		isLocked = false
	}
	if !isLocked && !sender.isDecisionDurable(sequence) {
		s.failf(RuleUnsyncedVote, "%s exposed executed sequence=%d; its highest synced decision is %d and its lock %+v", sender.name, sequence, sender.durable.committedSequence, lock)
	}
}

// checkServingState requires a restarted replica to answer from no earlier state than it has exposed (O5).
func (s *Simulation) checkServingState(p *process) {
	// Reads use the machine, which is ahead of the status between a job and its event.
	sequence := p.node.GetExecutedSequence()
	if p.node.GetServingState().ActiveKey != nil && sequence < p.disk.exposedSequence {
		s.failf(RuleUnsyncedVote, "%s answers at sequence=%d, but has exposed sequence=%d", p.name, sequence, p.disk.exposedSequence)
	}
}

func (s *Simulation) checkSignedBlock(signer *process, signed *node.SignedBlock) {
	s.checkExecutionIsDurable(signer, signed.Results.Executed.Sequence)
	s.checkExecuted(signer.name, signed.Results.Executed)
}

func (s *Simulation) checkExecuted(source string, executed *wire.Executed) {
	entry := s.ledger.findEntry(executed.Sequence)
	if entry == nil || !bytes.Equal(wire.Encode(entry.executed), wire.Encode(executed)) {
		s.failf(RuleFork, "%s has epoch_digest=%s block=%s result_root=%s at sequence=%d, which differs from the ledger",
			source, formatDigest(executed.EpochDigest), formatDigest(executed.BlockDigest), formatDigest(executed.ResultRoot), executed.Sequence)
	}
}

// readLedger evaluates query in the ledger's latest state.
func (s *Simulation) readLedger(reader *membership.Identity, query *wire.Query) *wire.QueryResult {
	result := &wire.QueryResult{}
	answer, err := s.ledger.machine.Read(reader, query, mvcc.Latest)
	if err == nil {
		err = result.UnmarshalVT(answer.Result)
	}
	if err != nil {
		s.failf(RuleReplicaFailure, "read %v in the ledger: %v", query, err)
	}
	return result
}
