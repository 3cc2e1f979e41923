package simulator

import (
	"slices"
	"time"
)

// maxShortPacketBytes is the size above which a packet is a fragment of a bulk message.
const maxShortPacketBytes = 16 << 10

// packetSocket sends batches of packets through an optional bandwidth limit.
type packetSocket struct {
	*socket
	// shaper, if not nil, limits the bandwidth. shaped holds the encoded packets that wait for it.
	shaper *shaper
	shaped [][]byte
	batch  [][]byte
}

func (k *packetSocket) Flush() {
	switch {
	case len(k.batch) == 0:
	case k.shaper != nil && k.shaper.bytesPerSecond > 0:
		k.shaper.addPackets(k, k.batch)
	default:
		k.sendBatch(slices.Concat(k.batch...))
	}
	k.batch = nil
}

func (k *packetSocket) sendBatch(encoded []byte) {
	if !k.isClosed {
		k.queued = append(k.queued, encoded)
		k.socket.Flush()
	}
}

// shaper is one direction of a host's or a site's link. Its connections take turns by batch.
type shaper struct {
	// bytesPerSecond is zero without a limit, and sentBytes then stays zero.
	bytesPerSecond, sentBytes int
	busySockets               []*packetSocket
}

func (l *shaper) addPackets(sender *packetSocket, packets [][]byte) {
	if sender.shaped = append(sender.shaped, packets...); slices.Contains(l.busySockets, sender) {
		return
	}
	if l.busySockets = append(l.busySockets, sender); len(l.busySockets) == 1 {
		l.sendNextBatch()
	}
}

func (l *shaper) sendNextBatch() {
	sender := l.busySockets[0]
	batch := sender.takeShapedBatch()
	l.sentBytes += len(batch)
	sender.simulation.scheduleAfter(time.Duration(len(batch))*time.Second/time.Duration(l.bytesPerSecond), func() {
		sender.sendBatch(batch)
		if l.busySockets = l.busySockets[1:]; len(sender.shaped) > 0 && !sender.isClosed {
			l.busySockets = append(l.busySockets, sender)
		}
		if len(l.busySockets) > 0 {
			l.sendNextBatch()
		}
	})
}

// takeShapedBatch returns the first fragment of a long message and all short packets, which overtake the other fragments.
func (k *packetSocket) takeShapedBatch() (batch []byte) {
	hasFragment := false
	k.shaped = slices.DeleteFunc(k.shaped, func(packet []byte) bool {
		isFragment := len(packet) > maxShortPacketBytes
		if isFragment && hasFragment {
			return false
		}
		hasFragment, batch = hasFragment || isFragment, append(batch, packet...)
		return true
	})
	return batch
}
