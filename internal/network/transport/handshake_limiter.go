package transport

import (
	"context"
	"hash/maphash"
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
	sourceGroupCount    = 256
)

// HandshakeLimiter bounds the number of handshakes that compute at once (R1). A handshake that
// waits for the network does not count, so silent dialers cannot exhaust it.
type HandshakeLimiter struct {
	slots, burstSlots chan struct{}
	burst             *rate.Limiter
	// sourceSlots bounds the handshakes of one source that wait for slots, so that sources take turns in a flood.
	sourceSlots []chan struct{}
	seed        maphash.Seed
}

// NewHandshakeLimiter returns a limiter that gives a flood of handshakes at most coreCount cores.
func NewHandshakeLimiter(coreCount int) HandshakeLimiter {
	limiter := HandshakeLimiter{
		slots: make(chan struct{}, max(1, coreCount)), burstSlots: make(chan struct{}, burstSlotCount),
		burst: rate.NewLimiter(burstStepsPerSecond, burstStepCount), seed: maphash.MakeSeed(),
	}
	for range sourceGroupCount {
		limiter.sourceSlots = append(limiter.sourceSlots, make(chan struct{}, cap(limiter.slots)))
	}
	return limiter
}

// getSourceSlots takes an IPv4 address or an IPv6 /64 for one source.
func (l HandshakeLimiter) getSourceSlots(remote net.Addr) chan struct{} {
	tcpAddress, _ := remote.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // The length is valid.
	return l.sourceSlots[maphash.Comparable(l.seed, source)%sourceGroupCount]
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
	} else {
		sourceSlots := h.limiter.getSourceSlots(h.tcp.RemoteAddr())
		select {
		case sourceSlots <- struct{}{}:
			defer func() { <-sourceSlots }()
		case <-h.ctx.Done():
			return 0, h.ctx.Err()
		}
	}
	select {
	case slots <- struct{}{}:
		h.heldSlots = slots
		return count, nil
	case <-h.ctx.Done():
		return 0, h.ctx.Err()
	}
}
