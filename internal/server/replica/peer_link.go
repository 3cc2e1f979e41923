package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/stripe"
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
	conn        atomic.Pointer[stripe.Link] // Nil while disconnected.
	mutex       sync.Mutex                  // Orders the bindings of one connection.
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
	backoff := retry.Backoff{MinDelay: minRedialDelay, MaxDelay: maxRedialDelay}
	for {
		start := time.Now()
		conn, err := p.dialMember(ctx, link.member, p.buildOptions())
		if err == nil {
			err = p.serveLink(ctx, link, conn)
			if time.Since(start) > maxRedialDelay {
				backoff.Reset()
				downTime = time.Now()
				if ctx.Err() == nil {
					p.monitor.logWarning("lost the connection to "+name, "error", err)
				}
			}
		}
		// A removed member is dialed only after it has connected, to finish its last epoch (M9).
		redial := time.After(backoff.AdvanceBound())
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

func (p *peerLinks) buildOptions() transport.Options {
	return transport.Options{
		MaxFrameBytes:     0, // The receiver sends no message.
		MaxQueuedBytes:    maxPeerQueuedBytes,
		MaxBulkBytes:      maxPeerBulkBytes,
		IdleTimeout:       peerIdleTimeout,
		KeepaliveInterval: peerKeepaliveInterval,
	}
}

// dialMember opens a link's base connection, or one of its stripes.
func (p *peerLinks) dialMember(ctx context.Context, member int, options transport.Options) (*transport.Conn, error) {
	members := p.members.Load()
	entry := members.Members[member]
	handshake := func(ctx context.Context, tcp net.Conn, config *tls.Config) (*transport.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, peerHandshakeTimeout)
		defer cancel()
		return transport.Connect(ctx, tcp, config, options)
	}
	conn, err := transport.DialProtocol(ctx, cmp.Or(p.dialAddresses[entry.Name], entry.PeerAddress),
		transport.NewClientConfig(transport.PeerProtocol, members, member), peerDialTimeout, handshake)
	if err == nil {
		p.monitor.handshakeCount.Add(1)
	}
	return conn, err
}

// serveLink returns why the link ended.
func (p *peerLinks) serveLink(ctx context.Context, link *peerLink, base *transport.Conn) error {
	defer link.conn.Store(nil)
	conn := stripe.UpgradeDialed(base, func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		return p.dialMember(ctx, link.member, options)
	})
	defer context.AfterFunc(ctx, conn.Close)()
	p.publishConnection(link, conn)
	_, err := conn.ReadFrame()
	return err
}

// publishConnection makes the binding the first message of conn.
func (p *peerLinks) publishConnection(link *peerLink, conn *stripe.Link) {
	link.mutex.Lock()
	p.sendBinding(conn)
	link.conn.Store(conn)
	link.mutex.Unlock()
	link.sendHeldRequests()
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

func (p *peerLinks) sendBinding(conn *stripe.Link) {
	credentials := p.credentials.Load()
	binding := membership.SignBinding(p.genesis.ClusterID, conn.GetExporterValue(), credentials.Channel, credentials.PeerSigning)
	message := &wire.PeerMessage{Body: &wire.PeerMessage_Binding{Binding: binding}}
	if conn.Send(message) != nil {
		conn.Close() // Nothing resends a binding.
	}
}

// getConnection returns nil for a member that is not connected, or an index that names no peer.
func (p *peerLinks) getConnection(member int) *stripe.Link {
	if member >= len(p.links) || p.links[member] == nil {
		return nil
	}
	return p.links[member].conn.Load()
}

// getStatistics returns the totals of the current link to member, or zero if there is none.
func (p *peerLinks) getStatistics(member int) stripe.Statistics {
	if conn := p.getConnection(member); conn != nil {
		return conn.GetStatistics()
	}
	return stripe.Statistics{}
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
	var connBuffer [16]*stripe.Link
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
