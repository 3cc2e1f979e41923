package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func wrapProposal(vote *wire.Vote, block *operation.Block) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: vote, Block: block.Encoded}}}
}

// The primary signs a ballot of the current epoch for a block whose header names the previous one, and
// delivers the body under an unsigned ballot that matches the header.
func TestBlockOfPreviousEpochIsNotCommitted(t *testing.T) {
	t.Parallel()
	const primary, memberCount = 0, 7
	for _, revision := range []rules.Revision{rules.Current, rules.Revision0} {
		s := startCluster(t, memberCount, primary)
		rotateKeys(t, s, 3)
		requireSavedPut(t, s, 0)
		dropMessages(s, func(packet Packet) bool { return packet.From == primary && !isMessageKind(packet, "status") })
		require.NoError(t, s.RunFor(20*time.Millisecond))

		head := s.GetCommittedBlock(s.GetCommittedSequence())
		header := operation.BlockHeader{Epoch: head.Epoch - 1, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time, Rules: revision}
		block := operation.NewBlock(header, nil)
		ballot := buildBallot(wire.Phase_PHASE_PREPARE, 0, block)
		ballot.Epoch = head.Epoch
		for backup := 1; backup < memberCount; backup++ {
			s.Inject(Packet{From: primary, To: backup, Message: wrapVote(s.SignBallot(primary, ballot))})
			s.Inject(Packet{From: primary, To: backup, Message: wrapProposal(&wire.Vote{Ballot: buildBallot(wire.Phase_PHASE_PREPARE, 0, block)}, block)})
		}
		requireSavedPut(t, s, 0)
		require.NotEqual(t, block.Digest, s.GetCommittedBlock(block.Sequence).Digest)
	}
}

// The liars know nothing of any particular defect: they change fields by reflection.
func TestVariedProposalsStopNoCorrectReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(250) {
		options := DefaultOptions(4)
		options.Seed, options.Liars = seed, []int{0}
		s := New(options)
		waitForCode(t, s, s.RevokeKey(0, 3, s.genesis.Epoch.GetActiveKey(3)), wire.Code_CODE_OK)
		s.adversary.lies.VariationProbability = 1
		t.Logf("seed=%d", seed)
		requireSavedPut(t, s, 0)
	}
}

// appendSyncedRecords adds records to the WAL of a stopped replica.
func appendSyncedRecords(s *Simulation, member int, records ...*wire.Record) {
	target := s.companies[member].machine.disk
	for _, record := range records {
		record = record.CloneVT()
		record.Index = target.records[len(target.records)-1].Index + 1
		target.records = append(target.records, record)
	}
	target.syncedCount = len(target.records)
}

// The test writes the log that replicas with the original rules leave when they stop at a block of the
// previous epoch: a barrier, that block, and its child. Some replicas hold only their lock, or nothing.
func TestClusterThatHaltedAtBlockOfPreviousEpochResumes(t *testing.T) {
	t.Parallel()
	for _, decidedCount := range []int{0, 1, 6} {
		t.Run(fmt.Sprint("decided_count=", decidedCount), func(t *testing.T) {
			options := DefaultOptions(7)
			options.AdmitsWritesBeforeSwitch = true
			s := New(options)
			dropMessages(s, func(Packet) bool { return true })
			require.NoError(t, s.RunFor(20*time.Millisecond))
			revocation := s.RevokeKey(0, 3, s.genesis.Epoch.GetActiveKey(3))
			waitUntil(t, s, func() bool { return revocation.Request != nil })
			for member := range 7 {
				s.Kill(member)
			}
			buildChild := func(parent *operation.Block, epoch uint64, requests ...*operation.Request) (*operation.Block, *wire.Record) {
				header := operation.BlockHeader{Epoch: epoch, Sequence: parent.Sequence + 1, Parent: parent.Digest, Time: s.GetTime().UnixNano(), Rules: rules.Revision0}
				block := operation.NewBlock(header, requests)
				return s.ledger.addBlock(block.Encoded), &wire.Record{Body: &wire.Record_Block{Block: block.Encoded}}
			}
			certify := func(phase wire.Phase, block *operation.Block) *wire.Certificate {
				certificate := &wire.Certificate{Ballot: buildBallot(phase, 0, block)}
				for member := range 5 {
					certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: s.SignBallot(member, certificate.Ballot).Signature})
				}
				return certificate
			}
			decide := func(block *operation.Block) *wire.Record {
				record := &wire.Record{Body: &wire.Record_Commit{Commit: certify(wire.Phase_PHASE_COMMIT, block)}}
				s.checkRecord(&process{machine: s.machines[0]}, record)
				return record
			}
			barrier, barrierRecord := buildChild(&operation.Block{Digest: s.genesis.ClusterID}, 0, revocation.Request)
			barrierDecision := decide(barrier)
			invalid, invalidRecord := buildChild(barrier, 0)
			child, childRecord := buildChild(invalid, 1)
			voting := &wire.VotingState{Epoch: 1, Anchor: &wire.BlockReference{Sequence: child.Sequence, Digest: child.Digest[:]}, HasPreparedAnchor: true, HighestSequence: child.Sequence}
			for member := range 7 {
				appendSyncedRecords(s, member, barrierRecord, barrierDecision)
				if member < 6 {
					appendSyncedRecords(s, member, invalidRecord, childRecord, &wire.Record{Body: &wire.Record_VotingState{VotingState: voting}},
						&wire.Record{Body: &wire.Record_Lock{Lock: certify(wire.Phase_PHASE_PREPARE, child)}})
				}
				if member < decidedCount {
					appendSyncedRecords(s, member, decide(child))
				}
			}
			require.NoError(t, s.Converge())
			require.Equal(t, invalid.Digest, s.GetCommittedBlock(invalid.Sequence).Digest)
		})
	}
}

// Under rules revision 1, correct backups could lock a request with an invalid signature. Member 6 has to fetch it.
func TestW6LockedBlockWithInvalidSignatureSurvivesUpgradeAndCatchUp(t *testing.T) {
	t.Parallel()
	for _, lockedCount := range []int{1, 5} {
		options := DefaultOptions(7)
		options.AdmitsWritesBeforeSwitch = true
		s := New(options)
		dropMessages(s, func(Packet) bool { return true })
		require.NoError(t, s.RunFor(20*time.Millisecond))
		request := s.newByzantineHost(s.companies[byzantineCompany]).buildUnsignedWrite(ownSession)
		header := operation.BlockHeader{Sequence: 1, Parent: s.genesis.ClusterID, Time: s.GetTime().UnixNano(), Rules: rules.Revision1}
		block := s.ledger.addBlock(operation.NewBlock(header, []*operation.Request{request}).Encoded)
		lock := &wire.Certificate{Ballot: buildBallot(wire.Phase_PHASE_PREPARE, 0, block)}
		for member := range 5 {
			lock.Signatures = append(lock.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: s.SignBallot(member, lock.Ballot).Signature})
		}
		voting := &wire.VotingState{Anchor: &wire.BlockReference{Sequence: 1, Digest: block.Digest[:]}, HasPreparedAnchor: true, HighestSequence: 1}
		for member := range 7 {
			s.Kill(member)
			if member < 5 {
				appendSyncedRecords(s, member, &wire.Record{Body: &wire.Record_Block{Block: block.Encoded}}, &wire.Record{Body: &wire.Record_VotingState{VotingState: voting}})
			}
			if member < lockedCount {
				appendSyncedRecords(s, member, &wire.Record{Body: &wire.Record_Lock{Lock: lock}})
			}
		}
		require.NoError(t, s.Converge(), "W6 violated")
		require.Equal(t, block.Digest, s.GetCommittedBlock(1).Digest)
		s.Kill(0)
		s.Kill(2) // Members 5 and 6 are now part of every quorum.
		requireSavedPut(t, s, 0)
	}
}
