package transport

import (
	"context"
	"net"
)

// HandshakeLimiter bounds the number of handshakes that compute at once (R1). A handshake that
// waits for the network does not count, so silent dialers cannot exhaust it.
type HandshakeLimiter chan struct{}

// NewHandshakeLimiter returns a limiter that gives handshakes at most coreCount cores.
func NewHandshakeLimiter(coreCount int) HandshakeLimiter {
	return make(HandshakeLimiter, max(1, coreCount))
}

// limitedHandshake holds a slot of its limiter from each read to the next.
type limitedHandshake struct {
	ctx     context.Context
	tcp     net.Conn
	limiter HandshakeLimiter
	hasSlot bool
}

func (h *limitedHandshake) releaseSlot() {
	if h.hasSlot {
		<-h.limiter
		h.hasSlot = false
	}
}

func (h *limitedHandshake) readCiphertext(buffer []byte) (int, error) {
	h.releaseSlot()
	count, err := h.tcp.Read(buffer)
	if err != nil {
		return count, err
	}
	select {
	case h.limiter <- struct{}{}:
		h.hasSlot = true
		return count, nil
	case <-h.ctx.Done():
		return 0, h.ctx.Err()
	}
}
