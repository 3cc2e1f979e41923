package responder

import (
	"bytes"
	"container/list"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// HandshakeTimeout bounds a channel's TLS handshake.
	HandshakeTimeout = 10 * time.Second
	// These bound the handshakes and the channels that have had no session.
	maxStrangersPerLink    = 8 << 10
	maxStrangersPerCompany = 4 * maxStrangersPerLink
	// minStrangerAge is the time that a host gets for its handshake and its first session before others can evict it.
	minStrangerAge = time.Second
)

// Handshake is the TLS handshake of one route. Its methods are safe for concurrent use.
type Handshake struct {
	link          *Link
	route, number uint32

	// These belong to the loop.
	pipe      channel.Pipe
	byteCount int
	// rows name an unknown channel, which may be this one: a host's first request follows its last flight at once.
	rows []*request
	// stranger is its element of link.strangers.
	stranger *list.Element
}

// stranger is a handshake in progress, and then its channel.
type stranger struct {
	startTime time.Duration
	handshake *Handshake
	channelID uint64
}

// evictStranger ends the link's oldest handshake or channel without a session if a quota of those is nearly full.
// Otherwise anonymous hosts could lock new ones out. The quota is freed later, so that needs the margin.
func (k *Link) evictStranger(uptime time.Duration) {
	isNearlyFull := func(quota *accounting.Quota) bool { return 4*quota.GetUsed() >= 3*quota.Limit }
	for s := k.loop.server; k.strangers.Len() > 0; k.strangers.Remove(k.strangers.Front()) {
		oldest := k.strangers.Front().Value.(*stranger)
		c := s.channels.findChannel(oldest.channelID)
		if oldest.handshake == nil && !c.isStranger() {
			continue
		}
		isNeeded := isNearlyFull(&k.strangerChannels) || isNearlyFull(k.strangerChannels.Parent)
		switch {
		case !isNeeded || uptime-oldest.startTime < minStrangerAge:
		case oldest.handshake != nil:
			oldest.handshake.sendPart(nil)
			oldest.handshake.abort()
		default:
			k.strangers.Remove(k.strangers.Front())
			flow := s.companies[k.company].strangers.GetFlow(scheduling.OtherRequests)
			s.scheduler.SubmitJob(jobFunc(c.closeInJob), flow)
		}
		return
	}
}

// isStranger accepts a nil channel.
func (c *Channel) isStranger() bool {
	if c == nil {
		return false
	}
	state, _ := c.getState()
	return state == channelStranger
}

// GetCompany returns the member index of the link's company.
func (h *Handshake) GetCompany() int { return h.link.company }

// Send sends bytes to the host, and does not retain them.
func (h *Handshake) Send(data []byte) {
	data = bytes.Clone(data)
	h.link.loop.post(eventFunc(func(*Loop) {
		if h.isCurrent() && len(data) > 0 {
			h.sendPart(data)
		}
	}))
}

// End takes the handshake's exporter value, or nil if it has failed.
func (h *Handshake) End(exporter channel.Exporter) {
	h.link.loop.post(eventFunc(func(l *Loop) {
		isOpen := h.isCurrent() && exporter != nil && l.server.openChannel(exporter, h.link, l.uptime)
		if !isOpen {
			h.link.strangerChannels.Release(1)
		}
		if !h.isCurrent() {
			return
		}
		if entry := h.stranger.Value.(*stranger); isOpen {
			entry.handshake = nil
			entry.channelID, _ = exchange.DeriveChannel(exporter)
		} else {
			h.link.strangers.Remove(h.stranger)
			h.sendPart(nil)
		}
		delete(h.link.handshakes, h.route)
		for _, r := range h.rows { // At once, so that no later row overtakes the session proofs.
			l.advanceRequest(r)
		}
	}))
}

func (h *Handshake) isCurrent() bool { return h.link.handshakes[h.route] == h }

func (h *Handshake) sendPart(data []byte) {
	h.link.outbox.AddInOrder(exchange.KindHandshake, &wire.HandshakePart{Route: h.route, Number: h.number, Data: data})
}

// abort requires that h is current.
func (h *Handshake) abort() {
	delete(h.link.handshakes, h.route)
	h.link.strangers.Remove(h.stranger)
	h.pipe.Abort()
	for _, r := range h.rows {
		h.link.loop.queues.pushRequest(r, laneNew, h.link.loop.now)
	}
}

func (k *Link) abortHandshakes() {
	for _, route := range slices.Sorted(maps.Keys(k.handshakes)) {
		k.handshakes[route].abort()
	}
}

func (k *Link) handleHandshakePart(payload []byte, now time.Time) error {
	var part wire.HandshakePart
	if err := part.UnmarshalVTUnsafe(payload); err != nil {
		return fmt.Errorf("%w: %w", exchange.ErrMalformed, err)
	}
	h := k.handshakes[part.Route]
	if len(part.Data) == 0 {
		if h != nil && h.number == part.Number {
			h.abort()
		}
		return nil
	}
	if h != nil && h.number != part.Number {
		h.abort()
		h = nil
	}
	if h == nil {
		h = &Handshake{link: k, route: part.Route, number: part.Number}
		k.evictStranger(k.loop.server.getUptime(now))
		if !k.strangerChannels.Acquire(1) {
			h.sendPart(nil)
			return nil
		}
		h.stranger = k.strangers.PushBack(&stranger{startTime: k.loop.server.getUptime(now), handshake: h})
		k.handshakes[h.route], h.pipe = h, k.loop.server.config.Driver.StartHandshake(h)
	}
	h.byteCount += len(part.Data)
	if h.byteCount > exchange.MaxHandshakeBytes {
		h.sendPart(nil)
		h.abort()
	} else {
		h.pipe.Deliver(part.Data)
	}
	return nil
}

// waitForHandshake keeps r until the end of its route's handshake, and returns false if it cannot.
func (k *Link) waitForHandshake(r *request) bool {
	h := k.handshakes[r.row.Route]
	canWait := h != nil && len(h.rows) < exchange.MaxOpenRequestCount
	if !canWait || !r.holdMemory(k.loop.server.companies[k.company].strangers) {
		return false
	}
	h.rows = append(h.rows, r)
	return true
}
