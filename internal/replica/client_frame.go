package replica

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxStructuredBytes holds the longest multi-get. It bounds everything but a write's opaque
	// bytes, because a decoded message can be many times larger than its encoding.
	maxStructuredBytes = wire.MaxMultiGetCount*wire.MaxKeyBytes + 64<<10

	maxWriteEnvelopeBytes = 64

	requestIDField protowire.Number = 1
	writeField     protowire.Number = 5
)

// clientDecoders are shared, because one per connection would never be in the CPU cache.
var clientDecoders = sync.Pool{New: func() any { return &wire.ClientMessageDecoder{} }}

// decodeClientMessage decodes frame into decoder.Message, which aliases it. On an error, that holds the
// request ID if that preceded the fault.
func decodeClientMessage(frame []byte, decoder *wire.ClientMessageDecoder) error {
	message, structuredBytes := &decoder.Message, 0
	message.RequestId = 0
	for rest := frame; len(frame) > maxStructuredBytes && len(rest) > 0; {
		field, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return fmt.Errorf("%w: %w", errInvalidMessage, protowire.ParseError(length))
		}
		if field == requestIDField {
			message.RequestId, _ = protowire.ConsumeVarint(rest[protowire.SizeTag(field):])
		}
		if field != writeField {
			structuredBytes += length
		}
		rest = rest[length:]
	}
	if structuredBytes > maxStructuredBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", errInvalidMessage, structuredBytes, maxStructuredBytes)
	}
	if err := decoder.Decode(frame); err != nil {
		return fmt.Errorf("%w: %w", errInvalidMessage, err)
	}
	// A queued request retains its frame, but the queue budgets only for the request.
	if write := message.GetWrite(); write != nil && len(frame) > len(write)+maxWriteEnvelopeBytes {
		return fmt.Errorf("%w: %d bytes besides the request, limit %d", errInvalidMessage, len(frame)-len(write), maxWriteEnvelopeBytes)
	}
	return nil
}
