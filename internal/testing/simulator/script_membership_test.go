package simulator

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestMalformedMembershipCommandsAreOrderedWithoutEffect(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	buildSuspend := func(member uint32) *wire.MembershipCommand {
		return &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: member}}}
	}
	unknownKind := &wire.MembershipCommand{}
	require.NoError(t, unknownKind.UnmarshalVT([]byte{0xfa, 0x07, 0})) // Field 127, empty.
	activeKey := s.GetEpochs()[0].GetActiveKey(2)
	for _, testCase := range []struct {
		write        *Write
		expectedCode wire.Code
	}{
		{s.SendCommand(1, unknownKind), wire.Code_CODE_INVALID},
		{s.SendCommand(1, buildSuspend(4)), wire.Code_CODE_INVALID},
		{s.SendCommand(1, buildSuspend(math.MaxUint32)), wire.Code_CODE_INVALID},
		{s.RevokeKey(1, 4, activeKey), wire.Code_CODE_INVALID},
		{s.RevokeKey(1, 3, activeKey), wire.Code_CODE_NOT_FOUND},
		{s.RevokeKey(1, 2, nil), wire.Code_CODE_INVALID},
		{s.RevokeKey(1, 2, activeKey[1:]), wire.Code_CODE_INVALID},
		{s.SendCommand(1, &wire.MembershipCommand{Kind: &wire.MembershipCommand_InstallKeys{InstallKeys: &wire.InstallKeys{}}}), wire.Code_CODE_DENIED},
	} {
		waitForCode(t, s, testCase.write, testCase.expectedCode)
	}
	require.NoError(t, s.Converge())
	require.Len(t, s.GetEpochs(), 1)
}

func TestRotationAndRevocationWhileFaultCountReplicasAreDown(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	s.Crash(0)
	s.Crash(6)
	rotateKeys(t, s, 1, 2, 3, 4, 5)
	keys := s.ledger.getLatestEpoch().Keys
	revocations := []*Write{s.RevokeKey(1, 3, keys[3].ActiveKey), s.RevokeKey(2, 6, keys[6].ActiveKey)}
	waitForNewKeys(t, s, 3)
	for _, revocation := range revocations {
		waitForCode(t, s, revocation, wire.Code_CODE_OK)
	}
	requireSavedPut(t, s, 0)

	// The returning members know none of the keys in force, and are then needed for every quorum.
	require.NoError(t, s.Converge())
	s.Kill(1)
	s.Kill(2)
	requireSavedPut(t, s, 0)
	requireVersion(t, s, 0, 4)
}

func TestRotationViewChangeAndSnapshotTransferAtOnce(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	s.Crash(6)
	require.NoError(t, s.RunFor(6*time.Second))
	_, allowChunks := dropMessages(s, func(packet Packet) bool { return packet.Message.GetSnapshotResponse().GetPart() > 0 })
	s.Start(6)
	waitUntil(t, s, func() bool { return s.GetStatus(6).IsFetchingSnapshot })
	for member := range 7 {
		s.RequestRotation(member)
	}
	waitUntil(t, s, func() bool { return len(s.GetEpochs()) > 1 })
	s.Kill(0)
	waitUntil(t, s, func() bool { return s.GetStatus(6).View > 0 })
	require.True(t, s.GetStatus(6).IsFetchingSnapshot)
	allowChunks()
	s.Kill(1) // Every quorum needs member 6 from here on.
	requireSavedPut(t, s, 0)
	require.True(t, hasNotice(s, 6, node.NoticeSnapshotInstalled, "C2"))
	requireVersion(t, s, 0, 2)
}

func TestM2ReadsAndKeyErasureWaitForHandOver(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	server, oldKey := s.companies[3].machine.process, s.GetEpochs()[0].GetActiveKey(3)
	hasOldKey := func() bool { return hasKeyOnDisk(s, 3, oldKey) }
	readKey := func() error {
		_, err := server.node.Read(s.clients[0].keys[0].Identity, buildGet(0), math.MaxUint64, true)
		return err
	}
	_, allowStatuses := dropMessages(s, func(packet Packet) bool { return packet.To == 3 && isMessageKind(packet, "status") })
	revocation := s.RevokeKey(1, 3, oldKey)
	waitForCode(t, s, revocation, wire.Code_CODE_OK)
	require.NoError(t, s.RunFor(150*time.Millisecond))
	require.Equal(t, revocation.Result.Sequence, s.GetStatus(3).ExecutedSequence)
	require.Zero(t, s.GetStatus(3).Epoch.Number, "M2 violated: started an epoch without the others' statements")
	require.ErrorIs(t, readKey(), node.ErrReadHeld)
	require.True(t, hasOldKey())

	allowStatuses()
	waitUntil(t, s, func() bool { return !hasOldKey() && readKey() == nil })
}

func TestM4RotationNeitherDeposesNorRestoresPrimary(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	for expectedView := range uint64(2) {
		for range 3 {
			rotateKeys(t, s, 0, 1, 2, 3)
			requireSavedPut(t, s, 0)
		}
		for member := range 4 {
			require.Equal(t, expectedView, s.GetStatus(member).View)
		}
		s.Kill(s.GetPrimary())
		require.NoError(t, s.RunFor(100*time.Millisecond))
		require.NoError(t, s.Converge())
	}
}

// TestEclipsedReplicaRejectsCertificateOfRetiredKeys gives a replica that missed three rotations a
// forged block with a certificate that is valid in its epoch: two liars and three retired keys.
func TestEclipsedReplicaRejectsCertificateOfRetiredKeys(t *testing.T) {
	t.Parallel()
	const victim = 4
	options := DefaultOptions(7)
	options.Liars, options.Limits = []int{5, 6}, node.DefaultLimits()
	s := startClusterWithOptions(t, options)
	_, endPartition := dropMessages(s, func(packet Packet) bool { return packet.To == victim })
	rotateKeys(t, s, 0, 1, 2)
	head := s.GetCommittedBlock(s.GetStatus(victim).CommittedSequence)
	forged := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time}, nil)
	certificate := s.adversary.forgeCertificate(buildBallot(wire.Phase_PHASE_COMMIT, 0, forged))
	require.NoError(t, s.GetStatus(victim).Epoch.VerifyCertificate(nil, certificate, wire.Phase_PHASE_COMMIT))

	// The victim learns from the statuses that it lags. Only the liars answer its requests.
	endPartition()
	s.AddFilter(func(packet Packet) bool {
		response := &wire.PeerMessage{}
		switch {
		case packet.From != victim || packet.To < 5:
			return packet.To != victim || isMessageKind(packet, "status")
		case isMessageKind(packet, "log_request"):
			response.Body = &wire.PeerMessage_LogResponse{LogResponse: &wire.LogResponse{Blocks: [][]byte{forged.Encoded}, Commit: certificate}}
		case isMessageKind(packet, "executed_query"):
			response.Body = &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{Sequence: forged.Sequence, Digest: forged.Digest[:]}}
		default:
			return true
		}
		s.Inject(Packet{From: packet.To, To: victim, Message: response})
		return false
	})
	err := s.RunUntil(stepTimeout, func() bool { return hasNotice(s, victim, node.NoticeMessageRejected, "K6") })
	require.NoError(t, err, "P5 violated: the eclipsed replica accepted a relayed certificate")
	require.Equal(t, head.Sequence, s.GetStatus(victim).CommittedSequence)
	require.NoError(t, s.Converge())
}

func TestK2KeyThatTheCAShortenedIsNotRotatedAtOnce(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.companies[1].authorityNotAfter = s.GetTime().Add(10 * time.Minute)
	rotateKeys(t, s, 1)
	require.NoError(t, s.RunFor(3*time.Second))
	require.EqualValues(t, 1, s.ledger.getLatestEpoch().Keys[1].Generation)
}

func TestM10RevokedCertificateOfActiveKeyCausesRotation(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.revokeCertificate(s.companies[1], s.companies[1].ActiveKey.Identity)
	waitForNewKeys(t, s, 1)
}
