package simulator

import (
	"bytes"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// TestChecksCanFail gives each check what a defective replica or client would produce.
func TestChecksCanFail(t *testing.T) {
	t.Parallel()
	otherDigest := bytes.Repeat([]byte{1}, len(wire.Digest{}))
	buildBlockBallot := func(s *Simulation, phase wire.Phase) *wire.Ballot {
		return buildBallot(phase, 0, s.GetCommittedBlock(s.GetCommittedSequence()))
	}
	sendVote := func(s *Simulation, ballot *wire.Ballot) {
		s.checkSentMessage(s.companies[0].machine.process, wrapVote(s.SignBallot(0, ballot)))
	}
	for name, testCase := range map[string]struct {
		expectedRule Rule
		violate      func(s *Simulation, write *Write)
	}{
		"second PREPARE for a sequence number": {RuleConflictingVotes, func(s *Simulation, _ *Write) {
			ballot := buildBlockBallot(s, wire.Phase_PHASE_PREPARE)
			ballot.Digest = otherDigest
			sendVote(s, ballot)
		}},
		"COMMIT without a synced lock": {RuleUnsyncedVote, func(s *Simulation, _ *Write) {
			ballot := buildBlockBallot(s, wire.Phase_PHASE_COMMIT)
			ballot.Sequence += 10
			sendVote(s, ballot)
		}},
		"certificate with one member three times": {RuleRetiredKey, func(s *Simulation, _ *Write) {
			ballot := buildBlockBallot(s, wire.Phase_PHASE_COMMIT)
			entry := &wire.MemberSignature{Member: 1, Signature: s.SignBallot(1, ballot).Signature}
			certificate := &wire.Certificate{Ballot: ballot, Signatures: []*wire.MemberSignature{entry, entry, entry}}
			s.checkRecord(s.companies[0].machine.process, &wire.Record{Body: &wire.Record_Commit{Commit: certificate}})
		}},
		"other state digest": {RuleFork, func(s *Simulation, _ *Write) {
			s.checkStatus(s.companies[0].machine.process, &wire.Status{Checkpoints: []*wire.Checkpoint{{Sequence: 1, StateDigest: otherDigest}}})
		}},
		"other result root": {RuleFork, func(s *Simulation, write *Write) {
			executed := write.exchange.Outcome.Executed.CloneVT()
			executed.ResultRoot = otherDigest
			s.checkExecuted("r0", executed)
		}},
		"write applied again": {RuleExactlyOnce, func(s *Simulation, write *Write) {
			result := write.Result.CloneVT()
			result.Sequence++
			s.applyToModel(s.GetCommittedBlock(write.Result.Sequence), [][]byte{wire.Encode(result)})
		}},
		"forgotten checkpoint": {RuleRetention, func(s *Simulation, _ *Write) {
			s.machines[0].disk.statedCheckpoints = []uint64{1}
			s.checkStatus(s.machines[0].process, &wire.Status{})
		}},
		"put after a get beyond its deadline": {RuleLinearizability, func(s *Simulation, write *Write) {
			read := s.Get(0)
			read.startTime = write.deadline.Add(time.Minute)
			s.runUntil(s.now+time.Second, func() bool { return read.Result != nil })
			s.checkOverdueWrite(write, write.Result)
		}},
		"not found after a saved write": {RuleLinearizability, func(s *Simulation, _ *Write) {
			read := s.Get(0)
			read.Result = &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND, Value: &wire.KeyValue{Code: wire.Code_CODE_NOT_FOUND}}
			s.checkRead(read, s.genesis.Epoch)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := New(DefaultOptions(4))
			testCase.violate(s, requireSavedPut(t, s, 0))
			requireFailure(t, s.GetError(), testCase.expectedRule)
		})
	}
}
