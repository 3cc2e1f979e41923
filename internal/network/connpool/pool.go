// Package connpool gives a clientcore.Host its sockets, timer and goroutines. It handles verified reads and
// saved writes of encoded operations, and knows nothing of encryption.
//
// An idle Pool without watches has one goroutine per connection and no timer. Whichever goroutine causes an
// event carries out its effects, so a lone request is sent by its caller, which wakes once.
package connpool

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of reads and writes, besides those of package clientcore.
var (
	ErrNoQuorum       = errors.New("no quorum of replicas answered")
	ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")

	errReconnect = errors.New("the client has closed its connections")
)

// Config describes a cluster.
type Config struct {
	ClusterID wire.Digest
	// Members is the list to start from.
	Members *membership.MemberList
	// OnMembersChange, if set, stores each later member list that the pool adopts (R7).
	OnMembersChange func(*membership.MemberList) error
	// OnDataKeyHint, if set, takes a member's unverified hint (S5). It must not block.
	OnDataKeyHint func(member int, hint *wire.DataKeyHint)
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
	members atomic.Pointer[membership.MemberList]
	watches watchSet
	rewind  rewindTracker
	// dialTCP is transport.DialTCP, except in tests.
	dialTCP func(ctx context.Context, address string, timeout time.Duration) (net.Conn, error)

	lifetime   context.Context // Ends at Close, under mutex.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// saveMutex orders the calls of OnMembersChange.
	saveMutex sync.Mutex

	mutex  sync.Mutex
	host   *clientcore.Host
	router *router.Router
	timer  *time.Timer
	// timerDeadline is zero unless the timer runs.
	timerDeadline time.Time
	// wokenCount callers have a completion and have not run since. hasDeferredStarts is set and cleared under mutex.
	wokenCount        atomic.Int64
	hasDeferredStarts atomic.Bool
}

// NewPool returns a Pool that connects at its first use.
func NewPool(config Config) *Pool {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	hostConfig := clientcore.Config{
		ClusterID: config.ClusterID, Members: config.Members, HostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
	}
	rand.Read(hostConfig.Seed[:])
	pool := &Pool{config: config, host: clientcore.NewHost(hostConfig), dialTCP: transport.DialTCP}
	pool.router = router.New(router.Config{Host: pool.host, Driver: routerDriver{pool}, GatewayCount: len(config.GatewayAddresses), Seed: mathrand.Uint64()})
	pool.watches.initialize(pool)
	pool.lifetime, pool.cancel = context.WithCancel(context.Background())
	pool.members.Store(config.Members)
	pool.timer = time.AfterFunc(time.Hour, func() {
		now := pool.lockHost()
		pool.timerDeadline = time.Time{}
		pool.unlockHost(now)
	})
	pool.timer.Stop()
	return pool
}

// lockHost returns the time for the calls that follow.
func (p *Pool) lockHost() time.Time {
	p.mutex.Lock()
	return time.Now()
}

var effectsPool = sync.Pool{New: func() any { return &router.Effects{} }}

// unlockHost carries out the effects of the calls since lockHost, the slow ones without the mutex.
func (p *Pool) unlockHost(now time.Time) {
	effects := effectsPool.Get().(*router.Effects)
	defer effectsPool.Put(effects)
	p.hasDeferredStarts.Store(false)
	p.router.TakeEffects(now, effects)
	effects.Completed = p.countCompletions(effects.Completed)
	// A timer that is too early costs one call, and moving it after every event would cost more.
	if deadline := effects.Deadline; deadline.IsZero() && !p.timerDeadline.IsZero() {
		p.timerDeadline = time.Time{}
		p.timer.Stop()
	} else if !deadline.IsZero() && (p.timerDeadline.IsZero() || deadline.Before(p.timerDeadline)) {
		p.timerDeadline = deadline
		p.timer.Reset(deadline.Sub(now))
	}
	if effects.AdoptedMembers != nil {
		p.members.Store(effects.AdoptedMembers)
	}
	p.mutex.Unlock()

	for _, sink := range effects.UnflushedGateways {
		sink.Flush()
	}
	for member := range effects.Disconnected.All() {
		p.watches.forgetHints(func(hints *quorum.HintTally) { hints.ForgetMember(member) })
	}
	clear(effects.UnflushedGateways)
	effects.UnflushedGateways, effects.Disconnected = effects.UnflushedGateways[:0], 0
	for _, hint := range effects.DataKeyHints {
		if p.config.OnDataKeyHint != nil {
			p.config.OnDataKeyHint(hint.Member, hint.DataKeyHint)
		}
	}
	for _, completed := range effects.Completed {
		completed.Owner.(*waiter).completion <- struct{}{}
	}
	for _, hints := range effects.Hints {
		p.watches.handleHints(hints.Member, hints.Hints)
	}
	if effects.AdoptedMembers != nil {
		p.saveMembers()
	}
}

// startGoroutine requires the mutex, and does nothing after Close.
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

// Close ends all connections. Requests in progress fail with clientcore.ErrClosed.
func (p *Pool) Close() {
	now := p.lockHost()
	p.host.Close(now)
	p.router.CloseGateways(now, clientcore.ErrClosed)
	p.cancel()
	p.unlockHost(now)
	p.watches.endWatches(p.watches.getWatches(), clientcore.ErrClosed)
	p.goroutines.Wait()
}

// CloseConnections ends the current connections. Requests and watches continue on new ones.
func (p *Pool) CloseConnections() {
	now := p.lockHost()
	p.host.CloseConnections(now, errReconnect)
	p.router.CloseGateways(now, errReconnect)
	p.unlockHost(now)
}

// GetMembers returns the latest member list that the pool has adopted.
func (p *Pool) GetMembers() *membership.MemberList { return p.members.Load() }

// GetStatistics returns the pool's counters.
func (p *Pool) GetStatistics() clientcore.Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := p.host.GetStatistics()
	statistics.ForgedRecordCount = p.router.GetStatistics().ForgedRecordCount
	return statistics
}

// GetMemberCounters returns one entry per member.
func (p *Pool) GetMemberCounters() []clientcore.MemberCounters {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.host.GetMemberCounters()
}

// DecodeEpoch decodes an epoch record of this cluster and member list.
func (p *Pool) DecodeEpoch(encoded []byte) (*membership.Epoch, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.host.DecodeEpoch(encoded)
}
