package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxNoticeDelay is how long an item that is not urgent waits for its host's next packet.
	maxNoticeDelay = 100 * time.Millisecond
	// maxWaitingBytes is the size at which such items are sent anyway.
	maxWaitingBytes = 4 << 10
)

// Host is one host's connection.
type Host struct {
	gateway *Gateway
	// route names the connection on the links. It is zero once the connection has ended.
	route  uint32
	outbox exchange.Outbox
	// account is zero until f+1 members have reported it.
	account exchange.Account
	// share is nil once the connection has ended.
	share                                 *share
	openRequestCount, waitingRequestCount int
	// queuedCounts has, for each queue, the open requests that wait for room.
	queuedCounts [queueCount]uint8
	// checkedCost is that of the key checks that no write has followed yet. The last was admitted at keyCheckTime.
	checkedCost  int
	keyCheckTime instant
	// reportedLinks is the last wire.Reachability that the host was sent.
	reportedLinks quorum.MemberSet
	isDue         bool
	// flushDeadline is never unless items wait with a deadline.
	flushDeadline instant

	handshakeAllowance tokenbucket.Bucket
	// members is by member index, and grows as needed.
	members []hostMember
	// flushedHintSequence is the last block that f+1 members' hints have named.
	flushedHintSequence uint64
}

// hostMember is what a gateway knows about the notices of one member to one host.
type hostMember struct {
	noticeAllowance tokenbucket.Bucket
	// largeNoticeCount is how many notices need no allowance.
	largeNoticeCount int
	hintSequence     uint64
}

type waitingHost struct {
	host     *Host
	deadline instant
}

// AddHost takes a new connection, and tells it which members the gateway reaches.
func (g *Gateway) AddHost(now time.Time, sink exchange.Sink) *Host {
	g.setTime(now)
	for g.lastRoute++; g.lastRoute == 0 || g.hosts[g.lastRoute] != nil; {
		g.lastRoute++
	}
	h := &Host{gateway: g, route: g.lastRoute, outbox: exchange.Outbox{Sink: sink}, flushDeadline: never}
	g.hosts[h.route] = h
	h.setAccount(0)
	h.reportLinks()
	return h
}

// Close takes the end of the connection. Its requests end when their members have answered.
func (h *Host) Close() {
	delete(h.gateway.hosts, h.route)
	h.route = 0
	h.leaveShare()
	h.outbox.Discard()
}

func (h *Host) isClosed() bool { return h.route == 0 }

// GetAccount returns the identity of the host's first session once f+1 members have reported it, and zero before.
func (h *Host) GetAccount() exchange.Account { return h.account }

// HandleMessage does not retain message, and ignores it after Close. After an error, the driver closes the connection.
func (h *Host) HandleMessage(now time.Time, message []byte) error {
	if h.isClosed() {
		return nil
	}
	h.gateway.setTime(now)
	return forEachItem(message, func(kind exchange.Kind, payload []byte) error {
		switch kind {
		case exchange.KindRequest:
			return h.handleRequest(payload)
		case exchange.KindHandshake:
			return h.forwardHandshake(payload)
		case exchange.KindReachability:
			h.reportLinks()
		default:
		}
		return nil
	})
}

func (h *Host) reportLinks() {
	h.reportedLinks = h.gateway.statistics.LinkedMembers
	h.outbox.Add(exchange.KindReachability, &wire.Reachability{LinkedMembers: uint64(h.reportedLinks)})
	h.flushAtEndOfTurn()
}

// addItem queues an item for the host's next packet, without causing one.
func (h *Host) addItem(kind exchange.Kind, payload wire.Encodable) {
	if h.isClosed() {
		return
	}
	if h.reportedLinks != h.gateway.statistics.LinkedMembers {
		h.reportLinks()
	}
	if h.outbox.Add(kind, payload); h.outbox.GetByteCount() > maxWaitingBytes {
		h.flushAtEndOfTurn()
	}
}

// addEpoch queues a record as a small item whatever its size, because the decisions that follow must not overtake it.
func (h *Host) addEpoch(epoch *epochRecord) {
	if !h.isClosed() {
		h.outbox.AddInOrder(exchange.KindEpoch, epoch.encoded)
	}
}

func (h *Host) flushAtEndOfTurn() {
	if !h.isDue {
		h.isDue, h.gateway.dueHosts = true, append(h.gateway.dueHosts, h)
	}
}

// flushEventually sends the queued items within maxNoticeDelay.
func (h *Host) flushEventually() {
	if g := h.gateway; !h.isDue && h.flushDeadline == never {
		h.flushDeadline = g.now + maxNoticeDelay
		g.waitingHosts = append(g.waitingHosts, waitingHost{host: h, deadline: h.flushDeadline})
	}
}

// flushHosts returns the next deadline of a host's items.
func (g *Gateway) flushHosts() instant {
	for ; len(g.waitingHosts) > 0; g.waitingHosts = g.waitingHosts[1:] {
		waiting := &g.waitingHosts[0]
		if isCurrent := waiting.host.flushDeadline == waiting.deadline; isCurrent && waiting.deadline > g.now {
			break
		} else if isCurrent {
			waiting.host.flushAtEndOfTurn()
		}
		waiting.host = nil
	}
	for _, h := range g.dueHosts {
		if h.isDue, h.flushDeadline = false, never; h.outbox.GetByteCount() > 0 {
			g.statistics.ReplyCount++
			h.outbox.Flush()
		}
	}
	clear(g.dueHosts)
	if g.dueHosts = g.dueHosts[:0]; len(g.waitingHosts) == 0 {
		return never
	}
	return g.waitingHosts[0].deadline
}

func (h *Host) getMember(member int) *hostMember {
	if missingCount := member + 1 - len(h.members); missingCount > 0 {
		h.members = append(h.members, make([]hostMember, missingCount)...)
	}
	return &h.members[member]
}

// sendEnd tells the host that a request gets no further decision. A refusal causes no packet of its own, because
// those would cost an overloaded gateway as much as replies.
func (h *Host) sendEnd(number uint64, reason wire.EndReason) {
	g := h.gateway
	g.scratch.end = wire.RequestEnd{Number: number, Reason: reason}
	h.addItem(exchange.KindRequestEnd, &g.scratch.end)
	if reason == wire.EndReason_END_REASON_OVERLOADED {
		g.statistics.RefusedCount++
		h.flushEventually()
	} else {
		g.statistics.FailedCount++
		h.flushAtEndOfTurn()
	}
}
