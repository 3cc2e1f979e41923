package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// delaySentMessages replaces the socket's alterMessage, which registers a host's writes.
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
	options.HasDirectReads = true
	s := startClusterWithOptions(t, options)
	s.Kill(down)
	s.addClient()
	reader := s.clients[len(s.clients)-1]
	readKey := func(key int) *Read {
		read := s.startRead(reader, buildGet(key))
		require.NoError(t, s.RunFor(10*time.Second))
		return read
	}
	require.NotNil(t, readKey(0).Result) // It connects the reader.
	for _, connection := range s.companies[slow].machine.process.clientConnections {
		if connection.host == reader {
			delaySentMessages(s, connection.socket.peer, 300*time.Millisecond)
			delaySentMessages(s, connection.socket, 2200*time.Millisecond)
		}
	}
	s.scheduleEvery(100*time.Millisecond, func() { s.Put(0) })
	require.NotNil(t, readKey(1).Result)
	read := readKey(0)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, read.Result) })
}
