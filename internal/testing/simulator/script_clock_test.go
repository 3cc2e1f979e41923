package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A step of 20 minutes also makes every replica install keys whose certificates are not valid after the correction.
func TestWritesResumeSoonAfterClockStepIsCorrected(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{5 * time.Minute, 20 * time.Minute, 24 * time.Hour, -5 * time.Minute} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := startCluster(t, 4)
			s.StepClocks(step)
			require.NoError(t, s.RunFor(10*time.Second))
			require.WithinDuration(t, s.GetTime().Add(step), s.GetStatus(1).LogTime, time.Second)

			s.StepClocks(-step)
			require.NoError(t, s.RunFor(5*time.Second))
			require.WithinDuration(t, s.GetTime(), s.GetStatus(1).LogTime, time.Second)
			require.False(t, slices.ContainsFunc(s.machines, func(target *machine) bool { return !s.isServing(target, 0) }), s.describeCluster())
			write := s.Put(0)
			require.NoError(t, s.RunUntil(time.Second, func() bool { return write.Result != nil }))
			requireVersion(t, s, 0, 2)
		})
	}
}

// Log time goes back and forth while the companies disagree, so keys expire and become valid again.
func TestClocksThatAreCorrectedInTurnLoseNoKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		options := DefaultOptions(4 + 3*int(seed%2))
		options.Seed = seed
		s := startClusterWithOptions(t, options)
		step := drawElement(s.random, 5*time.Minute, 20*time.Minute, time.Hour, time.Hour, 24*time.Hour, -5*time.Minute, -time.Hour)
		s.StepClocks(step)
		require.NoError(t, s.RunFor(3*time.Second), "seed=%d", seed)
		for _, member := range s.random.Perm(options.MemberCount) {
			isRestarted := s.random.drawBool(0.2)
			if isRestarted {
				s.Crash(member)
			}
			if s.StepClock(member, -step); isRestarted {
				s.Start(member)
			}
			require.NoError(t, s.RunFor(s.random.drawDuration(0, 3*time.Second)), "seed=%d", seed)
		}
		require.NoError(t, s.RunUntil(5*time.Second, func() bool {
			return !slices.ContainsFunc(s.machines, func(target *machine) bool { return !s.isServing(target, 0) })
		}), "seed=%d", seed)
		requireSavedPut(t, s, 0)
		require.Empty(t, s.GetNotices(node.NoticeRecoveryStarted), "seed=%d", seed)
	}
}

func TestKeysThatAreNeverSubmittedDoNotPileUp(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	disk := s.companies[member].machine.disk
	s.SetIssuerDown(member, true)
	waitForCode(t, s, s.RequestRotation(member), wire.Code_CODE_OK)
	s.StepClock(member, -time.Hour)
	s.SetIssuerDown(member, false)
	// A new pair is saved before its predecessor is erased, which takes one job.
	endTime, lastCleanTime := s.now+20*time.Second, s.now
	require.NoError(t, s.RunUntil(21*time.Second, func() bool {
		if len(disk.keys) <= 4 {
			lastCleanTime = s.now
		}
		require.LessOrEqual(t, len(disk.keys), 6)
		require.Less(t, s.now-lastCleanTime, 20*time.Millisecond)
		return s.now >= endTime && len(disk.keys) == 4
	}))
}

// Clients refuse such a key's binding for up to 30 s after the correction.
func TestKeyFromClockThatWasOneMinuteAheadIsReplaced(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	s.StepClocks(time.Minute)
	s.RequestRotation(1)
	waitUntil(t, s, func() bool { return s.GetStatus(1).Epoch.GetMemberKeys(1).Generation == 1 })
	s.StepClocks(-time.Minute)
	s.Kill(3)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return write.Result != nil }))
}

func TestRotationTakesKeyThatIsValidSoonest(t *testing.T) {
	t.Parallel()
	const member = 3
	for isCorrected, timeout := range map[bool]time.Duration{true: 5 * time.Second, false: 20 * time.Second} {
		options := DefaultOptions(4)
		options.MaxClockSkew = 30 * time.Second
		s := startClusterWithOptions(t, options)
		owner := s.companies[member]
		owner.issuerClockLead = 45 * time.Second
		s.RequestRotation(member)
		require.NoError(t, s.RunFor(3*time.Second))
		require.Zero(t, s.GetStatus(0).Epoch.GetMemberKeys(member).Generation)
		if isCorrected {
			owner.issuerClockLead = 0
		}
		require.NoError(t, s.RunUntil(timeout, func() bool { return s.GetStatus(0).Epoch.GetMemberKeys(member).Generation > 0 }), "isCorrected=%t", isCorrected)
	}
}

// Log time does not go back from a lead of 35 s, so only the wall clock shows that the key is not valid yet.
func TestKeyThatIsValidOnlyByLogTimeIsReplaced(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	s.StepClocks(35 * time.Second)
	s.StepClock(1, 27*time.Second)
	s.RequestRotation(1)
	waitUntil(t, s, func() bool { return s.GetStatus(1).Epoch.GetMemberKeys(1).Generation == 1 })
	s.StepClocks(-35 * time.Second)
	s.StepClock(1, -27*time.Second)
	s.Kill(3)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return write.Result != nil }))
}

func TestReplicaWhoseClockIsBehindItsIssuerRotatesOnce(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	s.StepClock(1, -25*time.Second)
	s.companies[1].issuerClockLead = 50 * time.Second
	s.RequestRotation(1)
	require.NoError(t, s.RunFor(10*time.Second))
	require.EqualValues(t, 1, s.GetStatus(0).Epoch.GetMemberKeys(1).Generation)
}

func TestK4CertificateFromBeforeClockCorrectionIsDiscarded(t *testing.T) {
	t.Parallel()
	const stepped = 1
	s := startCluster(t, 4)
	running := s.companies[stepped].machine.process
	original := *running.node.GetServingState().ActiveKey
	future := original
	future.NotAfter = original.NotAfter.Add(time.Hour)
	s.StepClock(stepped, time.Hour)
	running.handleEvent(node.KeyRecertified{Key: future})
	require.NoError(t, s.RunFor(time.Second))
	require.Equal(t, future.NotAfter, running.node.GetServingState().ActiveKey.NotAfter)
	s.StepClock(stepped, -time.Hour)
	require.NoError(t, s.RunFor(time.Second))
	require.Equal(t, original.NotAfter, running.node.GetServingState().ActiveKey.NotAfter)
}

// measureWriteBehindOverdueWrite returns a put's latency after the Byzantine primary, whose clock is 14 s behind, has
// proposed a write whose deadline is 12 s in the past. The clocks of two correct backups are clockLead ahead.
func measureWriteBehindOverdueWrite(t *testing.T, clockLead time.Duration) time.Duration {
	const primary, silent = 0, 6
	options := buildLocalOptions(primary, silent)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	rewriteStatuses(s, options.Liars, func(_ int, status *wire.Status) {
		status.RequestedView, status.DiskLatencyNs = status.View, int64(9*time.Second)
	})
	dropMessages(s, func(packet Packet) bool { return packet.From == silent && !isMessageKind(packet, "status") })
	s.StepClock(primary, -14*time.Second)
	s.StepClock(4, clockLead)
	s.StepClock(5, clockLead)
	require.NoError(t, s.RunFor(20*time.Second))
	require.Equal(t, primary, s.GetPrimary())
	s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, -12*time.Second)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	startTime, write := s.now, s.Put(1)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	return s.now - startTime
}

func TestByzantinePrimaryStallsWritesBrieflyBesideSkewedClocks(t *testing.T) {
	t.Parallel()
	require.Less(t, measureWriteBehindOverdueWrite(t, 14*time.Second), time.Second)
	latency := measureWriteBehindOverdueWrite(t, 21*time.Second)
	require.Less(t, latency, 10*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "1s"`, func(t require.TestingT) {
		require.Less(t, latency, time.Second)
	})
}
