package simulator

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// replayStream is separate, so that the malicious requests change no event of a seed.
const replayStream = 100

// recordedLog is a log with the outcomes of its first execution. Its last entry has a state digest.
type recordedLog struct {
	genesis *membership.Genesis
	entries []ledgerEntry
	// snapshotSequence selects the first checkpoint at or after it for the replay from a snapshot.
	snapshotSequence uint64
	codeCounts       map[wire.Code]int
}

// checkReplay ends the simulation. A replay starts with empty caches and other hash seeds, but only a
// test can also give it another wall clock and time zone.
func (s *Simulation) checkReplay() {
	if s.failure != nil {
		return
	}
	log, err := s.recordLog()
	if err == nil {
		err = log.replay()
	}
	if err != nil {
		s.failf(RuleFork, "%v", err)
	}
}

// recordLog extends the committed log by blocks of a malicious company, as a Byzantine primary may order them.
func (s *Simulation) recordLog() (*recordedLog, error) {
	r, machine := newRandom(s.options.Seed, replayStream), s.ledger.machine
	log := &recordedLog{genesis: s.genesis, entries: slices.Clone(s.ledger.entries), codeCounts: map[wire.Code]int{}}
	attacker := &maliciousCompany{random: r, clusterID: s.genesis.ClusterID, company: s.companies[drawElement(r, s.ledger.getLatestEpoch().GetVoters()...)].Company}
	for index := range maliciousBlockCount {
		entry, results, snapshot, err := executeForReplay(machine, attacker.buildBlock(machine.GetHead(), s.readMembership().GetDecisionCounter()), index == maliciousBlockCount-1)
		if err != nil {
			return nil, fmt.Errorf("a malicious company's block does not execute: %w", err)
		}
		if snapshot != nil {
			snapshot.Release()
		}
		for _, encoded := range results {
			result := &wire.Result{}
			if err := result.UnmarshalVT(encoded); err != nil {
				return nil, err
			}
			log.codeCounts[result.Code]++
		}
		log.entries = append(log.entries, entry)
	}
	log.snapshotSequence = r.Uint64N(uint64(len(log.entries)))
	return log, nil
}

// executeForReplay returns a snapshot, which the caller releases, if the block is a checkpoint or isLast is set.
func executeForReplay(machine *state.Machine, block *operation.Block, isLast bool) (entry ledgerEntry, results [][]byte, snapshot *mvcc.Snapshot, err error) {
	epoch := machine.GetHead().Epoch
	execution, err := machine.Execute(block)
	if err != nil {
		return ledgerEntry{}, nil, nil, err
	}
	entry = ledgerEntry{block: block, executed: operation.NewBlockResults(epoch.Digest, block, execution.Results).Executed}
	if execution.Checkpoint == nil && isLast {
		execution.Checkpoint = machine.GetDatabase().Freeze()
	}
	if execution.Checkpoint != nil {
		if snapshot, err = execution.Checkpoint.Persist(); err == nil {
			entry.stateDigest = bytes.Clone(snapshot.Digest[:])
		}
	}
	return entry, execution.Results, snapshot, err
}

// replay executes the log from genesis, and its end again from a snapshot.
func (l *recordedLog) replay() error {
	restored, err := state.Open(mvcc.NewMemoryStore(), l.genesis)
	if err != nil {
		return err
	}
	machine, err := state.Open(mvcc.NewMemoryStore(), l.genesis)
	if err != nil {
		return err
	}
	if err := l.executeRemainder(machine, restored); err != nil {
		return fmt.Errorf("replay from genesis: %w", err)
	}
	if err := l.executeRemainder(restored, nil); err != nil {
		return fmt.Errorf("replay from a snapshot: %w", err)
	}
	return nil
}

// executeRemainder also installs one snapshot in receiver, unless that is nil.
func (l *recordedLog) executeRemainder(machine, receiver *state.Machine) error {
	for _, expected := range l.entries[machine.GetHead().Sequence:] {
		sequence := expected.block.Sequence
		actual, _, snapshot, err := executeForReplay(machine, expected.block, sequence == uint64(len(l.entries)))
		if snapshot != nil {
			if receiver != nil && sequence >= l.snapshotSequence {
				err, receiver = installSnapshot(receiver, snapshot), nil
			}
			snapshot.Release()
		}
		switch {
		case err != nil:
			return err
		case !actual.executed.EqualVT(expected.executed):
			return fmt.Errorf("the results at sequence=%d differ from the first execution", sequence)
		case !bytes.Equal(actual.stateDigest, expected.stateDigest):
			return fmt.Errorf("the state digest at sequence=%d differs from the first execution", sequence)
		}
	}
	return nil
}

func installSnapshot(receiver *state.Machine, snapshot *mvcc.Snapshot) error {
	restore, err := receiver.GetDatabase().BeginRestore(snapshot.Digest, snapshot.ReadManifest())
	if err != nil {
		return err
	}
	for _, index := range restore.GetMissingChunks() {
		chunk, err := snapshot.ReadChunk(index)
		if err != nil {
			return err
		}
		if err := restore.AddChunk(index, chunk); err != nil {
			return err
		}
	}
	installed, err := receiver.FinishRestore(restore)
	if err == nil {
		installed.Release()
	}
	return err
}
