package connpool

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// driver runs a host.Host on real connections. Its methods are safe for concurrent use.
//
// An operation blocks until it completes or its context ends. It returns hostapi.ErrClosed if its session or the pool
// is closed, which the driver checks under its mutex with Session.CheckOpen.
//
// It reports a later member list with Pool.members.Store under its mutex. Without the mutex, it calls
// Pool.saveMembers after that, watchSet.handleHints for bound hints, and watchSet.forgetMember when a channel ends.
type driver struct {
	hostLock
	core *host.Host
	// dueSinks have messages to write, or are to be closed.
	dueSinks []*gatewaySink
}

func newDriver(pool *Pool) *driver {
	d := &driver{}
	config := host.Config{
		ClusterID: pool.config.ClusterID, Members: pool.config.Members, Driver: d,
		HostKey:      signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
		GatewayCount: len(pool.config.GatewayAddresses),
	}
	rand.Read(config.Seed[:])
	d.core = host.New(config)
	d.initialize(pool, d.applyEffects, d.core.HasCompletions)
	return d
}

var hostEffects = sync.Pool{New: func() any { return &host.Effects{} }}

// applyEffects is unlockHost. It carries out the slow effects without the mutex.
func (d *driver) applyEffects(now time.Time) {
	effects := hostEffects.Get().(*host.Effects)
	defer hostEffects.Put(effects)
	d.hasDeferredStarts.Store(false)
	d.core.TakeEffects(now, effects)
	effects.Completed = countCompletions(&d.hostLock, effects.Completed)
	d.setDeadline(now, effects.Deadline)
	if effects.AdoptedMembers != nil {
		d.members.Store(effects.AdoptedMembers)
	}
	var buffer [2]*gatewaySink
	sinks := append(buffer[:0], d.dueSinks...)
	clear(d.dueSinks)
	d.dueSinks = d.dueSinks[:0]
	d.mutex.Unlock()

	for _, sink := range sinks {
		sink.flush()
	}
	for member := range effects.EndedChannels.All() {
		d.watches.forgetMember(member)
	}
	for _, missing := range effects.MissingKeys {
		missing.Fetcher.StartFetch(missing.Key, missing.ScopeLength, missing.Version)
	}
	for _, completed := range effects.Completed {
		completed.Owner.(*waiter).completion <- struct{}{}
	}
	for _, hints := range effects.Hints {
		d.watches.handleHints(hints.Member, hints.Hints)
	}
	if effects.AdoptedMembers != nil {
		d.saveMembers()
	}
}

// changeCore runs change under the mutex, and carries out its effects.
func (d *driver) changeCore(change func(now time.Time)) {
	now := d.lockHost()
	defer d.unlockHost(now)
	change(now)
}

// queryCore runs query, which has no effects, under the mutex.
func queryCore[Result any](d *driver, query func() Result) Result {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return query()
}

// close fails all operations, and calls Pool.cancel under the driver's mutex.
func (d *driver) close() {
	d.changeCore(func(now time.Time) {
		d.core.Close(now)
		for _, sink := range d.dueSinks { // The end of the lifetime would discard the last request.
			sink.flush()
		}
		d.cancel()
	})
}

func (d *driver) closeConnections() { d.changeCore(d.core.CloseConnections) }

func (d *driver) getStatistics() hostapi.Statistics {
	return queryCore(d, d.core.GetStatistics)
}

func (d *driver) getMemberCounters() []hostapi.MemberCounters {
	return queryCore(d, d.core.GetMemberCounters)
}

// describeMembers explains a lack of answers, for an error message.
func (d *driver) describeMembers() string { return queryCore(d, d.core.DescribeMembers) }

func (d *driver) decodeEpoch(encoded []byte) (*membership.Epoch, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.core.DecodeEpoch(encoded)
}

// hasReadInTransit is Pool.HasReadInTransit.
func (d *driver) hasReadInTransit(waitStartTime time.Time) bool {
	return queryCore(d, func() bool { return d.core.HasTransfer(time.Now(), waitStartTime) })
}

// hasQueuedFirstReads is host.Host.HasQueuedFirstReads.
func (d *driver) hasQueuedFirstReads(maxAge time.Duration) bool {
	return queryCore(d, func() bool { return d.core.HasQueuedFirstReads(time.Now(), maxAge) })
}

// isTransferring reports that parts of a long result are in transit.
func (d *driver) isTransferring() bool { return d.hasReadInTransit(time.Now()) }

// getHostSession returns nil for a nil session.
func getHostSession(session *Session) *host.Session {
	if session == nil {
		return nil
	}
	return session.core
}

// openSession returns the value for Session.core.
func (d *driver) openSession(credential membership.Credential) *host.Session {
	return queryCore(d, func() *host.Session { return d.core.NewSession(credential) })
}

func (d *driver) setCredential(session *Session, credential membership.Credential) {
	d.changeCore(func(now time.Time) { d.core.SetCredential(now, getHostSession(session), credential) })
}

func (d *driver) closeSession(session *Session) {
	d.changeCore(func(now time.Time) { d.core.CloseSession(now, getHostSession(session)) })
}

// subscribe asks every member for hints, also after a reconnect or a renewal, until unsubscribe or closeSession.
func (d *driver) subscribe(subscriptions []subscription) {
	d.changeCore(func(now time.Time) {
		for index := 0; index < len(subscriptions) && d.lifetime.Err() == nil; index++ {
			d.core.Subscribe(now, convertHostSubscription(subscriptions[index]))
		}
	})
}

func convertHostSubscription(added subscription) host.Subscription {
	return host.Subscription{
		Session: getHostSession(added.session), ID: added.id, KeyOrPrefix: added.keyOrPrefix,
		FromSequence: added.fromSequence,
	}
}

func (d *driver) unsubscribe(subscriptions []subscription) {
	d.changeCore(func(time.Time) {
		for _, ended := range subscriptions {
			d.core.Unsubscribe(ended.id)
		}
	})
}
