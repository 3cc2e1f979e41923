package simulator

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func hasKeyOnDisk(s *Simulation, member int, publicKey []byte) bool {
	return slices.ContainsFunc(s.companies[member].machine.disk.keys, func(key node.SigningKey) bool {
		return bytes.Equal(key.Signer.GetPublicKey(), publicKey)
	})
}

// countVotes counts the votes that member sends in epoch 0 from now on.
func countVotes(s *Simulation, member int) *int {
	voteCount := new(0)
	observeMessages(s, func(packet Packet) {
		if vote := getOwnVote(packet.Message); packet.From == member && vote != nil && vote.Ballot.Epoch == 0 {
			*voteCount++
		}
	})
	return voteCount
}

// TestWipedReplicaDoesNotVoteWithItsOldKeys erases the log and the state but not the key files, which
// is the case in which a replica is able to contradict its forgotten votes.
func TestWipedReplicaDoesNotVoteWithItsOldKeys(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(4))
	restoreEmptyDisk := s.SaveDisk(0)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	restoreEmptyDisk()
	require.Empty(t, getAppendedRecords(s, 0))
	// The peers restart too, so they can show the replica only the votes that their disks hold (C3).
	for member := 1; member < 4; member++ {
		s.Crash(member)
		s.Start(member)
	}
	voteCount := countVotes(s, 0)
	s.Start(0)
	require.NoError(t, s.RunFor(time.Second), "C5 violated: the wiped replica contradicted a forgotten vote")
	require.Zero(t, *voteCount, "C5 violated: the wiped replica voted in the epoch of its forgotten votes")
	require.True(t, hasNotice(s, 0, node.NoticeRecoveryStarted, "C3") && hasNotice(s, 0, node.NoticeRecoveryFinished, "C5"))

	s.Kill(2)
	requireSavedPut(t, s, 0)
	requireVersion(t, s, 0, 2)
}

func TestC3RollbackThatIssuerMissesIsShownByPeers(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	rollBack, issuerPosition := s.SaveDisk(3), s.companies[3].issuerPosition
	s.BlockClients(2) // The receipt needs member 3, which sends its votes before its reply.
	requireSavedPut(t, s, 0)
	s.companies[3].issuerPosition = issuerPosition
	rollBack()
	voteCount := countVotes(s, 3)
	s.Start(3)
	waitForNewKeys(t, s, 3)
	require.True(t, hasNotice(s, 3, node.NoticeKeyDistrusted, "C3"))
	require.Zero(t, *voteCount)
	require.Empty(t, s.GetNotices(node.NoticeRecoveryStarted))
}

func TestC3PeerCannotStopReplicaWithIntactDisk(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 2)
	var lastVote *wire.Vote
	observeMessages(s, func(packet Packet) {
		if vote := getOwnVote(packet.Message); packet.From == 3 && vote != nil {
			lastVote = vote
		}
	})
	waitUntil(t, s, func() bool { return lastVote != nil })
	s.Crash(3)
	claimCount := 0
	rewriteStatuses(s, []int{2}, func(to int, status *wire.Status) {
		if to != 3 {
			return
		}
		// The claims alternate between a true vote and a later ballot under the same signature.
		status.HighestVoteOfReceiver = lastVote.CloneVT()
		status.HighestVoteOfReceiver.Ballot.Sequence += uint64(claimCount%2) * 1000
		claimCount++
	})
	s.Start(3)
	require.NoError(t, s.RunFor(time.Second))
	s.Kill(1)
	requireSavedPut(t, s, 0)
	require.Greater(t, claimCount, 2)
	require.Len(t, s.GetEpochs(), 1)
	require.Empty(t, slices.Concat(s.GetNotices(node.NoticeKeyDistrusted), s.GetNotices(node.NoticeRecoveryStarted)))
}

func TestO6ReplicaStopsOnlyIfMoreThanFaultCountContradictIt(t *testing.T) {
	t.Parallel()
	// Two liars of four stand in for correct members whose state differs from member 0's.
	s := startCluster(t, 4, 2, 3)
	alteredCount := 0
	alterDigests := func(to int, status *wire.Status) {
		if to == 0 && len(status.Checkpoints) > 0 {
			status.Checkpoints[len(status.Checkpoints)-1].StateDigest[0] ^= 1
			alteredCount++
		}
	}
	rewriteStatuses(s, []int{3}, alterDigests)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Positive(t, alteredCount)

	rewriteStatuses(s, []int{2}, alterDigests)
	err := s.RunFor(time.Second)
	requireFailure(t, err, RuleReplicaFailure)
	require.ErrorContains(t, err, "r0 stopped: "+node.ErrStateDiverged.Error())
}

func TestHugeSequenceClaimIsHarmlessAndRetractable(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 3)
	s.Crash(2)
	requireSavedPut(t, s, 0)
	retractClaim := rewriteStatuses(s, []int{3}, func(_ int, status *wire.Status) {
		status.Epoch, status.RequestedView = math.MaxUint64, math.MaxUint64
		status.CommittedSequence, status.ExecutedSequence = math.MaxUint64, math.MaxUint64
		status.Checkpoints = []*wire.Checkpoint{{Sequence: math.MaxUint64, StateDigest: make([]byte, len(wire.Digest{}))}}
	})
	// The claim is in the first status that member 2 receives (C4), and the receipt needs member 2.
	s.Start(2)
	s.BlockClients(3)
	waitUntil(t, s, func() bool { return s.GetStatus(2).Peers[3].Status.GetExecutedSequence() == math.MaxUint64 })
	requireSavedPut(t, s, 0)
	require.False(t, s.GetStatus(2).IsFetchingSnapshot)

	retractClaim()
	rotateKeys(t, s, 2)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	require.LessOrEqual(t, s.GetStatus(2).Peers[3].Status.ExecutedSequence, s.GetCommittedSequence())
	requireSavedPut(t, s, 0)
	require.Empty(t, s.GetNotices(node.NoticeViewEntered))
}

func TestAlteredSnapshotPartIsRejectedAndFetchedElsewhere(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(response *wire.SnapshotResponse, manifest []byte) (isAltered bool){
		"manifest": func(response *wire.SnapshotResponse, _ []byte) bool {
			response.Data[len(response.Data)-1] ^= 1
			return response.Part == 0
		},
		"chunk": func(response *wire.SnapshotResponse, _ []byte) bool {
			response.Data[len(response.Data)-1] ^= 1
			return response.Part > 0
		},
		"manifest at the index of a chunk": func(response *wire.SnapshotResponse, manifest []byte) bool {
			response.Data = manifest
			return response.Part > 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 4, 1)
			s.Crash(3)
			require.NoError(t, s.RunFor(6*time.Second))
			var manifest []byte
			isRejected := func() bool { return hasNotice(s, 3, node.NoticeMessageRejected, "C2") }
			// Until the rejection, only the liar serves parts.
			s.AddFilter(func(packet Packet) bool {
				if packet.Message.GetSnapshotResponse() == nil || packet.From != 1 {
					return packet.Message.GetSnapshotResponse() == nil || isRejected()
				}
				packet.Message = packet.Message.CloneVT()
				response := packet.Message.GetSnapshotResponse()
				if response.Part == 0 {
					manifest = slices.Clone(response.Data)
				}
				if !alter(response, manifest) {
					return true
				}
				s.Inject(packet)
				return false
			})
			s.Start(3)
			require.NoError(t, s.RunUntil(time.Minute, isRejected))
			waitUntil(t, s, func() bool { return hasNotice(s, 3, node.NoticeSnapshotInstalled, "C2") })
			s.Kill(1)
			requireVersion(t, s, 0, 1)
		})
	}
}

// The issuer has missed the last reports, and the peers have restarted since they saw the votes.
func TestRollbackThatNoRunningProcessWitnessedIsDetected(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	rollBack, issuerPosition := s.SaveDisk(3), s.companies[3].issuerPosition
	s.BlockClients(2)
	requireSavedPut(t, s, 0)
	rollBack()
	s.companies[3].issuerPosition = issuerPosition
	for member := range 3 {
		s.Kill(member)
		s.Start(member)
	}
	s.Start(3)
	require.NoError(t, s.RunFor(time.Second))
	require.True(t, hasNotice(s, 3, node.NoticeKeyDistrusted, "C3"))
	require.NoError(t, s.Converge())
}
