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

// exchangeDriver is the driver on package host, whose requests are independent.
type exchangeDriver struct {
	hostLock
	core *host.Host
	// dueSinks have messages to write, or are to be closed.
	dueSinks []*gatewaySink
}

func newExchangeDriver(pool *Pool) *exchangeDriver {
	d := &exchangeDriver{}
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
func (d *exchangeDriver) applyEffects(now time.Time) {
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
func (d *exchangeDriver) changeCore(change func(now time.Time)) {
	now := d.lockHost()
	defer d.unlockHost(now)
	change(now)
}

// queryCore runs query, which has no effects, under the mutex.
func queryCore[Result any](d *exchangeDriver, query func() Result) Result {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return query()
}

func (d *exchangeDriver) close() {
	d.changeCore(func(now time.Time) {
		d.core.Close(now)
		for _, sink := range d.dueSinks { // The end of the lifetime would discard the last request.
			sink.flush()
		}
		d.cancel()
	})
}

func (d *exchangeDriver) closeConnections() { d.changeCore(d.core.CloseConnections) }

func (d *exchangeDriver) getStatistics() hostapi.Statistics {
	return queryCore(d, d.core.GetStatistics)
}

func (d *exchangeDriver) getMemberCounters() []hostapi.MemberCounters {
	return queryCore(d, d.core.GetMemberCounters)
}

func (d *exchangeDriver) describeMembers() string { return queryCore(d, d.core.DescribeMembers) }

func (d *exchangeDriver) decodeEpoch(encoded []byte) (*membership.Epoch, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.core.DecodeEpoch(encoded)
}

func (d *exchangeDriver) hasReadInTransit(waitStartTime time.Time) bool {
	return queryCore(d, func() bool { return d.core.HasTransfer(time.Now(), waitStartTime) })
}

func (d *exchangeDriver) hasQueuedFirstReads(maxAge time.Duration) bool {
	return queryCore(d, func() bool { return d.core.HasQueuedFirstReads(time.Now(), maxAge) })
}

func (d *exchangeDriver) isTransferring(int) bool { return d.hasReadInTransit(time.Now()) }

// getHostSession returns nil for a nil session.
func getHostSession(session *Session) *host.Session {
	if session == nil {
		return nil
	}
	return session.core.(*host.Session)
}

func (d *exchangeDriver) openSession(credential membership.Credential) any {
	return queryCore(d, func() *host.Session { return d.core.NewSession(credential) })
}

func (d *exchangeDriver) setCredential(session *Session, credential membership.Credential) {
	d.changeCore(func(now time.Time) { d.core.SetCredential(now, getHostSession(session), credential) })
}

func (d *exchangeDriver) closeSession(session *Session) {
	d.changeCore(func(now time.Time) { d.core.CloseSession(now, getHostSession(session)) })
}

func (d *exchangeDriver) subscribe(subscriptions []subscription) {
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

func (d *exchangeDriver) unsubscribe(subscriptions []subscription) {
	d.changeCore(func(time.Time) {
		for _, ended := range subscriptions {
			d.core.Unsubscribe(ended.id)
		}
	})
}
