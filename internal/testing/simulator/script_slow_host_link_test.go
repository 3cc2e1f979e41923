package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestLargeResultCrossesVerySlowHostLinkInFewCopies(t *testing.T) {
	const valueBytes = 200 << 10
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	s.options.ValuePaddingBytes = valueBytes
	requireSavedPut(t, s, 0)
	sender.uplink.bytesPerSecond, sender.downlink.bytesPerSecond = 16<<10, 16<<10
	read := s.Get(0)
	err := s.RunUntil(100*time.Second, func() bool {
		return read.Result != nil || sender.downlink.sentBytes > 5*valueBytes
	})
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.NoError(t, err)
		require.Less(t, sender.downlink.sentBytes, 4*valueBytes, "at most f+1 copies")
	})
}
