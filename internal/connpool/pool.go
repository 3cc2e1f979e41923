// Package connpool runs the rules of package quorum over one host's connections to the replicas.
// It handles verified reads and saved writes of encoded operations, and knows nothing of encryption.
//
// An idle Pool without watches has one goroutine per connection and no timer. A request runs on its caller's
// goroutine, which sends directly and normally wakes once, when q replies have arrived.
package connpool

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// signatureCacheCapacity covers the blocks for which one host has concurrent writes.
const signatureCacheCapacity = 64

// Errors of reads and writes.
var (
	ErrNoQuorum       = errors.New("no quorum of replicas answered")
	ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")
	// ErrNotAdmitted reports that q replicas refused the session's certificate.
	ErrNotAdmitted = errors.New("the certificate is expired, revoked or untrusted")
	// ErrOverloaded reports a request that was not sent, because the host starts such requests faster than they complete.
	ErrOverloaded = errors.New("the cluster or this host is overloaded")
	ErrClosed     = errors.New("the client or session is closed")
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
	// HasDirectReads sends each read to q replicas instead of through one of them (R8).
	HasDirectReads bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Statistics converts to client.Statistics, which documents the fields.
type Statistics struct {
	HandshakeCount                                                                               uint64
	ReadCount                                                                                    uint64
	WidenedReadCount                                                                             uint64
	SecondRoundCount                                                                             uint64
	WriteCount                                                                                   uint64
	ResendCount                                                                                  uint64
	MalformedReplyCount, WrongEpochReplyCount, InactiveKeyReplyCount, InvalidSignatureReplyCount uint64
	OutvotedReadReplyCount, OutvotedWriteReplyCount                                              uint64
	UnconfirmedReadCount                                                                         uint64
	UntrustedServerCount, InvalidBindingCount                                                    uint64
	ForgedRelayedAnswerCount                                                                     uint64
}

type counters struct {
	handshakes, reads, widenedReads, secondRounds, writes, resends atomic.Uint64
	rejectionCounters
}

// Pool is one host's connections, one per member. It is safe for concurrent use.
type Pool struct {
	config   Config
	links    []*link // For every possible member index.
	members  memberFollower
	verifier *signature.Verifier
	hostKey  *transport.HostKey
	counters counters
	watches  watchSet

	lifetime   context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	connected         atomic.Uint64           // A quorum.MemberSet.
	routes            atomic.Pointer[[]route] // By member.
	lastTicketNumber  atomic.Uint64
	lastSessionNumber atomic.Uint32
	lastEpoch         atomic.Pointer[membership.Epoch] // Lets all connections share one decoded record.

	selectorMutex sync.Mutex
	selector      *quorum.Selector

	readLimit, writeLimit concurrencyLimit
}

// NewPool returns a Pool that connects at its first use.
func NewPool(config Config) *Pool {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	pool := &Pool{
		config:   config,
		hostKey:  transport.NewHostKey(config.ClusterID),
		verifier: signature.NewVerifier(signatureCacheCapacity),
		selector: quorum.NewSelector(config.Members, rand.IntN(config.Members.GetMemberCount())),
	}
	pool.watches.initialize(pool)
	pool.lifetime, pool.cancel = context.WithCancel(context.Background())
	pool.routes.Store(new([]route))
	pool.members.current.Store(config.Members)
	for index := range wire.MaxMemberCount {
		pool.links = append(pool.links, &link{pool: pool, member: index, pending: map[uint64]pendingRequest{}})
	}
	return pool
}

// Close ends all connections. Requests in progress fail with ErrClosed.
func (p *Pool) Close() {
	p.cancel()
	p.CloseConnections()
	p.watches.endWatches(p.watches.getWatches(), ErrClosed)
	p.goroutines.Wait()
}

// CloseConnections ends the current connections. Requests and watches continue on new ones.
func (p *Pool) CloseConnections() {
	for _, link := range p.links {
		link.close()
	}
}

// GetStatistics returns the pool's counters.
func (p *Pool) GetStatistics() Statistics {
	return Statistics{
		HandshakeCount:   p.counters.handshakes.Load(),
		ReadCount:        p.counters.reads.Load(),
		WidenedReadCount: p.counters.widenedReads.Load(),
		SecondRoundCount: p.counters.secondRounds.Load(),
		WriteCount:       p.counters.writes.Load(),
		ResendCount:      p.counters.resends.Load(),

		MalformedReplyCount:        p.counters.malformed.Load(),
		WrongEpochReplyCount:       p.counters.wrongEpoch.Load(),
		InactiveKeyReplyCount:      p.counters.inactiveKey.Load(),
		InvalidSignatureReplyCount: p.counters.invalidSignature.Load(),
		OutvotedReadReplyCount:     p.counters.outvotedReads.Load(),
		ForgedRelayedAnswerCount:   p.counters.forgedRelayedAnswers.Load(),
		OutvotedWriteReplyCount:    p.counters.outvotedWrites.Load(),
		UnconfirmedReadCount:       p.counters.unconfirmedReads.Load(),
		UntrustedServerCount:       p.counters.untrustedServers.Load(),
		InvalidBindingCount:        p.counters.invalidBindings.Load(),
	}
}

// selectMembers also redials the members that are disconnected, which no read would otherwise ask.
// A session that a quorum does not know yet reads directly, which opens it.
func (p *Pool) selectMembers(session *Session, now time.Time, canRelay bool, buffer []int) quorum.Selection {
	connected, members := quorum.MemberSet(p.connected.Load()), p.GetMembers()
	for _, member := range members.GetVoters() {
		if !connected.Has(member) {
			p.links[member].reconnect(session, now)
		}
	}
	relays := connected & session.getOpenMembers()
	canRelay = canRelay && !p.config.HasDirectReads && relays.GetCount() >= members.GetQuorumSize()
	p.selectorMutex.Lock()
	defer p.selectorMutex.Unlock()
	selection := p.selector.SelectMembers(now, connected, buffer)
	if canRelay {
		p.selector.ChooseRelay(now, relays, &selection)
	}
	return selection
}

func (p *Pool) recordOutcome(now time.Time, duration time.Duration, required, matching quorum.MemberSet) {
	p.selectorMutex.Lock()
	p.selector.RecordOutcome(now, required, matching)
	roundTrip := p.selector.GetMinRoundTrip()
	p.selectorMutex.Unlock()
	p.readLimit.recordRead(now, duration, roundTrip)
}

func (p *Pool) recordConnection(member int, roundTrip time.Duration) {
	p.selectorMutex.Lock()
	defer p.selectorMutex.Unlock()
	p.selector.RecordConnection(member, roundTrip)
}

func (p *Pool) takeHedge() bool {
	p.selectorMutex.Lock()
	defer p.selectorMutex.Unlock()
	return p.selector.TakeHedge()
}

func (p *Pool) recordRelayRound(now time.Time, relay int, duration time.Duration, hasFailed bool) {
	p.selectorMutex.Lock()
	defer p.selectorMutex.Unlock()
	p.selector.RecordRelayRound(now, relay, duration, hasFailed)
}

func (p *Pool) recordRoundTrip(member int, sample time.Duration) {
	p.selectorMutex.Lock()
	defer p.selectorMutex.Unlock()
	p.selector.RecordRoundTrip(member, sample)
}

// DecodeEpoch decodes an epoch record of this cluster and member list.
func (p *Pool) DecodeEpoch(encoded []byte) (*membership.Epoch, error) {
	members := p.GetMembers()
	if last := p.lastEpoch.Load(); last != nil && last.MemberList == members && string(last.Encoded) == string(encoded) {
		return last, nil
	}
	epoch, err := membership.DecodeEpoch(encoded, p.config.ClusterID, members)
	if err == nil {
		p.lastEpoch.Store(epoch)
	}
	return epoch, err
}
