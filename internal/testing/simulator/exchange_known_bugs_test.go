package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The slow member has the highest floor. When its answer arrives, that state has left the others' history.
func TestR5ChangingKeyIsReadableBesideAnswersSlowerThanHistory(t *testing.T) {
	t.Parallel()
	read := readChangingKeyBesideSlowReplies(t, 300*time.Millisecond, 10*time.Second)
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, read.Result)
	})
}

// Two copies need over 10 s, so the backup asks for further ones.
func TestO9FetchAtMinimumRateReplacesNoPrimary(t *testing.T) {
	t.Parallel()
	s, _ := startPutThroughSlowBackup(t, 130<<10, 250*time.Millisecond)
	require.NoError(t, s.RunFor(22*time.Second))
	knownbugtest.ExpectFailure(t, `^Should be zero, but was [12]$`, func(t require.TestingT) {
		require.Zero(t, s.GetStatus(1).View)
	})
}

// TestFailedPrimaryStallsWritesBriefly meets this limit with a separate gateway.
func TestF1PausedPrimaryStallsHostsOfItsEmbeddedGatewayBriefly(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions()
	options.Gateways.SeparateCount = 0
	s := startClusterWithOptions(t, options)
	s.scheduleAfter(50*time.Millisecond, func() { s.Pause(0) })
	longest := measureLongestWrite(t, s, 300*time.Millisecond)
	require.Less(t, longest, 350*time.Millisecond)
	knownbugtest.ExpectFailure(t, `is not less than "150ms"`, func(t require.TestingT) {
		require.Less(t, longest, 150*time.Millisecond)
	})
}

func TestF1HostKeepsServiceWhileItsCompanyIsSilent(t *testing.T) {
	t.Parallel()
	s := startExchangeCluster(t)
	s.gateways[0].running.pause()
	s.gateways[1].running.pause()
	s.Pause(0)
	recoveryTime := measureRequests(t, s, 40*time.Second).recoveryTime
	require.Less(t, recoveryTime, 2500*time.Millisecond)

	// It dials three silent gateways, and waits 300 ms for the first and 1 s for each other.
	s.addClient()
	startTime, read := s.now, s.startRead(s.clients[1], buildGet(0))
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
	t.Logf("new_host_duration=%v", s.now-startTime)
	knownbugtest.ExpectFailure(t, `is not less than`, func(t require.TestingT) {
		require.Less(t, s.now-startTime, time.Second)
		require.Less(t, recoveryTime, 2*time.Second)
	})
}
