package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func revokeBothKeys(t *testing.T, s *Simulation, member int) {
	keys := s.ledger.getLatestEpoch().Keys[member]
	waitForCode(t, s, s.RevokeKey(0, member, keys.ActiveKey), wire.Code_CODE_OK)
	waitForCode(t, s, s.RevokeKey(0, member, keys.StandbyKey), wire.Code_CODE_OK)
	require.NotNil(t, s.ledger.getLatestEpoch().GetAwaitedKey(member))
}

// blockInstallation keeps a member that is not the primary from installing keys.
func blockInstallation(s *Simulation, member int) (allow func()) {
	_, allow = dropMessages(s, func(packet Packet) bool {
		return packet.From == member && (isMessageKind(packet, "own_request") || isMessageKind(packet, "forward"))
	})
	return allow
}

func TestM7RevokingEveryKeyDoesNotHaltCluster(t *testing.T) {
	t.Parallel()
	for _, restartsAll := range []bool{false, true} {
		s := startCluster(t, 7)
		genesisKeys := s.GetEpochs()[0].Keys
		for member, keys := range genesisKeys {
			s.SetIssuerDown(member, true) // No member replaces a key before its other one is revoked.
			waitForCode(t, s, s.RevokeKey(5, member, keys.ActiveKey), wire.Code_CODE_OK)
		}
		// The revocations wait behind another command, and then share one block.
		_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
		s.RequestRotation(0)
		require.NoError(t, s.RunFor(30*time.Millisecond))
		for member, keys := range genesisKeys {
			s.RevokeKey(5+member%2, member, keys.StandbyKey)
		}
		require.NoError(t, s.RunFor(30*time.Millisecond))
		allowCommits()
		waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().GetAwaitedKey(0) != nil })
		for member := range genesisKeys {
			require.Nil(t, s.ledger.getLatestEpoch().GetActiveKey(member), "member=%d", member)
		}
		s.Kill(5)
		s.Kill(6)
		require.NoError(t, s.RunFor(time.Second))
		for member := range 5 {
			s.SetIssuerDown(member, false)
			if restartsAll {
				s.Crash(member)
				s.Start(member)
			}
		}
		requireSavedPut(t, s, 0)
		requireVersion(t, s, 0, 2)
		waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().GetActiveKey(4) != nil })
		require.Empty(t, s.GetNotices(node.NoticeRecoveryStarted))
		require.NoError(t, s.Converge())
	}
}

// The revokers are the primary and its successor, and their connections stay open. checkCertificate and checkReceipt
// fail the run if a revoked key counts after its barrier.
func TestM7PrimariesThatAlsoRevokeEveryInterimKeyAndFallSilentHaltNobody(t *testing.T) {
	t.Parallel()
	const memberCount = 7
	s := startCluster(t, memberCount, 0, 1)
	var allowInstallations []func()
	for member := 2; member < memberCount; member++ {
		allowInstallations = append(allowInstallations, blockInstallation(s, member))
		revokeBothKeys(t, s, member)
		waitUntil(t, s, func() bool { return len(s.listInterimKeys(s.ledger.getLatestEpoch(), member)) > 0 })
	}
	previous := s.ledger.getLatestEpoch()
	for member := 2; member < memberCount; member++ {
		s.RevokeInterimKeys(member%2, member)
	}
	for member := 2; member < memberCount; member++ {
		waitUntil(t, s, func() bool {
			return s.ledger.getLatestEpoch().GetAwaitedKey(member).GetFirstEpoch() > previous.Number
		})
	}
	s.Pause(0)
	s.Pause(1)
	for _, allowInstallation := range allowInstallations {
		allowInstallation()
	}
	requireSavedPut(t, s, 0)
	requireVersion(t, s, 0, 2)
	require.NoError(t, s.Converge())
}

func TestM7InterimKeyCompletesQuorumsAndRevokedKeysDoNot(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	blockInstallation(s, member)
	genesisKeys := s.GetEpochs()[0].Keys[member]
	revokeBothKeys(t, s, member)
	firstEpoch := s.ledger.getLatestEpoch()
	waitUntil(t, s, func() bool { return len(s.listInterimKeys(firstEpoch, member)) > 0 })
	waitForCode(t, s, s.RevokeInterimKeys(0, member), wire.Code_CODE_OK)
	s.Kill(0) // The next view needs the member's VIEW-CHANGE, and every later quorum its vote.
	requireSavedPut(t, s, 0)
	s.Crash(member)
	s.Start(member)
	requireSavedPut(t, s, 0)
	requireVersion(t, s, 0, 3)

	for _, revoked := range []signature.Signer{
		s.GetSigner(genesisKeys.StandbyKey),
		membership.InterimSigner(s.signers[string(genesisKeys.StandbyKey)]),
		s.listInterimKeys(firstEpoch, member)[0],
	} {
		isReplacing := true
		s.AddFilter(func(packet Packet) bool {
			vote := packet.Message.GetCommit()
			if !isReplacing || packet.From != member || vote == nil {
				return !isReplacing || packet.To != member || vote == nil
			}
			if !s.isSignedByVotingKey(vote.Ballot, member, vote.Signature) {
				return true
			}
			s.Inject(Packet{From: member, To: packet.To, Message: wrapVote(membership.SignBallot(s.genesis.ClusterID, member, revoked, vote.Ballot))})
			return false
		})
		require.NoError(t, s.RunFor(20*time.Millisecond))
		sequence, write := s.GetCommittedSequence(), s.Put(0)
		require.NoError(t, s.RunFor(80*time.Millisecond))
		require.Equal(t, sequence, s.GetCommittedSequence(), "P3 violated: a revoked key completed a quorum")
		isReplacing = false
		waitForCode(t, s, write, wire.Code_CODE_OK)
	}
	require.True(t, hasNotice(s, 1, node.NoticeMessageRejected, "K5"))
}

func TestM7PrimaryKeepsItsViewWhenItsLastKeyIsRevoked(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.SetIssuerDown(0, true)
	keys := s.GetEpochs()[0].Keys[0]
	waitForCode(t, s, s.RevokeKey(1, 0, keys.ActiveKey), wire.Code_CODE_OK)
	s.RevokeKey(1, 0, keys.StandbyKey)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().GetAwaitedKey(0) != nil })
	s.SetIssuerDown(0, false)
	requireSavedPut(t, s, 0)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestM7RecoveringReplicaObtainsNoInterimKey(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	allowInstallation := blockInstallation(s, member)
	rollBack := s.SaveDisk(member)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	rollBack()
	revokeBothKeys(t, s, member)
	s.Start(member)
	require.NoError(t, s.RunFor(2*time.Second))
	require.NotNil(t, s.GetStatus(member).Epoch.GetAwaitedKey(member))
	require.Empty(t, s.interimKeys)
	allowInstallation()
	require.NoError(t, s.Converge())
}

func TestC3ForgottenVoteUnderInterimKeyIsDetected(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	allowInstallation := blockInstallation(s, member)
	rollBack, issuerPosition := s.SaveDisk(member), s.companies[member].issuerPosition
	revokeBothKeys(t, s, member)
	s.BlockClients(2)
	requireSavedPut(t, s, 0)
	rollBack()
	s.companies[member].issuerPosition = issuerPosition
	s.Start(member)
	require.NoError(t, s.RunFor(2*time.Second))
	require.NotNil(t, s.GetStatus(member).Epoch.GetAwaitedKey(member))
	require.True(t, hasNotice(s, member, node.NoticeKeyDistrusted, "C3"))
	require.False(t, s.GetStatus(member).IsVoting)
	allowInstallation()
	require.NoError(t, s.Converge())
}

// Neither the issuer nor a peer shows the rollback, and the snapshot skips every epoch with a key in force.
func TestC3DiskOlderThanRevokedKeysIsDetected(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	rollBack, issuerPosition := s.SaveDisk(member), s.companies[member].issuerPosition
	rotateKeys(t, s, member)
	requireSavedPut(t, s, 0)
	rollBack()
	s.companies[member].issuerPosition = issuerPosition
	revokeBothKeys(t, s, member)
	require.NoError(t, s.RunFor(20*time.Second))
	s.Start(member)
	require.NoError(t, s.Converge())
	require.True(t, hasNotice(s, member, node.NoticeSnapshotInstalled, "C2"))
	require.True(t, hasNotice(s, member, node.NoticeRecoveryStarted, "C3"))
	require.Empty(t, s.interimKeys)
}
