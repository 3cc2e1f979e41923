package connpool

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// connectTimeout is short so that a healed network is noticed before TCP's own backoff ends.
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	minRedialDelay   = 10 * time.Millisecond
	maxRedialDelay   = time.Second
	// A connection that has been silent for pingDelay since a request gets a ping, and is closed if
	// it stays silent for pingTimeout. Both are checked when sending, which needs no timer.
	pingDelay   = 500 * time.Millisecond
	pingTimeout = 3 * time.Second
	// openSessionFlag marks the request ID of an OpenSession, whose low bits are the session number.
	openSessionFlag = 1 << 63
	// cachedChainCount covers a member's channel key and signing key, before and after a rotation.
	cachedChainCount = 4
)

var errUnresponsive = errors.New("the replica does not answer pings")

type pendingRequest struct {
	call    *call
	index   int // In call.requests.
	message *wire.ClientMessage
}

// openedSession is a session as one connection knows it.
type openedSession struct {
	session    *Session
	credential *credentialState
	refusal    *wire.Refusal // The replica's answer to OpenSession, if any.
}

// link is the connection to one member, over all its reconnects. Its mutex precedes a call's.
type link struct {
	pool   *Pool
	member int

	mutex         sync.Mutex
	conn          *transport.Conn        // Nil unless connected.
	members       *membership.MemberList // The list under which conn was dialed.
	chains        *membership.ChainCache // For members. It outlives conn.
	isRunning     bool                   // A goroutine is dialing or reading.
	hostProof     *wire.HostProof        // For conn.
	redialDelay   time.Duration
	redialTime    time.Time
	lastErr       error
	lastRequestID uint64
	// pending holds the requests that were sent on conn, or that wait for the dial in progress.
	pending  map[uint64]pendingRequest
	sessions map[uint32]openedSession
	// resumptionTokens outlive conn. They are indexed by session number.
	resumptionTokens map[uint32][]byte

	silentSince, pingTime time.Time // Zero after any frame.
	// One read at a time is timed, even if its call has ended before the reply.
	sampleID   uint64
	sampleTime time.Time
}

// send sends message or holds it for the dial in progress, and never blocks. Unless it returns an
// error, the call gets at most one reply, until it cancels the request ID.
func (l *link) send(request pendingRequest, now time.Time) (requestID uint64, err error) {
	l.mutex.Lock()
	l.startDial(request.call.session, now)
	if !l.isRunning {
		defer l.mutex.Unlock()
		return 0, l.lastErr
	}
	l.lastRequestID++
	requestID = l.lastRequestID
	request.message.RequestId = requestID
	if l.conn != nil {
		err = l.queueRequest(request, now)
	}
	if err == nil {
		l.pending[requestID] = request
	}
	l.unlockAndFlush()
	return requestID, err
}

// unlockAndFlush releases l.mutex and sends what is queued, in batches while the link is busy.
func (l *link) unlockAndFlush() {
	conn, pendingCount := l.conn, len(l.pending)
	l.mutex.Unlock()
	if conn != nil {
		conn.FlushBatched(pendingCount)
	}
}

// queueRequest requires l.mutex and a connection.
func (l *link) queueRequest(request pendingRequest, now time.Time) error {
	if err := l.checkLiveness(now); err != nil {
		return err
	}
	if err := l.openSession(request.call.session); err != nil {
		return err
	}
	if batch := request.call.watchBatch; batch != nil {
		l.openSessions(batch.sessions)
	}
	read := request.message.GetRead()
	isTimed := read != nil && read.AsOfSequence == nil && len(read.Tickets) == 0 || request.message.GetPing()
	if isTimed && (l.sampleID == 0 || now.Sub(l.sampleTime) > pingTimeout) {
		l.sampleID, l.sampleTime = request.message.RequestId, now
	}
	return l.conn.Queue(request.message)
}

// buildPing returns a ping with the next request ID. It requires l.mutex.
func (l *link) buildPing() *wire.ClientMessage {
	l.lastRequestID++
	return &wire.ClientMessage{RequestId: l.lastRequestID, Body: &wire.ClientMessage_Ping{Ping: true}}
}

// checkLiveness requires l.mutex and a connection.
func (l *link) checkLiveness(now time.Time) error {
	switch {
	case l.silentSince.IsZero():
		l.silentSince = now
	case l.pingTime.IsZero() && now.Sub(l.silentSince) > pingDelay:
		l.pingTime = now
		return l.conn.Queue(l.buildPing())
	case !l.pingTime.IsZero() && now.Sub(l.pingTime) > pingTimeout:
		l.conn.Close()
		return errUnresponsive
	}
	return nil
}

// openSession proves the session's current certificate unless this connection has it (R1). It
// requires l.mutex and a connection.
func (l *link) openSession(session *Session) error {
	if !session.getOpenMembers().Has(l.member) {
		session.openMembers.Or(1 << l.member)
	}
	credential := session.credential.Load()
	if l.sessions[session.number].credential == credential {
		return nil
	}
	if session.isClosed.Load() {
		return ErrClosed
	}
	proof := &wire.OpenSession{
		Session: session.number, Chain: credential.Chain, Signature: credential.endorseHostKey(), Host: l.hostProof, MemberListVersion: l.members.Version,
		ResumptionToken: l.resumptionTokens[session.number], RequestsResumptionToken: true,
	}
	err := l.conn.Queue(&wire.ClientMessage{
		RequestId: openSessionFlag | uint64(session.number),
		Body:      &wire.ClientMessage_OpenSession{OpenSession: proof},
	})
	if err != nil {
		return err
	}
	l.sessions[session.number] = openedSession{session: session, credential: credential}
	for _, watch := range l.pool.watches.getSessionWatches(session) { // The replica has dropped them.
		if err := l.queueSubscription(watch); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) storeResumptionToken(number uint32, token []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.sessions[number]; isOpen && len(token) <= wire.MaxResumptionTokenBytes {
		if l.resumptionTokens == nil {
			l.resumptionTokens = map[uint32][]byte{}
		}
		l.resumptionTokens[number] = bytes.Clone(token) // It must not retain a longer frame.
	}
}

func (l *link) closeSession(number uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.resumptionTokens, number)
	if _, isOpen := l.sessions[number]; isOpen {
		delete(l.sessions, number)
		// If this fails, the session lapses with its certificate or the connection.
		_ = l.conn.Send(&wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: number}})
	}
}

// cancel ensures that no reply to requestID is delivered after it returns.
func (l *link) cancel(requestID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.pending, requestID)
}

func (l *link) reconnect(session *Session, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startDial(session, now)
}

func (l *link) skipRedialDelay() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.redialTime = time.Time{}
}

// startDial requires l.mutex. It leaves l.lastErr set if no goroutine runs.
func (l *link) startDial(session *Session, now time.Time) {
	switch {
	case l.isRunning || now.Before(l.redialTime):
	case l.pool.lifetime.Err() != nil:
		l.lastErr = ErrClosed
	default:
		if members := l.pool.GetMembers(); members != l.members {
			l.members, l.chains = members, members.NewChainCache(cachedChainCount)
		}
		l.isRunning = true
		l.pool.goroutines.Go(func() { l.runConnection(session) })
	}
}

func (l *link) runConnection(session *Session) {
	conn, err := l.dial()
	connectTime := time.Now()
	if err == nil {
		l.pool.counters.handshakes.Add(1)
		reader := &receiver{link: l, conn: conn}
		if err = l.attachConnection(reader, session); err == nil {
			err = reader.receiveFrames()
		}
		conn.Close()
	}
	l.pool.counters.countDisconnection(err)
	l.pool.config.Logger.Debug("replica is disconnected", "address", l.pool.getAddress(l.members, l.member), "error", err)
	l.pool.members.forgetStatement(l.member)
	l.detachConnection(err, time.Since(connectTime) > maxRedialDelay || l.members != l.pool.GetMembers())
}

func (l *link) dial() (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(l.pool.lifetime, handshakeTimeout)
	defer cancel()
	startTime := time.Now()
	tcp, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", l.pool.getAddress(l.members, l.member))
	if err != nil {
		return nil, err
	}
	l.pool.recordConnection(l.member, time.Since(startTime))
	config := transport.NewClientConfig(transport.ClientProtocol, l.chains, l.member)
	return transport.Connect(ctx, tcp, config, transport.Options{MaxFrameBytes: wire.MaxReplicaMessageBytes})
}

func (l *link) attachConnection(reader *receiver, session *Session) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pool.lifetime.Err() != nil {
		return ErrClosed
	}
	if l.members != l.pool.GetMembers() {
		return errMembersChanged
	}
	l.conn, l.sessions = reader.conn, map[uint32]openedSession{}
	l.hostProof = l.pool.hostKey.SignConnection(l.conn)
	l.publishRoute(boundKeys{})
	l.silentSince, l.pingTime, l.sampleID = time.Time{}, time.Time{}, 0
	l.pool.connected.Or(1 << l.member)
	// A replica closes a connection without a session. If this one has ended, a request opens another.
	_ = l.openSession(session)
	l.openSessions(l.pool.watches.getSessions())
	now := time.Now()
	for requestID, request := range l.pending {
		if err := l.queueRequest(request, now); err != nil {
			delete(l.pending, requestID)
			request.call.deliver(reply{index: request.index, err: err})
		}
	}
	return nil // The first ReadFrame flushes.
}

func (l *link) detachConnection(cause error, wasStable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.connected.And(^(uint64(1) << l.member))
	if wasStable {
		l.redialDelay = 0
	}
	l.redialDelay = min(maxRedialDelay, max(minRedialDelay, 2*l.redialDelay))
	l.redialTime = time.Now().Add(l.redialDelay/2 + rand.N(l.redialDelay/2))
	for _, opened := range l.sessions {
		opened.session.openMembers.And(^(uint64(1) << l.member))
	}
	l.conn, l.sessions, l.isRunning, l.lastErr = nil, nil, false, cause
	l.publishRoute(boundKeys{})
	for _, request := range l.pending {
		request.call.deliver(reply{index: request.index, err: cause})
	}
	clear(l.pending)
	signalWakeup(l.pool.watches.wakeup) // Watches redial without a request.
}

func (l *link) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil {
		l.conn.Close()
	}
}
