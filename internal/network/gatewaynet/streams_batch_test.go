//go:build streams

package gatewaynet

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// slowConn takes one bulk message per element of hasSpace.
type slowConn struct {
	frameConn
	hasSpace    chan struct{}
	bulk        chan []byte
	smallLength int
}

func (c *slowConn) Queue(messages ...transport.Message) error {
	c.smallLength += messages[0].SizeVT()
	return nil
}

func (c *slowConn) SendBulk(encoded []byte) error {
	c.bulk <- encoded
	return nil
}
func (c *slowConn) WaitForBulkSpace(int) { <-c.hasSpace }
func (c *slowConn) GetQueuedBytes() int  { return c.smallLength }
func (*slowConn) Flush()                 {}

func TestLongMessagesTakeTurnsAndEndWithTheirRoute(t *testing.T) {
	slow := &slowConn{hasSpace: make(chan struct{}), bulk: make(chan []byte, 100)}
	defer close(slow.hasSpace)
	conn := &PacketConn{conn: slow}
	receiveAddresses := func() (addresses []uint64) {
		slow.hasSpace <- struct{}{}
		for batch := <-slow.bulk; len(batch) > 0; {
			packet, rest, err := channel.CutPacket(batch)
			require.NoError(t, err)
			batch, addresses = rest, append(addresses, packet.Address)
		}
		return addresses
	}
	for index := range uint64(30) {
		conn.QueuePacket(channel.Packet{Kind: channel.RecordPacket, Address: index / 10, Body: make([]byte, channel.MaxRoutedBodyBytes)})
	}
	conn.Flush()
	require.Equal(t, []uint64{0, 1, 2}, receiveAddresses())

	conn.QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: 1})
	conn.Flush()
	require.Positive(t, slow.smallLength, "a small packet has waited for the long messages")
	require.Equal(t, []uint64{0, 2, 0}, receiveAddresses())
}

func TestMediumRecordsDoNotFillCongestedQueue(t *testing.T) {
	slow := &slowConn{}
	conn := &PacketConn{conn: slow}
	for address := range uint64(1000) {
		conn.QueuePacket(channel.Packet{Kind: channel.RecordPacket, Address: address, Body: make([]byte, 15_000)})
	}
	require.Less(t, slow.smallLength, congestedBytes+maxBatchBytes)
}

func TestFragmentsKeepTheirContentInReusedBuffers(t *testing.T) {
	var queue bulkQueue
	var batches [][]byte
	var expected []byte
	for index := range byte(30) {
		body := bytes.Repeat([]byte{index}, channel.MaxRoutedBodyBytes)
		packet := channel.Packet{Kind: channel.RecordPacket, Address: math.MaxUint64, Body: body}
		queue.pushPacket(packet)
		if expected = packet.Append(expected); index%3 == 2 {
			batches = append(batches, queue.takeBatch(fullBatchBytes))
		}
	}
	require.True(t, bytes.Equal(expected, bytes.Join(batches, nil)))
}

func TestFullBatchOfFragmentsIsSentBeforeFlush(t *testing.T) {
	slow := &slowConn{hasSpace: make(chan struct{}), bulk: make(chan []byte, 1)}
	close(slow.hasSpace)
	conn := &PacketConn{conn: slow}
	for range 3 {
		conn.QueuePacket(channel.Packet{Kind: channel.RecordPacket, Body: make([]byte, channel.MaxRoutedBodyBytes)})
	}
	require.Eventually(t, func() bool { return len(slow.bulk) == 1 }, time.Minute, time.Millisecond)
}

func TestHostsBatchHoldsOneFragment(t *testing.T) {
	slow := &slowConn{hasSpace: make(chan struct{}), bulk: make(chan []byte, 3)}
	close(slow.hasSpace)
	conn := NewHostConn(nil)
	conn.conn = slow
	for range 3 {
		conn.QueuePacket(channel.Packet{Kind: channel.RecordPacket, Body: make([]byte, channel.MaxRoutedBodyBytes)})
	}
	conn.Flush()
	require.Less(t, len(<-slow.bulk), 2*channel.MaxFragmentBytes)
}
