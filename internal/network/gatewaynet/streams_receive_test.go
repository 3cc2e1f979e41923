//go:build streams

package gatewaynet

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// recordedConn delivers one batch.
type recordedConn struct {
	frameConn
	batch []byte
}

func (c *recordedConn) ReadFrameInto([]byte) ([]byte, error) {
	batch := c.batch
	if c.batch = nil; batch == nil {
		return nil, io.EOF
	}
	return batch, nil
}

func (*recordedConn) Close() {}

func TestBatchOfShortPacketsIsDecodedInBoundedGroups(t *testing.T) {
	const packetCount = 100*maxDecodedPacketCount + 1
	batch := bytes.Repeat(channel.Packet{Kind: channel.ClosePacket, Address: 1}.Append(nil), packetCount)
	handledCount := 0
	err := (&PacketConn{conn: &recordedConn{batch: batch}}).ReceiveBatches(func(packets []channel.Packet) error {
		require.Less(t, cap(packets), 2*maxDecodedPacketCount)
		handledCount += len(packets)
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, packetCount, handledCount)
}
