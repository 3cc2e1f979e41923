package clientcore

import (
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// A connection that has been silent for pingDelay since a request gets a ping, and is closed if
	// it stays silent for pingTimeout plus the duration of its handshake. A part of a message ends the silence.
	pingDelay   = 500 * time.Millisecond
	pingTimeout = 3 * time.Second
	// cachedChainCount covers a member's channel key and signing key, before and after a rotation.
	cachedChainCount = 4
	// All of a host's requests wait while it verifies a binding. A correct member sends a few per change of its keys.
	bindingsPerSecond = 32
	bindingBurstCount = 64
)

// The low bits of a request ID tell what a reply is for, even if its request is forgotten. The lowest is channel.QuorumRequestFlag.
const (
	// openSessionFlag leaves the session number in the other bits.
	openSessionFlag = 1 << 3
	// readFlag marks a frame of reads, and bulkFlag one of the bulk lane.
	readFlag = 1 << 1
	bulkFlag = 1 << 2
	// pingRequestID tells the reply to a ping from the pong that a replica sends by itself.
	pingRequestID = bulkFlag
)

var (
	errUnresponsive   = errors.New("the replica does not answer pings")
	errMembersChanged = errors.New("the member list has changed")
)

// Sender is the sending half of a channel. Neither method blocks, and Queue fails if too much waits.
type Sender interface {
	Queue(messages ...wire.Encodable) error
	Close()
}

// Connection is the result of a Dial.
type Connection struct {
	Sender   Sender
	Exporter channel.Exporter
	// Members is that of the Dial.
	Members *membership.MemberList
	// RoundTrip is that of the first flight of the handshake.
	RoundTrip, HandshakeDuration time.Duration
	// Flow may be nil.
	Flow Flow
}

// Flow reports messages that have not reached the replica yet.
type Flow interface {
	// HasUnsentBytes reports messages that wait in the host.
	HasUnsentBytes() bool
	// IsEchoLate reports a sent record whose arrival the replica has not confirmed in time.
	IsEchoLate(now time.Time) bool
}

// replyHandler waits for the reply to one request. It gets either a message or an error.
type replyHandler interface {
	handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error)
}

// connection holds what is valid only on one connection.
type connection struct {
	Connection
	hostProof   *wire.HostProof
	connectTime time.Time
	// pending holds the requests that await a reply, and sessions those that were proved.
	pending  map[uint64]replyHandler
	sessions map[uint32]*Session

	binding   *membership.Binding // The latest.
	boundKeys boundKeys
	// epochs holds the last records received, newest first. A record for another member list is nil.
	epochs [wire.RetainedEpochCount]*membership.Epoch
	// statement is the latest member list to which the replica has sent the steps (R7).
	statement             quorum.MemberListStatement
	silenceTime, pingTime time.Time // Zero after any message.
	isPingSent            bool      // Since pingTime.
	// progressTime is when a part of a long message last arrived at either end.
	progressTime time.Time
}

// link is the connection to one member, over all its reconnects.
type link struct {
	member         int
	chains         *membership.ChainCache
	conn           *connection // Nil unless connected.
	bindingLimiter *rate.Limiter
	// isActive lasts from a Dial to HandleDisconnected.
	isActive    bool
	redialDelay time.Duration
	redialTime  time.Time
	// dialedMembers is that of the dial in progress, or nil.
	dialedMembers *membership.MemberList
	// calls wait for a connection.
	calls []*Call
	// roundTrip is the shortest of the latest connection.
	roundTrip time.Duration
	// lastErr is the member's last failure, for error messages.
	lastErr  error
	counters hostapi.MemberCounters
}

func (h *Host) startDial(l *link) {
	if !l.isActive {
		l.isActive, l.dialedMembers = true, h.members
		h.effects.Dials = append(h.effects.Dials, Dial{Member: l.member, Members: h.members, Chains: l.chains})
	}
}

// maintainLinks runs only while something waits, so an idle host has no timer.
func (h *Host) maintainLinks() {
	for _, member := range h.members.GetVoters() {
		switch l := h.links[member]; {
		case !l.isActive && h.isDue(l.redialTime):
			h.startDial(l)
		case l.conn == nil || l.conn.silenceTime.IsZero():
		default:
			h.checkSilentLink(l)
		}
	}
}

// checkSilentLink starts the ping timeout at once, but sends the ping only when it would not wait behind a backlog.
func (h *Host) checkSilentLink(l *link) {
	conn := l.conn
	if conn.pingTime.IsZero() {
		if !h.isDue(conn.silenceTime.Add(pingDelay)) {
			return
		}
		conn.pingTime, conn.isPingSent = h.now, false
	}
	if !conn.isPingSent && h.findBackloggedMembers(1<<l.member) == 0 {
		conn.pingTime, conn.isPingSent = h.now, true
		h.sendMessage(l, &wire.ClientMessage{RequestId: pingRequestID, Body: &wire.ClientMessage_Ping{Ping: true}})
	}
	if h.isDue(conn.pingTime.Add(pingTimeout + conn.HandshakeDuration)) {
		h.closeLink(l, errUnresponsive)
		h.scheduleDeadline(h.now) // Its frames have changed.
	}
}

// sendMessage requires a connection. A replica that does not read loses it, which fails its requests.
func (h *Host) sendMessage(l *link, message *wire.ClientMessage) {
	if l.conn.Sender.Queue(message) != nil {
		l.conn.Sender.Close()
	}
}

// newRequestID returns an ID for one request to each of recipientCount members.
func (h *Host) newRequestID(flags uint64, recipientCount int) uint64 {
	if h.lastRequestID++; recipientCount >= h.members.GetQuorumSize() && recipientCount+h.members.GetFaultCount() >= h.getUsableMembers().GetCount() {
		flags |= channel.QuorumRequestFlag
	}
	return h.lastRequestID<<channel.RequestFlagBitCount | flags
}

// sendRequest returns the request. handler gets at most one call, and none after forgetRequests.
func (h *Host) sendRequest(l *link, message *wire.ClientMessage, id uint64, handler replyHandler) sentRequest {
	message.RequestId = id
	l.conn.pending[message.RequestId] = handler
	if l.conn.silenceTime.IsZero() {
		l.conn.silenceTime = h.now
	}
	if id&readFlag != 0 {
		h.selectors[id/bulkFlag%2].RecordRequest(h.now, l.member)
	}
	h.sendMessage(l, message)
	return sentRequest{member: l.member, id: id}
}

// sentRequest identifies a request. Its ID is unique among all of a host's connections to the member.
type sentRequest struct {
	member int
	id     uint64
}

func (h *Host) forgetRequests(requests []sentRequest) {
	for _, request := range requests {
		if conn := h.links[request.member].conn; conn != nil {
			delete(conn.pending, request.id)
		}
	}
}

// HandleConnected returns an error if the driver must close the connection.
func (h *Host) HandleConnected(now time.Time, member int, established Connection) error {
	h.now = now
	h.statistics.HandshakeCount++
	if established.Members != h.members {
		return errMembersChanged
	}
	l := h.links[member]
	l.lastErr, l.dialedMembers, l.conn = nil, nil, &connection{
		Connection: established, connectTime: now, pending: map[uint64]replyHandler{}, sessions: map[uint32]*Session{},
		hostProof: established.Exporter.SignConnection(h.config.ClusterID, h.config.HostKey),
	}
	h.connected.Add(member)
	h.reads.smallFrameCount = 0
	l.roundTrip = 0 // The route may have changed.
	h.recordRoundTrip(l, established.RoundTrip)
	for kind := range h.selectors {
		h.selectors[kind].RecordLatency(now, member, l.roundTrip)
	}
	if h.lastSession != nil {
		h.openSession(l, h.lastSession)
	}
	for _, number := range slices.Sorted(maps.Keys(h.subscribers)) {
		if session := h.subscribers[number]; !h.isLikelyRefused(session) { // Its next read proves it.
			h.openSession(l, session)
		}
	}
	for _, call := range l.calls {
		h.sendCall(l, call)
	}
	l.calls = nil
	if h.members.IsVoter(member) {
		h.extendReadFrames(l)
		h.extendWriteFrames(l)
	}
	return nil
}

// HandleDisconnected reports that a dial has failed or its connection has ended.
func (h *Host) HandleDisconnected(now time.Time, member int, cause error) {
	h.now = now
	l := h.links[member]
	if errors.Is(cause, membership.ErrInvalidBinding) {
		h.statistics.InvalidBindingCount++
	}
	if l.conn != nil && now.Sub(l.conn.connectTime) > maxRedialDelay || errors.Is(cause, errMembersChanged) {
		l.redialDelay = 0
	}
	l.redialDelay = min(maxRedialDelay, max(minRedialDelay, 2*l.redialDelay))
	l.isActive, l.redialTime = false, now.Add(l.redialDelay/2+time.Duration(h.random.Int64N(int64(l.redialDelay/2))))
	h.closeLink(l, cause)
	// The end of an earlier connection, or of a dial under an earlier list, says nothing about the next dial.
	if len(l.calls) > 0 && l.dialedMembers != h.members {
		h.startDial(l)
	} else {
		h.failWaitingCalls(l, cause)
	}
}

func (h *Host) failWaitingCalls(l *link, cause error) {
	for _, call := range l.calls {
		h.completeOperation(&call.Operation, cause)
	}
	l.calls = nil
}

// RecordUntrustedServer counts a dial whose server did not prove to be the member.
func (h *Host) RecordUntrustedServer() { h.statistics.UntrustedServerCount++ }

// closeLink fails the requests of the link's connection. What the driver still delivers from it is ignored.
func (h *Host) closeLink(l *link, cause error) {
	conn := l.conn
	if l.lastErr = cause; conn == nil {
		return
	}
	conn.Sender.Close()
	l.conn = nil
	h.connected.Remove(l.member)
	h.authenticated.Remove(l.member)
	for kind := range h.selectors {
		h.selectors[kind].RecordDisconnection(l.member)
	}
	for _, session := range conn.sessions {
		session.forgetConnection(l.member)
	}
	for _, id := range slices.Sorted(maps.Keys(conn.pending)) {
		conn.pending[id].handleReply(h, l, nil, cause)
	}
}

// CloseConnections ends the current connections. Requests continue on new ones.
func (h *Host) CloseConnections(now time.Time, cause error) {
	h.now = now
	for _, l := range h.links {
		if l.conn != nil {
			h.closeLink(l, cause)
			l.redialDelay = 0
		}
	}
}
