//go:build streams

package gatewaynet

import (
	"sync"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	maxBulkQueueBytes = 128 << 20
	// Above backloggedQueueBytes, the routes that hold more than their share wait. The rest holds about 1,200 shares.
	backloggedQueueBytes = maxBulkQueueBytes / 4
	// fragmentBufferBytes holds a packet with a full fragment, including its header.
	fragmentBufferBytes = channel.MaxRoutedBodyBytes + 32
)

var fragmentBuffers = sync.Pool{New: func() any { return new([fragmentBufferBytes]byte) }}

// routeQueue holds the encoded packets of one address.
type routeQueue struct {
	address   uint64
	packets   [][]byte
	byteCount int
}

// bulkQueue holds the long records that wait for a connection's bandwidth. The routes take turns, so every channel
// sees progress, and a route that ends leaves nothing behind to delay its own retransmission.
type bulkQueue struct {
	routes    map[uint64]*routeQueue
	turns     []*routeQueue
	byteCount int
}

func (q *bulkQueue) isEmpty() bool { return q.byteCount == 0 }

func (q *bulkQueue) getRouteCount() int { return len(q.routes) }

func (q *bulkQueue) isBacklogged(address uint64) bool {
	route := q.routes[address]
	return q.byteCount > backloggedQueueBytes && route != nil && route.byteCount > channel.MaxBackloggedRouteBytes
}

// pushPacket drops the packet if the queue is full.
func (q *bulkQueue) pushPacket(packet channel.Packet) {
	if q.byteCount >= maxBulkQueueBytes || len(q.turns) >= maxBulkQueueBytes/channel.MaxFragmentBytes {
		return
	}
	route := q.routes[packet.Address]
	if route == nil {
		if route = (&routeQueue{address: packet.Address}); q.routes == nil {
			q.routes = map[uint64]*routeQueue{}
		}
		q.routes[route.address], q.turns = route, append(q.turns, route)
	}
	var encoded []byte
	if len(packet.Body) > channel.MaxFragmentBytes {
		encoded = fragmentBuffers.Get().(*[fragmentBufferBytes]byte)[:0]
	}
	encoded = packet.Append(encoded)
	route.packets, q.byteCount = append(route.packets, encoded), q.byteCount+len(encoded)
	route.byteCount += len(encoded)
}

func (q *bulkQueue) dropRoute(address uint64) {
	if route := q.routes[address]; route != nil {
		q.byteCount, route.packets = q.byteCount-route.byteCount, nil
		delete(q.routes, address)
	}
}

// takeBatch ends the batch once it has fullBytes. It returns nil if the queue is empty.
func (q *bulkQueue) takeBatch(fullBytes int) []byte {
	if q.isEmpty() {
		*q = bulkQueue{}
		return nil
	}
	batch := make([]byte, 0, min(q.byteCount, fullBytes+1<<10))
	for !q.isEmpty() && len(batch) < fullBytes {
		route := q.turns[0]
		if q.turns = q.turns[1:]; len(route.packets) == 0 {
			continue
		}
		encoded := route.packets[0]
		batch, q.byteCount, route.packets[0] = append(batch, encoded...), q.byteCount-len(encoded), nil
		route.byteCount -= len(encoded)
		if cap(encoded) == fragmentBufferBytes {
			fragmentBuffers.Put((*[fragmentBufferBytes]byte)(encoded[:fragmentBufferBytes]))
		}
		if route.packets = route.packets[1:]; len(route.packets) > 0 {
			q.turns = append(q.turns, route)
		} else {
			delete(q.routes, route.address)
		}
	}
	return batch
}
