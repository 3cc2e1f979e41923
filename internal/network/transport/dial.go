package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// nextAddressDelay is how long one address of a name is dialed alone (RFC 8305).
	nextAddressDelay = 250 * time.Millisecond
	// nextHandshakeDelay is how long a handshake runs alone. It is longer, because each one costs a server a signature.
	nextHandshakeDelay = time.Second
	// lookupInterval bounds the rate of one name's lookups, however often it is dialed.
	lookupInterval = time.Second
	// lookupTimeout outlasts the resolver's timeouts for several name servers.
	lookupTimeout = 30 * time.Second
	// A dial uses the previous addresses of a name once a lookup has taken maxRefreshDelay. TLS authenticates the server.
	maxRefreshDelay = 100 * time.Millisecond
)

// processNames holds only names from configuration files, member lists and identity providers, so it needs no eviction.
var processNames = &nameCache{lookUpHost: net.DefaultResolver.LookupHost, lookups: map[string]*nameLookup{}}

// DialTCP connects to any IP address of address. connectTimeout, unless it is zero, bounds the attempt at each of them.
// It does not bound the lookup of the name, which also continues after ctx has ended, and then serves the next dial.
// A caller that continues with a handshake uses DialProtocol instead.
func DialTCP(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: connectTimeout}
	connect := func(ctx context.Context, address string, _ func()) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	return dialName(ctx, address, connect, func(conn net.Conn) { _ = conn.Close() })
}

// HandshakeFunc completes a handshake on tcp, or closes tcp. It must return when ctx ends, and not retain ctx.
type HandshakeFunc[Connection any] func(ctx context.Context, tcp net.Conn, config *tls.Config) (Connection, error)

// DialProtocol returns the first connection to any IP address of address whose handshake succeeds, because a proxy
// without a backend accepts TCP connections too. Handshakes can overlap. Each gets a copy of config with the host
// as its server name, by which a proxy may route. connectTimeout is as in DialTCP.
func DialProtocol[Connection interface{ Close() }](
	ctx context.Context, address string, config *tls.Config, connectTimeout time.Duration,
	handshake HandshakeFunc[Connection],
) (Connection, error) {
	host, _, _ := net.SplitHostPort(address) // The dialer reports a malformed address.
	dial := func(ctx context.Context, address string, onConnected func()) (none Connection, _ error) {
		tcp, err := DialTCP(ctx, address, connectTimeout)
		if err != nil {
			return none, err
		}
		onConnected()
		named := config.Clone()
		named.ServerName, named.NextProtos = host, slices.Clone(config.NextProtos)
		return handshake(ctx, tcp, named)
	}
	return dialName(ctx, address, dial, func(conn Connection) { conn.Close() })
}

// attemptFunc dials one IP address. It calls onConnected at most once, if it continues with a handshake.
type attemptFunc[Connection any] func(ctx context.Context, address string, onConnected func()) (Connection, error)

// dialName resolves the host of address, and calls dialAnyAddress.
func dialName[Connection any](
	ctx context.Context, address string, dial attemptFunc[Connection], closeConnection func(Connection),
) (none Connection, _ error) {
	host, port, _ := net.SplitHostPort(address) // The dialer reports a malformed address.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dial(ctx, address, func() {})
	}
	ips, err := processNames.resolveName(ctx, host)
	if err != nil {
		return none, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	addresses := make([]string, len(ips))
	for index, ip := range ips {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	return dialAnyAddress(ctx, addresses, dial, closeConnection)
}

// dialAnyAddress starts the next attempt after each failure, after nextAddressDelay without a TCP connection, or after
// nextHandshakeDelay with one. Once all attempts have ended, it returns the first connection, or else the first error
// of a handshake, or else the first error.
func dialAnyAddress[Connection any](
	ctx context.Context, addresses []string, dial attemptFunc[Connection], closeConnection func(Connection),
) (none Connection, _ error) {
	type attempt struct {
		conn         Connection
		err          error
		hasConnected bool
	}
	ctx, cancel := context.WithCancel(ctx)
	attempts, nextStart := make(chan attempt, len(addresses)), time.NewTimer(0)
	startedCount, endedCount := 0, 0
	defer func() {
		for cancel(); endedCount < startedCount; endedCount++ {
			if late := <-attempts; late.err == nil {
				closeConnection(late.conn)
			}
		}
	}()
	runAttempt := func(address string) {
		var result attempt
		result.conn, result.err = dial(ctx, address, func() {
			result.hasConnected = true
			nextStart.Reset(nextHandshakeDelay)
		})
		attempts <- result
	}
	var firstErr, handshakeErr error
	for endedCount < len(addresses) {
		select {
		case <-nextStart.C:
		case ended := <-attempts:
			if endedCount++; ended.err == nil {
				return ended.conn, nil
			}
			if firstErr = cmp.Or(firstErr, ended.err); ended.hasConnected {
				handshakeErr = cmp.Or(handshakeErr, ended.err)
			}
		}
		if startedCount < len(addresses) {
			nextStart.Reset(nextAddressDelay)
			go runAttempt(addresses[startedCount])
			startedCount++
		}
	}
	return none, cmp.Or(handshakeErr, firstErr)
}

// GetPeerCertificates returns the chain that the server has presented.
func (c *Conn) GetPeerCertificates() []*x509.Certificate {
	return c.tls.ConnectionState().PeerCertificates
}

// nameCache holds the latest lookup of each name. It is safe for concurrent use.
type nameCache struct {
	lookUpHost func(ctx context.Context, name string) ([]string, error)

	mutex   sync.Mutex
	lookups map[string]*nameLookup
}

type nameLookup struct {
	startTime         time.Time
	previousAddresses []string
	isDone            chan struct{}

	// These are set, under the cache's mutex, before isDone is closed.
	endTime   time.Time
	addresses []string
	err       error
}

// resolveName returns at least one address, or an error.
func (c *nameCache) resolveName(ctx context.Context, name string) ([]string, error) {
	lookup := c.getLookup(name)
	var refreshTimeout <-chan time.Time
	if len(lookup.previousAddresses) > 0 {
		refreshTimeout = time.After(maxRefreshDelay - time.Since(lookup.startTime))
	}
	select {
	case <-lookup.isDone:
	case <-refreshTimeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: name, Err: ctx.Err().Error(), UnwrapErr: ctx.Err()}
	}
	select {
	case <-lookup.isDone:
		return lookup.addresses, lookup.err
	default:
		return lookup.previousAddresses, nil
	}
}

// getLookup starts a lookup unless one is in progress or has ended within lookupInterval.
func (c *nameCache) getLookup(name string) *nameLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.lookups[name]
	if last != nil && (last.endTime.IsZero() || time.Since(last.endTime) < lookupInterval) {
		return last
	}
	lookup := &nameLookup{startTime: time.Now(), isDone: make(chan struct{})}
	if last != nil {
		lookup.previousAddresses = last.addresses
	}
	c.lookups[name] = lookup
	go c.runLookup(name, lookup)
	return lookup
}

// runLookup keeps the previous addresses after any failure but the answer that name does not exist.
func (c *nameCache) runLookup(name string, lookup *nameLookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := c.lookUpHost(ctx, name)
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	if isDNSError && !failure.IsNotFound && len(lookup.previousAddresses) > 0 {
		addresses, err = lookup.previousAddresses, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lookup.endTime, lookup.addresses, lookup.err = time.Now(), addresses, err
	close(lookup.isDone)
}
