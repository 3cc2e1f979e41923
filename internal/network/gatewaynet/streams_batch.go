//go:build streams

package gatewaynet

import (
	"math/bits"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxDecodedPacketCount bounds the packets that a reader holds. A decoded one has up to 12 times its encoded size.
	maxDecodedPacketCount = 1024

	// A connection is congested above congestedBytes in its own queue, or while many routes wait for their turn.
	congestedBytes           = 32 << 10
	maxUncongestedRouteCount = 4
	maxShortRecordBytes      = 2 << 10

	// After a burst, a link's batches are a 16th of its round trip apart, within these bounds. So a lone request
	// never waits, and load makes batches larger and not more numerous.
	minBatchInterval = 100 * time.Microsecond
	maxBatchInterval = 4 * time.Millisecond
	batchBurstCount  = 4
	// On a short link, each of up to 64 recent routes adds routeBatchInterval, so a few hosts keep their latency.
	routeBatchInterval = 40 * time.Microsecond
	// recentPacketCount packets are the sample of those routes.
	recentPacketCount = 256
)

// buildLinkOptions returns the limits of the end of a link that receives batches of up to maxFrameBytes.
func buildLinkOptions(maxFrameBytes int) transport.Options {
	return transport.Options{
		MaxFrameBytes: maxFrameBytes, MaxQueuedBytes: 32 << 20, MaxBulkBytes: 2 * maxBatchBytes,
		KeepaliveInterval: 250 * time.Millisecond, IdleTimeout: 3 * time.Second,
	}
}

// frameConn is a *transport.Conn or a *stripe.Link.
type frameConn interface {
	Queue(messages ...transport.Message) error
	SendBulk(encoded []byte) error
	WaitForBulkSpace(maxBytes int)
	GetQueuedBytes() int
	Flush()
	ReadFrameInto(buffer []byte) ([]byte, error)
	Close()
}

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PacketConn sends and receives batches of packets. It implements channel.Sink, and drops what a full queue refuses.
type PacketConn struct {
	conn frameConn
	// getRoundTrip is nil for a host's connection, which is not paced.
	getRoundTrip func() time.Duration
	// hasShortBatches ends a bulk batch after one fragment. A fragment counts as progress only once its whole batch has
	// arrived, and a host's link may be very slow.
	hasShortBatches bool

	mutex sync.Mutex
	// batch is nil while no packet waits. bulk holds the fragments of long messages, which other packets overtake.
	batch         *[]byte
	bulk          bulkQueue
	isSendingBulk bool
	hasQueued     bool
	pacer         quorum.Pacer
	timer         *time.Timer
	hasTimer      bool
	routes        routeSample
}

// routeSample estimates how many routes are using a connection.
type routeSample struct {
	addressBits uint64
	// routeCount is the result of the previous recentPacketCount packets.
	packetCount, routeCount int32
}

func (s *routeSample) addPacket(address uint64) {
	s.addressBits |= 1 << (address % 64)
	s.packetCount++
	if s.packetCount == recentPacketCount {
		*s = routeSample{routeCount: int32(bits.OnesCount64(s.addressBits))}
	}
}

// NewHostConn returns either end of the connection between a host and a gateway.
func NewHostConn(conn *transport.Conn) *PacketConn {
	return &PacketConn{conn: conn, hasShortBatches: true}
}

// QueuePacket adds packet to the next batch.
func (c *PacketConn) QueuePacket(packet channel.Packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasQueued = true
	c.routes.addPacket(packet.Address)
	if packet.Kind == channel.RecordPacket && c.mustTakeTurns(len(packet.Body)) {
		c.bulk.pushPacket(packet)
		if len(packet.Body) > channel.MaxFragmentBytes && c.bulk.byteCount >= fullBatchBytes {
			c.startSendingBulk() // A full batch leaves while the caller encodes the next fragments.
		}
		return
	}
	if packet.Kind == channel.ClosePacket {
		c.bulk.dropRoute(packet.Address)
	}
	if c.batch == nil {
		c.batch = batchBuffers.Get().(*[]byte)
	}
	if *c.batch = packet.Append(*c.batch); len(*c.batch) >= fullBatchBytes {
		c.endBatch()
	}
}

// IsBacklogged implements channel.BoundedSink.
func (c *PacketConn) IsBacklogged(address uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bulk.isBacklogged(address)
}

// mustTakeTurns reports whether a record belongs in the bulk queue. On a congested connection, all but the shortest do.
func (c *PacketConn) mustTakeTurns(recordBytes int) bool {
	return recordBytes > channel.MaxFragmentBytes || recordBytes > maxShortRecordBytes && (c.conn.GetQueuedBytes() > congestedBytes || c.bulk.getRouteCount() > maxUncongestedRouteCount)
}

func (c *PacketConn) endBatch() {
	if c.batch != nil {
		_ = c.conn.Queue((*transport.Encoded)(c.batch)) // The channels repeat what is lost.
		*c.batch = (*c.batch)[:0]
		batchBuffers.Put(c.batch)
		c.batch = nil
	}
}

// startSendingBulk requires the mutex.
func (c *PacketConn) startSendingBulk() {
	if !c.bulk.isEmpty() && !c.isSendingBulk {
		c.isSendingBulk = true
		go c.sendBulk()
	}
}

// sendBulk keeps the connection's own queue short, until no fragment waits.
func (c *PacketConn) sendBulk() {
	fullBytes, maxQueuedBytes := fullBatchBytes, maxBatchBytes
	if c.hasShortBatches {
		fullBytes, maxQueuedBytes = channel.MaxFragmentBytes, channel.MaxFragmentBytes
	}
	for {
		c.conn.WaitForBulkSpace(maxQueuedBytes)
		c.mutex.Lock()
		c.endBatch() // An attachment must not follow the fragments of its route.
		batch := c.bulk.takeBatch(fullBytes)
		c.isSendingBulk = batch != nil
		c.mutex.Unlock()
		if batch == nil {
			return
		}
		c.conn.Flush()
		_ = c.conn.SendBulk(batch) // It fails only on a closed connection.
	}
}

// Flush sends the waiting packets now, or on a busy link when the next batch is due.
func (c *PacketConn) Flush() {
	c.mutex.Lock()
	isDue := c.hasQueued && (c.getRoundTrip == nil || c.takeTurn())
	if isDue {
		c.hasQueued = false
		c.endBatch()
	}
	c.startSendingBulk()
	c.mutex.Unlock()
	if isDue {
		c.conn.Flush()
	}
}

// takeTurn starts the timer if it returns false.
func (c *PacketConn) takeTurn() bool {
	now := time.Now()
	delay := c.pacer.GetDelay(now)
	switch {
	case delay <= 0:
		interval := max(c.getRoundTrip()/16, time.Duration(c.routes.routeCount)*routeBatchInterval, minBatchInterval)
		c.pacer.Interval, c.pacer.BurstCount = min(interval, maxBatchInterval), batchBurstCount
		c.pacer.RecordEvent(now)
	case c.hasTimer:
	case c.timer == nil:
		c.hasTimer, c.timer = true, time.AfterFunc(delay, c.handleTimer)
	default:
		c.hasTimer = true
		c.timer.Reset(delay)
	}
	return delay <= 0
}

func (c *PacketConn) handleTimer() {
	c.mutex.Lock()
	c.hasTimer = false
	c.mutex.Unlock()
	c.Flush()
}

// Close closes the connection.
func (c *PacketConn) Close() { c.conn.Close() }

// ReceiveBatches calls handle with the packets of each batch, at most maxDecodedPacketCount at a time, which it must
// not retain. It closes the connection and returns the cause once that has ended or handle has returned an error.
func (c *PacketConn) ReceiveBatches(handle func(packets []channel.Packet) error) error {
	defer c.Close()
	var buffer []byte
	var packets []channel.Packet
	for {
		batch, err := c.conn.ReadFrameInto(buffer)
		// An idle host keeps little. Another batch usually follows a full one.
		isBusy := c.getRoundTrip != nil || len(batch) >= fullBatchBytes
		if buffer = batch; cap(batch) > maxBatchBytes || cap(batch) > 2<<10 && !isBusy {
			buffer = nil
		}
		for len(batch) > 0 && err == nil {
			if packets, batch, err = c.cutPackets(packets[:0], batch); err == nil {
				err = handle(packets)
			}
			clear(packets)
		}
		if err != nil {
			return err
		}
		if c.getRoundTrip == nil && cap(packets) > wire.MaxMemberCount {
			packets = nil
		}
	}
}

// cutPackets appends the first packets of batch to packets, up to maxDecodedPacketCount.
func (c *PacketConn) cutPackets(packets []channel.Packet, batch []byte) (_ []channel.Packet, rest []byte, err error) {
	for len(batch) > 0 && len(packets) < maxDecodedPacketCount {
		var packet channel.Packet
		if packet, batch, err = channel.CutPacket(batch); err != nil {
			return nil, nil, err
		}
		if packets = append(packets, packet); packet.Kind == channel.ClosePacket {
			c.mutex.Lock()
			c.bulk.dropRoute(packet.Address)
			c.mutex.Unlock()
		}
	}
	return packets, batch, nil
}
