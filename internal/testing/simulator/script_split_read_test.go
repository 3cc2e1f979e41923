package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The client reaches all seven members, of which three have missed the key's last write.
func TestReadOfLastWrittenKeyWaitsUntilSplitEnds(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	_, passCommits := dropMessages(s, func(packet Packet) bool {
		return packet.To >= 4 && isMessageKind(packet, "commit")
	})
	write := s.Put(0)
	waitUntil(t, s, func() bool { return write.recordedResult != nil })
	_, endSplit := dropMessages(s, func(packet Packet) bool { return (packet.From >= 4) != (packet.To >= 4) })
	require.NoError(t, s.RunFor(10*time.Millisecond))
	read, otherRead := s.Get(0), s.Get(1)
	require.NoError(t, s.RunFor(5*time.Second))
	require.NotNil(t, otherRead.Result)
	require.Nil(t, read.Result, "neither version has a quorum")
	passCommits()
	endSplit()
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil && write.IsDone }))
	require.EqualValues(t, 2, read.Result.Value.GetCurrentVersion())
}
