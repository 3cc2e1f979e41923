package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// nextAddressDelay is how long one address of a name is dialed alone (RFC 8305).
	nextAddressDelay = 250 * time.Millisecond
	// lookupInterval bounds the rate of one name's lookups, however often it is dialed.
	lookupInterval = time.Second
	// lookupTimeout outlasts the resolver's timeouts for several name servers.
	lookupTimeout = 30 * time.Second
	// A dial uses the previous addresses of a name once a lookup has taken maxRefreshDelay. TLS authenticates the server.
	maxRefreshDelay = 100 * time.Millisecond
)

// processNames holds only names from configuration files and member lists, so it needs no eviction.
var processNames = &nameCache{lookUpHost: net.DefaultResolver.LookupHost, lookups: map[string]*nameLookup{}}

// DialTCP connects to any IP address of address. connectTimeout, unless it is zero, bounds the attempt at each of them.
// It does not bound the lookup of the name, which also continues after ctx has ended, and then serves the next dial.
func DialTCP(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: connectTimeout}
	host, port, _ := net.SplitHostPort(address) // The dialer reports a malformed address.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := processNames.resolveName(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return dialAnyAddress(ctx, addresses, func(ctx context.Context, ip string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	})
}

// dialAnyAddress starts the next attempt after each failure or nextAddressDelay. It returns the first connection, or the first error.
func dialAnyAddress(
	ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error),
) (conn net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts, isDecided := make(chan attempt), make(chan struct{})
	defer close(isDecided)
	runAttempt := func(address string) {
		conn, err := dial(ctx, address)
		select {
		case attempts <- attempt{conn, err}:
		case <-isDecided:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var nextStart <-chan time.Time
		if startedCount < len(addresses) {
			go runAttempt(addresses[startedCount])
			startedCount, nextStart = startedCount+1, time.After(nextAddressDelay)
		}
		select {
		case <-nextStart:
		case ended := <-attempts:
			if ended.err == nil {
				return ended.conn, nil
			}
			failedCount, err = failedCount+1, cmp.Or(err, ended.err)
		}
	}
	return nil, err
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
