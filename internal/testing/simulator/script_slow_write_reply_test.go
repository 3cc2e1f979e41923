package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The fast members' replies start a new attempt each second, and the first must outlast several of them.
func TestWriteCompletesIfQuorumNeedsMemberWithSlowReplies(t *testing.T) {
	t.Parallel()
	const slow, down = 2, 3
	s := startClusterWithOptions(t, DefaultOptions(4))
	s.Kill(down)
	s.Put(0) // It connects the client.
	require.NoError(t, s.RunFor(10*time.Second))
	// The host would replace a connection that falls silent for several seconds, and the new one has no delay.
	for delay := time.Second; delay <= 4*time.Second; delay += time.Second {
		delayRepliesOfMember(s, slow, delay)
		s.Put(0)
		require.NoError(t, s.RunFor(delay+time.Second))
	}
	write := s.Put(1)
	require.NoError(t, s.RunFor(10*time.Second))
	require.NotNil(t, write.Result)
}
