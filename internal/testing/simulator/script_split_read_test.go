package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The client reaches all seven members, of which three have missed the key's last write.
func TestLastWrittenKeyIsReadableWhileReplicasAreSplit(t *testing.T) {
	s := startCluster(t, 7)
	dropMessages(s, func(packet Packet) bool { return packet.To >= 4 && isMessageKind(packet, "commit") })
	write := s.Put(0)
	waitUntil(t, s, func() bool { return write.recordedResult != nil })
	dropMessages(s, func(packet Packet) bool { return (packet.From >= 4) != (packet.To >= 4) })
	require.NoError(t, s.RunFor(10*time.Millisecond))
	read, otherRead := s.Get(0), s.Get(1)
	require.NoError(t, s.RunFor(5*time.Second))
	require.NotNil(t, otherRead.Result)
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, read.Result)
	})
}
