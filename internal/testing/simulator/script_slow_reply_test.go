package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func delaySentMessages(s *Simulation, sender *socket, delay time.Duration) {
	sender.alterMessage = func(encoded []byte) [][]byte {
		sender.lastArrivalTime = s.now + delay
		return [][]byte{encoded}
	}
}

func TestChangingKeyIsReadableBesideLinkThatIsSlowInBothDirections(t *testing.T) {
	t.Parallel()
	read := readChangingKeyBesideSlowReplies(t, 2200*time.Millisecond, 30*time.Second)
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, read.Result)
	})
}

// readChangingKeyBesideSlowReplies delays the requests to a member that the quorum needs by requestDelay.
func readChangingKeyBesideSlowReplies(t *testing.T, requestDelay, readTimeout time.Duration) *Read {
	const slow, down = 2, 3
	options := DefaultOptions(4)
	options.Gateways.SeparateCount = 0
	s := startClusterWithOptions(t, options)
	s.Kill(down)
	s.options.Gateways.SeparateCount = 1 // Only the reader uses it.
	s.addSeparateGateway(s.companies[0])
	s.addClient()
	reader := s.clients[len(s.clients)-1]
	reader.hasOnlySeparateGateways = true
	require.NoError(t, s.RunFor(2*redialInterval))
	readKey := func(key int) *Read {
		read := s.startRead(reader, buildGet(key))
		require.NoError(t, s.RunFor(readTimeout))
		return read
	}
	require.NotNil(t, readKey(0).Result) // It connects the reader.
	link := s.gateways[0].running.links[slow].socket
	delaySentMessages(s, link, requestDelay)
	delaySentMessages(s, link.peer, 2200*time.Millisecond)
	s.scheduleEvery(100*time.Millisecond, func() { s.Put(0) })
	require.NotNil(t, readKey(1).Result)
	return readKey(0)
}
