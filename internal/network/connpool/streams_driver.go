//go:build streams

package connpool

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// streamDriver is the driver on clientcore and router, which have a reliable stream to each member.
type streamDriver struct {
	hostLock
	host   *clientcore.Host
	router *router.Router
}

func newStreamDriver(pool *Pool) *streamDriver {
	hostConfig := clientcore.Config{
		ClusterID: pool.config.ClusterID, Members: pool.config.Members,
		HostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
	}
	rand.Read(hostConfig.Seed[:])
	d := &streamDriver{host: clientcore.NewHost(hostConfig)}
	d.router = router.New(router.Config{
		Host: d.host, Driver: routerDriver{d}, GatewayCount: len(pool.config.GatewayAddresses), Seed: mathrand.Uint64(),
	})
	d.initialize(pool, d.applyEffects, d.host.HasCompletions)
	return d
}

var effectsPool = sync.Pool{New: func() any { return &router.Effects{} }}

// applyEffects is unlockHost. It carries out the effects of the calls since lockHost, the slow ones without the mutex.
func (d *streamDriver) applyEffects(now time.Time) {
	effects := effectsPool.Get().(*router.Effects)
	defer effectsPool.Put(effects)
	d.hasDeferredStarts.Store(false)
	d.router.TakeEffects(now, effects)
	effects.Completed = countCompletions(&d.hostLock, effects.Completed)
	d.setDeadline(now, effects.Deadline)
	if effects.AdoptedMembers != nil {
		d.members.Store(effects.AdoptedMembers)
	}
	d.mutex.Unlock()

	for _, sink := range effects.UnflushedGateways {
		sink.Flush()
	}
	for member := range effects.Disconnected.All() {
		d.watches.forgetMember(member)
	}
	clear(effects.UnflushedGateways)
	effects.UnflushedGateways, effects.Disconnected = effects.UnflushedGateways[:0], 0
	for _, hint := range effects.DataKeyHints {
		if d.config.OnDataKeyHint != nil {
			d.config.OnDataKeyHint(hint.Member, hint.DataKeyHint)
		}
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

func (d *streamDriver) close() {
	now := d.lockHost()
	defer d.unlockHost(now)
	d.host.Close(now)
	d.router.CloseGateways(now, hostapi.ErrClosed)
	d.cancel()
}

func (d *streamDriver) closeConnections() {
	now := d.lockHost()
	defer d.unlockHost(now)
	d.host.CloseConnections(now, errReconnect)
	d.router.CloseGateways(now, errReconnect)
}

func (d *streamDriver) getStatistics() hostapi.Statistics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	statistics := d.host.GetStatistics()
	statistics.ForgedRecordCount = d.router.GetStatistics().ForgedRecordCount
	return statistics
}

func (d *streamDriver) getMemberCounters() []hostapi.MemberCounters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.host.GetMemberCounters()
}

func (d *streamDriver) describeMembers() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.host.DescribeMembers()
}

func (d *streamDriver) decodeEpoch(encoded []byte) (*membership.Epoch, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.host.DecodeEpoch(encoded)
}

func (*streamDriver) hasQueuedFirstReads(time.Duration) bool { return false }

func (d *streamDriver) hasReadInTransit(waitStartTime time.Time) bool {
	now := d.lockHost()
	defer d.mutex.Unlock()
	return d.host.HasReadInTransit(now, waitStartTime)
}

func (d *streamDriver) isTransferring(member int) bool {
	now := d.lockHost()
	defer d.mutex.Unlock()
	return d.host.IsTransferring(now, member)
}

// getStreamSession returns nil for a nil session.
func getStreamSession(session *Session) *clientcore.Session {
	if session == nil {
		return nil
	}
	return session.core.(*clientcore.Session)
}

func (d *streamDriver) openSession(credential membership.Credential) any {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.host.NewSession(credential)
}

func (d *streamDriver) setCredential(session *Session, credential membership.Credential) {
	now := d.lockHost()
	defer d.unlockHost(now)
	d.host.SetCredential(now, getStreamSession(session), credential)
}

func (d *streamDriver) closeSession(session *Session) {
	now := d.lockHost()
	defer d.unlockHost(now)
	d.host.CloseSession(now, getStreamSession(session))
}

func (d *streamDriver) subscribe(subscriptions []subscription) {
	now := d.lockHost()
	defer d.unlockHost(now)
	d.startSubscriptions(now, subscriptions)
}

func (d *streamDriver) startSubscriptions(now time.Time, subscriptions []subscription) {
	for _, added := range subscriptions {
		d.host.Subscribe(now, getStreamSession(added.session), added.id, added.keyOrPrefix, added.fromSequence)
	}
}

func (d *streamDriver) unsubscribe(subscriptions []subscription) {
	now := d.lockHost()
	defer d.unlockHost(now)
	for _, ended := range subscriptions {
		d.host.Unsubscribe(getStreamSession(ended.session), ended.id)
	}
}
