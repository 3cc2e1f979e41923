package simulator

import (
	"bytes"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// item is one item of a message, which owns its payload.
type item struct {
	kind    exchange.Kind
	payload []byte
}

func buildItem(kind exchange.Kind, payload interface{ MarshalVT() ([]byte, error) }) item {
	return item{kind: kind, payload: wire.Encode(payload)}
}

func (i item) appendTo(message []byte) []byte {
	return exchange.AppendItem(message, i.kind, exchange.Bytes(i.payload))
}

// decodeItem returns nil unless the item has this kind and decodes.
func decodeItem[Message any, Pointer interface {
	*Message
	UnmarshalVT([]byte) error
}](i item, kind exchange.Kind) Pointer {
	decoded := Pointer(new(Message))
	if i.kind != kind || decoded.UnmarshalVT(i.payload) != nil {
		return nil
	}
	return decoded
}

// iterateItems ends at a truncated item.
func iterateItems(message []byte) iter.Seq[item] {
	return func(yield func(item) bool) {
		for len(message) > 0 {
			kind, payload, rest, err := exchange.CutItem(message)
			if err != nil || !yield(item{kind: kind, payload: bytes.Clone(payload)}) {
				return
			}
			message = rest
		}
	}
}

// filterItems returns a message with the items that replace those of message.
func filterItems(message []byte, replace func(item) []item) (filtered []byte) {
	for original := range iterateItems(message) {
		for _, replacement := range replace(original) {
			filtered = replacement.appendTo(filtered)
		}
	}
	return filtered
}

// itemSocket implements exchange.Sink. Only on a hostLink does a message overtake a bulk one.
type itemSocket struct {
	*socket
	// filter, if not nil, returns what is sent instead of a message.
	filter func(message []byte) []byte
	// flush, if not nil, replaces socket.Flush.
	flush func()
	// limited, if not nil, is the same socket behind a limit on its bandwidth.
	limited *packetSocket
	// hostLink is set at both ends of a host's connection.
	hostLink *hostLink
}

// GetQueuedBytes returns what waits for the limit on the bandwidth.
func (k *itemSocket) GetQueuedBytes() (byteCount int) {
	if k.hostLink.isLimited() {
		return k.hostLink.getQueuedBytes(k)
	}
	if k.limited != nil {
		for _, message := range k.limited.shaped {
			byteCount += len(message)
		}
	}
	return byteCount
}

func (k *itemSocket) Send(message []byte) {
	if k.filter != nil {
		message = k.filter(message)
	}
	k.sendUnfiltered(message)
}

func (k *itemSocket) SendBulk(message []byte) { k.Send(message) }

func (k *itemSocket) sendUnfiltered(message []byte) {
	if len(message) == 0 || k.isClosed {
		return
	}
	if k.hostLink.isLimited() {
		k.hostLink.addMessage(k, bytes.Clone(message))
		return
	}
	if k.limited != nil {
		k.limited.batch = append(k.limited.batch, bytes.Clone(message))
		k.limited.Flush()
		return
	}
	if k.queued = append(k.queued, bytes.Clone(message)); k.flush != nil {
		k.flush()
	} else {
		k.Flush()
	}
}

// turnTimer runs the turns of one event loop.
type turnTimer struct {
	simulation *Simulation
	runTurn    func()
	// dueTime is meaningful while isPending.
	dueTime   time.Duration
	isPending bool
}

// scheduleTurn does nothing if a turn is due by then.
func (t *turnTimer) scheduleTurn(delay time.Duration) {
	dueTime := t.simulation.now + max(0, delay)
	if t.isPending && t.dueTime <= dueTime {
		return
	}
	t.dueTime, t.isPending = dueTime, true
	t.simulation.scheduleAfter(delay, func() {
		if t.isPending && t.dueTime == dueTime {
			t.isPending = false
			t.runTurn()
		}
	})
}
