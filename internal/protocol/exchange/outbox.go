package exchange

import (
	"sync"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Sink is the sending half of a connection or link, which is reliable. No method blocks or calls the core that uses
// it, and only SendBulk retains its argument. A sink whose queue overflows closes its connection.
type Sink interface {
	// Send queues a message behind the earlier ones of Send.
	Send(message []byte)
	// SendBulk queues a message that those of later calls of Send may overtake. It overtakes none.
	SendBulk(message []byte)
	// GetQueuedBytes returns how much of both kinds the receiver has yet to take.
	GetQueuedBytes() int
	// Close ends the connection. The driver reports that later, like any other end.
	Close()
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Outbox collects the items for one Sink into few messages. It holds no memory while it is empty.
type Outbox struct {
	Sink    Sink
	message *[]byte
}

// Add encodes an item, and reports whether the item is large. That is sent at once, as a bulk message of its own that
// follows the earlier items. Later items may overtake it.
func (o *Outbox) Add(kind Kind, payload wire.Encodable) (isBulk bool) {
	size := payload.SizeVT()
	if size > MaxSmallItemBytes {
		o.Flush()
		o.Sink.SendBulk(appendSizedItem(make([]byte, 0, size+maxItemHeaderBytes), kind, payload, size))
		return true
	}
	o.addSmall(kind, payload, size)
	return false
}

// AddInOrder is Add for an item that no later one may overtake, whatever its size.
func (o *Outbox) AddInOrder(kind Kind, payload wire.Encodable) {
	o.addSmall(kind, payload, payload.SizeVT())
}

func (o *Outbox) addSmall(kind Kind, payload wire.Encodable, size int) {
	if o.GetByteCount()+size > fullMessageBytes {
		o.Flush()
	}
	if o.message == nil {
		o.message = buffers.Get().(*[]byte)
	}
	*o.message = appendSizedItem(*o.message, kind, payload, size)
}

// AddBehindBulk sends an item as a bulk message whatever its size, so that it overtakes no earlier item.
func (o *Outbox) AddBehindBulk(kind Kind, payload wire.Encodable) {
	o.Flush()
	o.Sink.SendBulk(AppendItem(nil, kind, payload))
}

// GetByteCount returns the size of the items that wait for Flush.
func (o *Outbox) GetByteCount() int {
	if o.message == nil {
		return 0
	}
	return len(*o.message)
}

// Flush sends the collected items as one message.
func (o *Outbox) Flush() {
	if o.message != nil {
		o.Sink.Send(*o.message)
		o.Discard()
	}
}

// Discard drops the collected items.
func (o *Outbox) Discard() {
	if o.message != nil {
		*o.message = (*o.message)[:0]
		buffers.Put(o.message)
		o.message = nil
	}
}
