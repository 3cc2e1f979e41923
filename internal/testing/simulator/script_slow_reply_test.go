package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func delaySentMessages(s *Simulation, sender *socket, delay time.Duration) {
	sender.alterMessage = func(encoded []byte) [][]byte {
		sender.lastArrivalTime = s.now + delay
		return [][]byte{encoded}
	}
}

// The slow member has the highest floor. When its answer arrives, that state has left the others' history.
func TestChangingKeyIsReadableBesideRepliesSlowerThanHistory(t *testing.T) {
	const slow, down = 2, 3
	options := DefaultOptions(4)
	options.Gateways.SeparateCount = 0
	s := startClusterWithOptions(t, options)
	s.Kill(down)
	s.options.Gateways.SeparateCount = 1 // Only the reader uses it.
	s.addSeparateGateway()
	s.addClient()
	reader := s.clients[len(s.clients)-1]
	reader.hasOnlySeparateGateways = true
	require.NoError(t, s.RunFor(2*redialInterval))
	readKey := func(key int) *Read {
		read := s.startRead(reader, buildGet(key))
		require.NoError(t, s.RunFor(10*time.Second))
		return read
	}
	require.NotNil(t, readKey(0).Result) // It connects the reader.
	link := s.gateways[0].running.links[slow].socket
	delaySentMessages(s, link, 300*time.Millisecond)
	delaySentMessages(s, link.peer, 2200*time.Millisecond)
	s.scheduleEvery(100*time.Millisecond, func() { s.Put(0) })
	require.NotNil(t, readKey(1).Result)
	require.NotNil(t, readKey(0).Result)
}
