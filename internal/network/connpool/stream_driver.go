package connpool

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// streamDriver is the driver on clientcore and router, which have a reliable stream to each member.
type streamDriver struct {
	*Pool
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

func newStreamDriver(pool *Pool) *streamDriver {
	hostConfig := clientcore.Config{
		ClusterID: pool.config.ClusterID, Members: pool.config.Members,
		HostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
	}
	rand.Read(hostConfig.Seed[:])
	d := &streamDriver{Pool: pool, host: clientcore.NewHost(hostConfig)}
	d.router = router.New(router.Config{
		Host: d.host, Driver: routerDriver{d}, GatewayCount: len(pool.config.GatewayAddresses), Seed: mathrand.Uint64(),
	})
	d.timer = time.AfterFunc(time.Hour, func() {
		now := d.lockHost()
		d.timerDeadline = time.Time{}
		d.unlockHost(now)
	})
	d.timer.Stop()
	return d
}

// lockHost returns the time for the calls that follow.
func (d *streamDriver) lockHost() time.Time {
	d.mutex.Lock()
	return time.Now()
}

var effectsPool = sync.Pool{New: func() any { return &router.Effects{} }}

// unlockHost carries out the effects of the calls since lockHost, the slow ones without the mutex.
func (d *streamDriver) unlockHost(now time.Time) {
	effects := effectsPool.Get().(*router.Effects)
	defer effectsPool.Put(effects)
	d.hasDeferredStarts.Store(false)
	d.router.TakeEffects(now, effects)
	effects.Completed = d.countCompletions(effects.Completed)
	// A timer that is too early costs one call, and moving it after every event would cost more.
	if deadline := effects.Deadline; deadline.IsZero() && !d.timerDeadline.IsZero() {
		d.timerDeadline = time.Time{}
		d.timer.Stop()
	} else if !deadline.IsZero() && (d.timerDeadline.IsZero() || deadline.Before(d.timerDeadline)) {
		d.timerDeadline = deadline
		d.timer.Reset(deadline.Sub(now))
	}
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

// lockSession is lockHost, unless it returns an error. session may be nil.
func (d *streamDriver) lockSession(session *Session) (time.Time, error) {
	now := d.lockHost()
	if d.lifetime.Err() != nil || (session != nil && session.isClosed.Load()) {
		d.mutex.Unlock()
		return now, hostapi.ErrClosed
	}
	return now, nil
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
