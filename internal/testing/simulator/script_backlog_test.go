package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestNewHostReadsBesideSaturatedSiteLink(t *testing.T) {
	t.Parallel()
	const hostCount, writesPerHost = 20, 4
	s, _ := startHostsBehindSlowSiteLink(t, buildGatewayOptions(), hostCount)
	s.options.ValuePaddingBytes = 15_000
	for index := range hostCount * writesPerHost {
		s.startWrite(s.clients[index%hostCount], s.buildTransaction(s.buildPut(1, nil)), nil, longDeadline)
	}
	require.NoError(t, s.RunFor(time.Second))
	s.addClient()
	read := s.startRead(s.clients[hostCount], buildGet(0))
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return read.Result != nil }))
}

// Each block takes 1 s to execute, so the last write waits for two minutes.
func TestBacklogOfOverOneMinuteIsSentOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 40
	options := DefaultOptions(4)
	options.Seed, options.LaneLatencies[node.ExecutionLane] = 0, time.Second
	s := startClusterWithOptions(t, options)
	s.options.ValuePaddingBytes = 1000 << 10
	doneCount := keepWritesActive(s, writeCount, writeCount)
	require.NoError(t, s.RunUntil(300*time.Second, func() bool { return *doneCount == writeCount }))
	resendCount := sumOverHosts(s, func(sender *client) uint64 { return sender.exchange.GetStatistics().ResendCount })
	t.Logf("resend_count=%d", resendCount)
	require.LessOrEqual(t, resendCount, uint64(20*writeCount))
	knownbugtest.ExpectFailure(t, `^Should be zero`, func(t require.TestingT) { require.Zero(t, resendCount) })
}
