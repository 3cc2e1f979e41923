package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/base/admission"
)

// A slot passes to the next handshake about once per round of the Go scheduler, so on a busy replica one slot
// would take many seconds to admit a fleet. A burst gets more slots, and a lasting flood does not.
const (
	burstSlotCount           = 16
	burstHandshakeCount      = 4096
	burstHandshakesPerSecond = 50
)

// ticketPrefix marks the ALPN entry that carries a ticket. A server reads it before it computes anything.
const ticketPrefix = "heptad-ticket:"

// newSessionMarker is the ALPN entry of a connection that is dialed for a login, or by a host without a session.
const newSessionMarker = "heptad-new-session"

var errHandshakeAbandoned = errors.New("the client closed the connection before its handshake was admitted")

// HandshakeLimiter bounds the number of handshakes that compute at once (R1). A handshake that
// waits for the network does not count, so silent dialers cannot exhaust it.
type HandshakeLimiter struct {
	slots, burstSlots *admission.Queue[netip.Prefix]
	burst             *rate.Limiter
}

// NewHandshakeLimiter returns a limiter that gives a flood of handshakes at most coreCount cores.
func NewHandshakeLimiter(coreCount int) HandshakeLimiter {
	return HandshakeLimiter{
		slots:      admission.NewQueue[netip.Prefix](max(1, coreCount)),
		burstSlots: admission.NewQueue[netip.Prefix](burstSlotCount),
		burst:      rate.NewLimiter(burstHandshakesPerSecond, burstHandshakeCount),
	}
}

// GetSource returns the IPv4 address or the IPv6 /64 of remote, which counts as one source in an admission queue.
func GetSource(remote net.Addr) netip.Prefix {
	tcpAddress, _ := remote.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // The length is valid.
	return source
}

// AddTicket makes a client pass ticket, of at most 240 bytes, to the server's Options.RedeemTicket, unencrypted.
func AddTicket(config *tls.Config, ticket []byte) {
	config.NextProtos = append(config.NextProtos, ticketPrefix+string(ticket))
}

// MarkNewSession makes a client's handshake wait for the server's Options.AdmitNewSession.
func MarkNewSession(config *tls.Config) {
	config.NextProtos = append(config.NextProtos, newSessionMarker)
}

func findTicket(hello *tls.ClientHelloInfo) []byte {
	for _, name := range hello.SupportedProtos {
		if ticket, isTicket := strings.CutPrefix(name, ticketPrefix); isTicket {
			return []byte(ticket)
		}
	}
	return nil
}

// limitedHandshake holds a slot of its limiter from its admission to its end, except while it reads.
type limitedHandshake struct {
	ctx     context.Context
	tcp     net.Conn
	limiter HandshakeLimiter
	options Options
	// slots is the queue that has admitted the handshake. It is nil before that, and with a ticket.
	slots   *admission.Queue[netip.Prefix]
	hasSlot bool
}

// waitForAdmission runs between the parsing of hello and the key exchange.
func (h *limitedHandshake) waitForAdmission(hello *tls.ClientHelloInfo) error {
	if ticket := findTicket(hello); ticket != nil && h.options.RedeemTicket != nil && h.options.RedeemTicket(ticket) {
		return nil
	}
	if h.options.SendsQueueNotice {
		defer scheduleQueueNotices(h.tcp)()
	}
	if h.options.AdmitNewSession != nil && slices.Contains(hello.SupportedProtos, newSessionMarker) {
		if err := h.options.AdmitNewSession(); err != nil {
			return err
		}
	}
	slots := h.limiter.slots
	if h.limiter.burst.Allow() {
		slots = h.limiter.burstSlots
	}
	if err := slots.Acquire(h.ctx, GetSource(h.tcp.RemoteAddr())); err != nil {
		return err
	}
	h.slots, h.hasSlot = slots, true
	if isClosedByPeer(h.tcp) {
		return errHandshakeAbandoned
	}
	if h.options.OnAdmission != nil {
		h.options.OnAdmission()
	}
	return nil
}

func (h *limitedHandshake) releaseSlot() {
	if h.hasSlot {
		h.slots.Release()
		h.hasSlot = false
	}
}

func (h *limitedHandshake) readCiphertext(buffer []byte) (int, error) {
	h.releaseSlot()
	count, err := h.tcp.Read(buffer)
	if err != nil || h.slots == nil {
		return count, err
	}
	if err := h.slots.AcquireFirst(h.ctx); err != nil {
		return 0, err
	}
	h.hasSlot = true
	return count, nil
}
