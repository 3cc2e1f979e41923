package terminator

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// maxStrangersPerLink bounds the handshakes and the channels without a session that one link has started.
	maxStrangersPerLink = 4096
	// maxHandshakeBytes bounds a handshake together with the records that follow it before it has ended.
	maxHandshakeBytes   = 128 << 10
	packetOverheadBytes = 64
)

// Link is one gateway's connection. The driver passes in its packets one at a time.
type Link struct {
	terminator *Terminator
	sink       channel.Sink
	// Company is the member index of the gateway's company.
	Company       int
	strangerCount atomic.Int64

	// mutex guards routes and their fields. It may be taken under a channel's.
	mutex  sync.Mutex
	routes map[uint64]*Route
}

// Route is an address on a link. It carries a handshake and then that channel, or a channel that was attached.
type Route struct {
	Link    *Link
	address uint64
	// pipe is nil after the handshake, and channel before its end.
	pipe    channel.Pipe
	channel *Channel
	// earlyRecords have arrived before the driver has ended the handshake.
	earlyRecords   [][]byte
	handshakeBytes int
}

// AddLink takes the connection of a gateway whose certificate the driver has verified.
func (t *Terminator) AddLink(sink channel.Sink, company int) *Link {
	return &Link{terminator: t, sink: sink, Company: company, routes: map[uint64]*Route{}}
}

// Close ends the link's routes. Their channels wait for an attachment.
func (l *Link) Close(effects *frontend.Effects) {
	l.mutex.Lock()
	addresses := slices.Sorted(maps.Keys(l.routes))
	l.mutex.Unlock()
	for _, address := range addresses {
		l.endRoute(address, effects)
	}
}

// HandlePacket does not retain the body. It ignores what makes no sense, which is all that a gateway's loss of packets would cause.
func (l *Link) HandlePacket(packet channel.Packet, effects *frontend.Effects) {
	switch packet.Kind {
	case channel.ClosePacket:
		l.endRoute(packet.Address, effects)
	case channel.HandshakePacket:
		if !l.handleHandshakeBytes(packet) {
			l.refuseRoute(packet.Address, effects)
		}
	case channel.RecordPacket:
		if channel.PeekFlags(packet.Body)&channel.FlagProbe != 0 {
			l.handleProbe(packet, effects)
		} else {
			l.handleRecord(packet, effects)
		}
	default:
	}
}

func (l *Link) refuseRoute(address uint64, effects *frontend.Effects) {
	l.endRoute(address, effects)
	l.sink.QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: address})
	effects.ScheduleFlush(l.sink)
}

func (l *Link) endRoute(address uint64, effects *frontend.Effects) {
	l.mutex.Lock()
	route := l.routes[address]
	if route == nil {
		l.mutex.Unlock()
		return
	}
	delete(l.routes, address)
	pipe, attached := route.pipe, route.channel
	l.mutex.Unlock()
	if attached != nil {
		attached.detach(route, effects.Now)
	} else {
		pipe.Abort()
	}
}

func (l *Link) handleHandshakeBytes(packet channel.Packet) (isAccepted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	route := l.routes[packet.Address]
	if route == nil {
		if l.strangerCount.Load() >= maxStrangersPerLink {
			return false
		}
		l.strangerCount.Add(1)
		route = &Route{Link: l, address: packet.Address}
		l.routes[route.address], route.pipe = route, l.terminator.driver.StartHandshake(route)
	}
	if route.pipe != nil && route.chargeHandshake(packet) {
		route.pipe.Deliver(packet.Body)
	}
	return true
}

func (r *Route) chargeHandshake(packet channel.Packet) (isWithinLimit bool) {
	r.handshakeBytes += len(packet.Body) + packetOverheadBytes
	return r.handshakeBytes <= maxHandshakeBytes
}

func (l *Link) handleRecord(packet channel.Packet, effects *frontend.Effects) {
	l.mutex.Lock()
	route, attached := l.routes[packet.Address], (*Channel)(nil)
	if route != nil {
		if attached = route.channel; attached == nil && route.chargeHandshake(packet) {
			route.earlyRecords = append(route.earlyRecords, bytes.Clone(packet.Body))
		}
	}
	l.mutex.Unlock()
	if attached != nil {
		attached.handleRecord(nil, packet.Body, effects)
		if packet.Group == channel.DeferrableGroup { // An idle host's poll has waited in its gateway, and no reply follows.
			attached.sendOwedEcho(effects)
		}
	} else if id, isAttachment := channel.PeekChannelID(packet.Body); isAttachment && route == nil {
		if attached = l.terminator.findChannel(id); attached == nil || !attached.handleRecord(&Route{Link: l, address: packet.Address, channel: attached}, packet.Body, effects) {
			l.refuseRoute(packet.Address, effects)
		}
	}
}

// handleProbe replies at the probe's address, and opens no route.
func (l *Link) handleProbe(packet channel.Packet, effects *frontend.Effects) {
	id, _ := channel.PeekChannelID(packet.Body)
	probed := l.terminator.findChannel(id)
	if probed == nil {
		l.refuseRoute(packet.Address, effects)
		return
	}
	probed.mutex.Lock()
	defer probed.mutex.Unlock()
	arrival, err := probed.stream.HandleRecord(packet.Body)
	if err != nil {
		l.terminator.counters.ForgedRecordCount.Add(1)
		return
	}
	probed.stream.SendProbe(l.sink, packet.Address, arrival.Number)
	effects.ScheduleFlush(l.sink)
}

// SendHandshake sends bytes of the route's TLS handshake.
func (r *Route) SendHandshake(sent []byte) {
	channel.QueueHandshake(r.Link.sink, r.address, sent)
	r.Link.sink.Flush()
}

// EndHandshake takes the exporter value of the route's handshake, or nil if that has failed.
func (r *Route) EndHandshake(exporter channel.Exporter, effects *frontend.Effects) {
	l := r.Link
	if exporter == nil {
		l.strangerCount.Add(-1)
		r.close()
		effects.ScheduleFlush(l.sink)
		return
	}
	opened := l.terminator.openChannel(r, exporter, effects.Now)
	l.mutex.Lock()
	records, isCurrent := r.earlyRecords, l.routes[r.address] == r
	r.channel, r.pipe, r.earlyRecords = opened, nil, nil
	l.mutex.Unlock()
	if !isCurrent {
		opened.detach(r, effects.Now)
	}
	for _, record := range records {
		opened.handleRecord(nil, record, effects)
	}
}

func (r *Route) register() {
	r.Link.mutex.Lock()
	defer r.Link.mutex.Unlock()
	r.Link.routes[r.address] = r
}

// close tells the gateway, unless the route has ended before.
func (r *Route) close() {
	l := r.Link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.routes[r.address] == r {
		delete(l.routes, r.address)
		l.sink.QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: r.address})
	}
}
