// Package connpool gives a host's core its sockets, timer and goroutines. It handles verified reads and
// saved writes of encoded operations, and knows nothing of encryption.
//
// An idle Pool without watches has one goroutine per connection and no timer. Whichever goroutine causes an
// event carries out its effects, so a lone request is sent by its caller, which wakes once.
package connpool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of reads and writes, besides those of package hostapi.
var (
	ErrNoQuorum       = hostapi.ErrNoQuorum
	ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")
)

// Config describes a cluster.
type Config struct {
	ClusterID wire.Digest
	// Members is the list to start from.
	Members *membership.MemberList
	// OnMembersChange, if set, stores each later member list that the pool adopts (R7).
	OnMembersChange func(*membership.MemberList) error
	// Addresses overrides the member list's client addresses, by company name.
	Addresses map[string]string
	// GatewayAddresses lists the gateways of the host's company, the preferred one first.
	GatewayAddresses []string
	// Logger may be nil.
	Logger *slog.Logger
}

// Pool is one host's channels, one per member, and its connections to gateways. It is safe for concurrent use.
type Pool struct {
	config  Config
	driver  *driver
	members atomic.Pointer[membership.MemberList]
	watches watchSet
	rewind  rewindTracker
	// dialProtocol is transport.DialProtocol, except in tests.
	dialProtocol func(
		context.Context, string, *tls.Config, time.Duration, transport.HandshakeFunc[*transport.Conn],
	) (*transport.Conn, error)

	lifetime   context.Context // Ends in driver.close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// saveMutex orders the calls of OnMembersChange.
	saveMutex sync.Mutex
}

// NewPool returns a Pool that connects at its first use.
func NewPool(config Config) *Pool {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	pool := &Pool{config: config, dialProtocol: transport.DialProtocol[*transport.Conn]}
	pool.watches.initialize(pool)
	pool.lifetime, pool.cancel = context.WithCancel(context.Background())
	pool.members.Store(config.Members)
	pool.driver = newDriver(pool)
	return pool
}

func (p *Pool) getAddress(members *membership.MemberList, member int) string {
	entry := members.Members[member]
	return cmp.Or(p.config.Addresses[entry.Name], entry.ClientAddress)
}

// startGoroutine requires the driver's mutex, and does nothing after Close.
func (p *Pool) startGoroutine(run func()) {
	if p.lifetime.Err() == nil {
		p.goroutines.Go(run)
	}
}

func (p *Pool) saveMembers() {
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	members := p.GetMembers()
	p.config.Logger.Info("member list changed", "version", members.Version, "voter_count", members.GetVoterCount())
	if save := p.config.OnMembersChange; save != nil {
		if err := save(members); err != nil {
			p.config.Logger.Warn("cannot save the member list", "version", members.Version, "error", err)
		}
	}
}

// Close ends all connections. Requests in progress fail with hostapi.ErrClosed.
func (p *Pool) Close() {
	p.driver.close()
	p.watches.close()
	p.goroutines.Wait()
}

// CloseConnections ends the current connections. Requests and watches continue on new ones.
func (p *Pool) CloseConnections() { p.driver.closeConnections() }

// GetMembers returns the latest member list that the pool has adopted.
func (p *Pool) GetMembers() *membership.MemberList { return p.members.Load() }

// GetStatistics returns the pool's counters.
func (p *Pool) GetStatistics() hostapi.Statistics { return p.driver.getStatistics() }

// GetMemberCounters returns one entry per member.
func (p *Pool) GetMemberCounters() []hostapi.MemberCounters { return p.driver.getMemberCounters() }

// DecodeEpoch decodes an epoch record of this cluster and member list.
func (p *Pool) DecodeEpoch(encoded []byte) (*membership.Epoch, error) {
	return p.driver.decodeEpoch(encoded)
}
