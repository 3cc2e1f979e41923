package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestK3SuspendedMemberGetsNoRequestOrdered(t *testing.T) {
	t.Parallel()
	const suspended = 3
	s := startCluster(t, 4, suspended)
	waitForCode(t, s, s.sendSuspend(suspended, false, false)[0], wire.Code_CODE_APPROVAL_PENDING)
	waitUntil(t, s, func() bool {
		return s.GetStatus(0).Epoch.IsSuspended(suspended) && s.GetStatus(1).Epoch.IsSuspended(suspended)
	})
	signRequest := func(body *wire.RequestBody) []byte {
		body.SessionId, body.DeadlineNs = make([]byte, operation.SessionIDSize), s.GetTime().Add(time.Minute).UnixNano()
		return operation.SignRequest(s.genesis.ClusterID, s.companies[suspended].Operator.Signer, body).Encoded
	}
	firstSequence := s.GetCommittedSequence() + 1
	s.Inject(Packet{From: suspended, To: 0, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: &wire.Forward{
		Requests: [][]byte{signRequest(&wire.RequestBody{Transaction: []byte{0}})},
	}}}})
	s.Inject(Packet{From: suspended, To: 0, Message: &wire.PeerMessage{Body: &wire.PeerMessage_OwnRequest{OwnRequest: signRequest(&wire.RequestBody{MembershipCommand: []byte{0}})}}})
	require.NoError(t, s.RunFor(time.Second))
	require.Greater(t, s.GetCommittedSequence(), firstSequence)
	for sequence := firstSequence; sequence <= s.GetCommittedSequence(); sequence++ {
		require.Empty(t, s.GetCommittedBlock(sequence).Requests, "sequence=%d", sequence)
	}
}

func TestK3LapseReportsOfExcludedMembersCauseFewRenewals(t *testing.T) {
	t.Parallel()
	const liar = 4
	for name, testCase := range map[string]struct {
		exclude              func(s *Simulation)
		expectedRenewalCount int
	}{
		"removed":   {exclude: func(s *Simulation) { s.RemoveMember(liar) }},
		"suspended": {exclude: func(s *Simulation) { s.sendSuspend(liar, false, false) }, expectedRenewalCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 5, liar)
			testCase.exclude(s)
			waitUntil(t, s, func() bool { return s.GetStatus(0).Epoch.GetActiveKey(liar) == nil })
			receiver, renewalCount := s.companies[0].machine.process, 0
			for range 5 {
				binding := receiver.binding
				s.Inject(Packet{From: liar, To: 0, Message: &wire.PeerMessage{Body: &wire.PeerMessage_BindingLapsed{BindingLapsed: true}}})
				require.NoError(t, s.RunFor(time.Second))
				if receiver.binding != binding {
					renewalCount++
				}
			}
			require.Equal(t, testCase.expectedRenewalCount, renewalCount)
		})
	}
}

// The replica replays the log through an epoch that suspends two of the four members that can confirm it.
func TestK3LiftedSuspensionsDoNotStopCatchUp(t *testing.T) {
	t.Parallel()
	const lagging = 6
	options := DefaultOptions(7)
	options.CheckpointIntervalBlocks = 1 << 30
	s := startClusterWithOptions(t, options)
	for _, isLift := range []bool{false, true} {
		for _, member := range []int{1, 2} {
			waitForCode(t, s, s.sendSuspend(member, true, isLift)[0], wire.Code_CODE_OK)
		}
	}
	waitUntil(t, s, func() bool { return s.GetStatus(1).IsVoting && s.GetStatus(2).IsVoting })
	requireSavedPut(t, s, 0)
	s.Wipe(lagging)
	s.Kill(3)
	s.Kill(4)
	s.Start(lagging)
	waitUntil(t, s, func() bool { return s.GetStatus(lagging).Epoch.Number == s.ledger.getLatestEpoch().Number })
}
