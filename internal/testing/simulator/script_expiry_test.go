package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// startWithExpiringValue returns a cluster in which the value of key 1 expires after lifetime.
func startWithExpiringValue(t *testing.T, options Options, lifetime time.Duration) *Simulation {
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	put := s.buildPut(1, nil)
	put.GetPut().ExpiresAtNs = s.GetTime().Add(lifetime).UnixNano()
	waitForCode(t, s, s.startWrite(s.clients[0], s.buildTransaction(put), nil, longDeadline), wire.Code_CODE_OK)
	return s
}

func TestO8ValueThatExpiresDuringOutageIsNotRead(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		s := startWithExpiringValue(t, buildLocalExchangeOptions(4), 4*time.Second)
		_, deliverCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
		require.NoError(t, s.RunFor(12*time.Second))
		s.model.states[len(s.model.states)-1].keys[1].value = nil // The model has no expiry of its own.
		for member := 0; isRestarted && member < 4; member++ {
			s.Kill(member)
			s.Start(member)
		}
		read := s.Get(1)
		if !isRestarted {
			requireVersion(t, s, 0, 1)
		}
		require.NoError(t, s.RunFor(time.Second))
		// The block that was locked before the expiry commits first.
		_, deliverProposals := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "proposal") })
		lockedSequence := s.GetCommittedSequence() + 1
		deliverCommits()
		waitUntil(t, s, func() bool { return s.GetCommittedSequence() >= lockedSequence })
		require.NoError(t, s.RunFor(time.Second))
		deliverProposals()
		waitUntil(t, s, func() bool { return read.Result != nil })
		require.Equal(t, wire.Code_CODE_NOT_FOUND, read.Result.Code, "is_restarted=%t", isRestarted)
	}
}

func TestO8PrimaryWhoseClockIsBehindBlocksNoRead(t *testing.T) {
	t.Parallel()
	s := startWithExpiringValue(t, buildLocalExchangeOptions(4), 4*time.Second)
	for member := range 4 {
		if member != s.GetPrimary() {
			s.StepClock(member, 20*time.Second)
		}
	}
	require.NoError(t, s.RunFor(2*time.Second))
	read := s.Get(1)
	require.NoError(t, s.RunUntil(100*time.Millisecond, func() bool { return read.Result != nil }))
	require.Equal(t, wire.Code_CODE_OK, read.Result.Code)
}

func TestO8SlowDisksBlockNoReadOfExpiringValue(t *testing.T) {
	t.Parallel()
	const lifetime = 40 * time.Second
	s := startWithExpiringValue(t, buildLocalExchangeOptions(4), lifetime)
	for member := range 4 {
		s.SetDiskLatency(member, 2500*time.Millisecond)
	}
	require.NoError(t, s.RunFor(lifetime+time.Second))
	read := s.Get(1)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }))
}
