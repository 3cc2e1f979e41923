package transport

import (
	"context"
	"net"

	"golang.org/x/time/rate"
)

// A slot passes to the next handshake about once per round of the Go scheduler, so on a busy replica one slot
// would take many seconds to admit a fleet. A burst gets more slots, and a lasting flood does not.
const (
	burstSlotCount = 16
	// A handshake has two or three steps.
	burstStepCount      = 8192
	burstStepsPerSecond = 100
)

// HandshakeLimiter bounds the number of handshakes that compute at once (R1). A handshake that
// waits for the network does not count, so silent dialers cannot exhaust it.
type HandshakeLimiter struct {
	slots, burstSlots chan struct{}
	burst             *rate.Limiter
}

// NewHandshakeLimiter returns a limiter that gives a flood of handshakes at most coreCount cores.
func NewHandshakeLimiter(coreCount int) HandshakeLimiter {
	return HandshakeLimiter{
		slots: make(chan struct{}, max(1, coreCount)), burstSlots: make(chan struct{}, burstSlotCount),
		burst: rate.NewLimiter(burstStepsPerSecond, burstStepCount),
	}
}

// limitedHandshake holds a slot of its limiter from each read to the next.
type limitedHandshake struct {
	ctx     context.Context
	tcp     net.Conn
	limiter HandshakeLimiter
	// heldSlots is nil without a slot.
	heldSlots chan struct{}
}

func (h *limitedHandshake) releaseSlot() {
	if h.heldSlots != nil {
		<-h.heldSlots
		h.heldSlots = nil
	}
}

func (h *limitedHandshake) readCiphertext(buffer []byte) (int, error) {
	h.releaseSlot()
	count, err := h.tcp.Read(buffer)
	if err != nil {
		return count, err
	}
	slots := h.limiter.slots
	if h.limiter.burst.Allow() {
		slots = h.limiter.burstSlots
	}
	select {
	case slots <- struct{}{}:
		h.heldSlots = slots
		return count, nil
	case <-h.ctx.Done():
		return 0, h.ctx.Err()
	}
}
