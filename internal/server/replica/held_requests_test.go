package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildLogRequest(sequence uint64) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{FirstSequence: sequence}}}
}

func TestCatchUpRequestWaitsForLinkThatIsBeingDialed(t *testing.T) {
	f := startFixture(t, testFileLimit)
	held, startTime := &f.links.links[1].held, time.Now()
	snapshotRequest := &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotRequest{SnapshotRequest: &wire.SnapshotRequest{Sequence: 64}}}
	logRequest := buildLogRequest(2)
	f.links.sendMessages([]node.Envelope{
		{Member: 1, Message: buildLogRequest(1)}, {Member: 1, Message: logRequest}, {Member: 1, Message: snapshotRequest}, {Member: 1, Message: buildStatus(1)},
		{Member: 0, Message: logRequest}, {Member: wire.MaxMemberCount, Message: logRequest},
	})
	require.Equal(t, []transport.Message{logRequest, snapshotRequest}, held.takeRequests(startTime))

	held.addRequest(startTime.Add(-2*maxHeldRequestAge), buildLogRequest(3))
	held.addRequest(startTime.Add(time.Hour), buildLogRequest(4)) // It cannot expire on a slow machine.
	conn := f.acceptLink(1, transport.Options{KeepaliveInterval: peerKeepaliveInterval})
	require.EqualValues(t, 4, f.receivePeerMessage(conn).GetLogRequest().GetFirstSequence())
}
