package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// TCP's own retransmission delay grows with the length of a partition. So a silent connection is
// replaced, and no dial waits for more than its first SYN: after a partition of any length heals, a
// link is up within peerDialTimeout + maxRedialDelay and two round trips.
const (
	peerKeepaliveInterval = 500 * time.Millisecond
	peerIdleTimeout       = 1500 * time.Millisecond
	peerDialTimeout       = time.Second
	peerHandshakeTimeout  = 1500 * time.Millisecond
	minRedialDelay        = 5 * time.Millisecond
	maxRedialDelay        = 100 * time.Millisecond
	// minReportedOutage keeps an ordinary start of the cluster free of warnings.
	minReportedOutage = 2 * time.Second

	maxPeerQueuedBytes = 32 << 20
	maxPeerBulkBytes   = 32 << 20
)

// peerLink is the connection on which this replica sends to one member.
type peerLink struct {
	member int
	// isReachable ends the redial delay when the member has connected to this replica.
	isReachable wakeup
	conn        atomic.Pointer[transport.Conn] // Nil while disconnected.
	mutex       sync.Mutex                     // Orders the bindings of one connection.
	held        heldRequests
}

// peerLinks dials every other member and keeps those connections bound (K3).
type peerLinks struct {
	genesis       *membership.Genesis
	credentials   *atomic.Pointer[channelCredentials]
	monitor       *monitor
	members       *memberTracker
	dialAddresses map[string]string
	hasNewMembers wakeup
	links         []*peerLink // For every possible member index; nil for this replica.
	// serveRelayLink is set for the links of the relay (R8), and reads one until it ends.
	serveRelayLink func(conn *transport.Conn, member int) error
}

func newPeerLinks(genesis *membership.Genesis, members *memberTracker, self int, dialAddresses map[string]string, credentials *atomic.Pointer[channelCredentials], monitor *monitor) *peerLinks {
	links := make([]*peerLink, wire.MaxMemberCount)
	for member := range links {
		if member != self {
			links[member] = &peerLink{member: member, isReachable: newWakeup()}
		}
	}
	return &peerLinks{genesis: genesis, members: members, dialAddresses: dialAddresses, credentials: credentials, monitor: monitor, links: links, hasNewMembers: newWakeup()}
}

// run follows the member list: it dials new members, and ends the connections to a former address or root.
func (p *peerLinks) run(ctx context.Context) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	var entries []*wire.Member
	for {
		members := p.members.Load()
		for member, entry := range members.Members {
			switch link := p.links[member]; {
			case link == nil:
			case member >= len(entries):
				dialers.Go(func() { p.maintainLink(ctx, link) })
			case !entry.EqualVT(entries[member]):
				link.isReachable.signal()
				if conn := link.conn.Load(); conn != nil && !hasSameEndpoint(entry, entries[member]) {
					conn.Close()
				}
			}
		}
		entries = members.Members
		select {
		case <-p.hasNewMembers:
		case <-ctx.Done():
			return
		}
	}
}

func hasSameEndpoint(first, second *wire.Member) bool {
	return first.PeerAddress == second.PeerAddress && bytes.Equal(first.RootCertificate, second.RootCertificate)
}

func (p *peerLinks) maintainLink(ctx context.Context, link *peerLink) {
	name := p.members.getName(link.member)
	downTime := time.Now()
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		start := time.Now()
		conn, err := p.dialMember(ctx, link)
		if err == nil {
			p.monitor.handshakeCount.Add(1)
			err = p.serveLink(ctx, link, conn)
			if time.Since(start) > maxRedialDelay {
				delay, downTime = minRedialDelay, time.Now()
				if ctx.Err() == nil {
					p.monitor.logWarning("lost the connection to "+name, "error", err)
				}
			}
		}
		// A removed member is dialed only after it has connected, to finish its last epoch (M9).
		redial := time.After(delay)
		if p.members.Load().IsRemoved(link.member) {
			redial = nil
		}
		select {
		case <-redial:
		case <-link.isReachable:
		case <-ctx.Done():
			return
		}
		if time.Since(downTime) > minReportedOutage {
			p.monitor.logWarning("no connection to "+name, "error", err)
		}
	}
}

func (p *peerLinks) dialMember(ctx context.Context, link *peerLink) (*transport.Conn, error) {
	members := p.members.Load()
	entry := members.Members[link.member]
	tcp, err := transport.DialTCP(ctx, cmp.Or(p.dialAddresses[entry.Name], entry.PeerAddress), peerDialTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerHandshakeTimeout)
	defer cancel()
	maxFrameBytes := 0 // The receiver sends only keepalives.
	if p.serveRelayLink != nil {
		maxFrameBytes = frontend.MaxRelayResponseBytes
	}
	return transport.Connect(ctx, tcp, transport.NewClientConfig(transport.PeerProtocol, members, link.member), transport.Options{
		MaxFrameBytes:     maxFrameBytes,
		MaxQueuedBytes:    maxPeerQueuedBytes,
		MaxBulkBytes:      maxPeerBulkBytes,
		IdleTimeout:       peerIdleTimeout,
		KeepaliveInterval: peerKeepaliveInterval,
	})
}

// serveLink returns why the connection ended.
func (p *peerLinks) serveLink(ctx context.Context, link *peerLink, conn *transport.Conn) error {
	defer context.AfterFunc(ctx, conn.Close)()
	link.mutex.Lock()
	p.sendBinding(conn)
	link.conn.Store(conn)
	link.mutex.Unlock()
	defer link.conn.Store(nil)
	link.sendHeldRequests()
	if p.serveRelayLink != nil {
		return p.serveRelayLink(conn, link.member)
	}
	_, err := conn.ReadFrame()
	return err
}

// rebindAll sends the current credentials on every connection.
func (p *peerLinks) rebindAll() {
	for _, link := range p.links {
		if link == nil {
			continue
		}
		link.mutex.Lock()
		if conn := link.conn.Load(); conn != nil {
			p.sendBinding(conn)
		}
		link.mutex.Unlock()
	}
}

func (p *peerLinks) sendBinding(conn *transport.Conn) {
	credentials := p.credentials.Load()
	binding := membership.SignBinding(p.genesis.ClusterID, conn.GetExporterValue(), credentials.Channel, credentials.PeerSigning)
	message := &wire.PeerMessage{Body: &wire.PeerMessage_Binding{Binding: binding}}
	if p.serveRelayLink != nil {
		message.Body = &wire.PeerMessage_RelayBinding{RelayBinding: binding}
	}
	if conn.Send(message) != nil {
		conn.Close() // Nothing resends a binding.
	}
}

// getConnection returns nil for a member that is not connected, or an index that names no peer.
func (p *peerLinks) getConnection(member int) *transport.Conn {
	if member >= len(p.links) || p.links[member] == nil {
		return nil
	}
	return p.links[member].conn.Load()
}

// holdRequest ignores an index that names no peer.
func (p *peerLinks) holdRequest(member int, message *wire.PeerMessage) {
	if member < len(p.links) && p.links[member] != nil {
		p.links[member].held.addRequest(time.Now(), message)
		p.links[member].sendHeldRequests()
	}
}

// sendMessages makes one write per member. A message for a member that is disconnected or does not
// keep up is dropped, unless heldRequests keeps it; the node resends what matters (O7).
func (p *peerLinks) sendMessages(envelopes []node.Envelope) {
	var previous *wire.PeerMessage
	var encoded []byte
	var connBuffer [16]*transport.Conn
	conns := connBuffer[:0]
	for _, envelope := range envelopes {
		conn := p.getConnection(envelope.Member)
		if conn == nil {
			if isCatchUpRequest(envelope.Message) {
				p.holdRequest(envelope.Member, envelope.Message)
			}
			continue
		}
		if envelope.Message != previous {
			previous, encoded = envelope.Message, wire.Encode(envelope.Message)
		}
		var err error
		if node.IsBulkMessage(envelope.Message) {
			err = conn.SendBulk(encoded)
		} else {
			err = conn.Queue(transport.Encoded(encoded))
		}
		if err != nil {
			p.monitor.incrementCounter("peer.dropped_messages")
		}
		if !slices.Contains(conns, conn) {
			conns = append(conns, conn)
		}
	}
	for _, conn := range conns {
		conn.Flush()
	}
}
