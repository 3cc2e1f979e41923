package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each new host asks a random member for the results, so some of them ask a liar.
func TestR5FutureFloorsDelayNoReadUntilItsFrameExpires(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(7)
	options.Liars = []int{1, 2}
	s := startClusterWithOptions(t, options)
	requireSavedPut(t, s, 0)
	s.adversary.lies.LiesToClients = true
	s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = stateFutureFloors })
	require.NoError(t, s.RunFor(2*time.Millisecond))
	for range 20 {
		read := s.startRead(s.newClient("host", s.clients[0].keys...), buildGet(0))
		require.NoError(t, s.RunUntil(500*time.Millisecond, func() bool { return read.Result != nil }))
	}
	require.Positive(t, s.statistics.LieCount)
}
