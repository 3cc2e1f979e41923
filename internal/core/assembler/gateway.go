// Package assembler is a gateway: it sends each request of many hosts to the members, on one link per member, and
// assembles their statements into one reply (Q2). It holds no key, so it can only delay (G2), and no safety rule
// depends on it.
//
// It has no I/O, clock or goroutine. One goroutine passes in the messages of a turn, and then calls FinishTurn.
package assembler

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// instant is the time since a Gateway was created.
type instant = time.Duration

const never instant = math.MaxInt64

// Members is the part of *membership.MemberList that a Gateway uses.
type Members interface {
	GetFaultCount() int
	GetQuorumSize() int
}

// Config describes a Gateway. No function may block, or call the Gateway.
type Config struct {
	// Company is the member index of the gateway's company, whose hosts get the largest share in an overload.
	Company    int
	GetMembers func() Members
	// HandleMemberListStep takes an encoded wire.MemberListStep from a link, and must not retain it. An error ends the
	// link.
	HandleMemberListStep func(member int, step []byte) error
	// ObserveQuorumWait, if not nil, takes the time from a request's first answer to its last decision.
	ObserveQuorumWait func(wait time.Duration)
}

// Statistics describes a Gateway. The counts start at its creation.
type Statistics struct {
	HostCount, OpenRequestCount int
	LinkedMembers               quorum.MemberSet
	// RequestCount counts all requests, RefusedCount those that an overload has kept from the members, and
	// FailedCount those that have ended without a quorum for another reason.
	RequestCount, RefusedCount, FailedCount uint64
	// RowCount counts the rows that were sent, and LaterRoundCount those among them that ask a member again.
	RowCount, LaterRoundCount uint64
	// WidenedCount counts the requests that have needed a member that they had omitted (Q5).
	WidenedCount uint64
	// ReplyCount counts the turns in which a host was sent anything, per host.
	ReplyCount uint64
	// DroppedNoticeCount counts the notices beyond a member's allowance.
	DroppedNoticeCount uint64
	// These count the members whose statements on a request have all differed from a decision. A correct member's do if
	// it is behind. No host sees such a statement, or a result that does not fit its statement.
	OutvotedReadCount, OutvotedWriteCount, FalseResultCount uint64
	// FailedSourceCount counts the requests whose first source has supplied no result in time.
	FailedSourceCount uint64
	// ResultBytes counts the results that members have sent, and SharedResultCount those that a request has taken from
	// the cache or from another's fetch (Q4).
	ResultBytes, SharedResultCount uint64
	// Queues has the indexes of QueueNames.
	Queues [queueCount]QueueStatistics
}

// Gateway is the state of one loop of a gateway.
type Gateway struct {
	config     Config
	origin     time.Time
	now        instant
	statistics Statistics

	links [wire.MaxMemberCount]*link
	// ranking is refreshed from the links' measurements.
	ranking ranking
	// sourceTurn is the rank of the last source that was not the own member.
	sourceTurn int
	// omissionTurn counts the requests that could omit members.
	omissionTurn int
	hosts        map[uint32]*Host
	lastRoute    uint32
	requests     requestTable
	admission    admission
	results      resultCache
	// fetches has the latest fetch of each query, by its digest.
	fetches map[wire.Digest]fetch

	// changedRequests have had an event in this turn, and dueHosts get their items at its end.
	changedRequests []*request
	dueHosts        []*Host
	// waitingHosts have items that can wait, in the order of their deadlines.
	waitingHosts []waitingHost

	scratch scratch
}

// scratch holds the messages and buffers that one call fills and uses at once.
type scratch struct {
	request   wire.HostRequest
	content   wire.RequestContent
	row       wire.RequestRow
	answer    wire.AnswerRow
	notice    wire.Notice
	decision  wire.Decision
	end       wire.RequestEnd
	handshake wire.HandshakePart

	tags, signatures, selection []byte
}

// New returns a Gateway without links or hosts.
func New(config Config, now time.Time) *Gateway {
	g := &Gateway{config: config, origin: now, hosts: map[uint32]*Host{}, fetches: map[wire.Digest]fetch{}}
	g.requests.nextWakeTime = never
	g.admission.flows, g.admission.spare.rate = map[flowKey]*flow{}, maxSpareRate
	g.admission.firstReadSpare.rate, g.admission.shares = minFirstReadRate, map[exchange.Account]*share{}
	return g
}

// setTime ignores a clock that steps back.
func (g *Gateway) setTime(now time.Time) { g.now = max(g.now, now.Sub(g.origin)) }

// GetStatistics returns the current figures.
func (g *Gateway) GetStatistics() Statistics {
	statistics := g.statistics
	statistics.HostCount, statistics.OpenRequestCount = len(g.hosts), g.requests.countUsedSlots()
	return statistics
}

// GetLatency returns the recent time in which a member has answered small reads, or zero without a link.
func (g *Gateway) GetLatency(member int) time.Duration {
	if l := g.links[member]; l != nil {
		return l.health.latency
	}
	return 0
}

// FinishTurn acts on the messages since its last call, and sends at most one small message per host and link, unless
// that would be very long. It returns when to call it next, or zero if only a message can change anything.
func (g *Gateway) FinishTurn(now time.Time) (deadline time.Time) {
	g.setTime(now)
	g.requests.visitDue(g.now, (*request).markChanged)
	for index := 0; index < len(g.changedRequests); index++ { // A request that ends adds its waiters.
		r := g.changedRequests[index]
		r.isChanged = false
		r.advance()
	}
	g.changedRequests = g.changedRequests[:0]
	admissionTime := g.admitQueuedRequests()
	for member := range g.statistics.LinkedMembers.All() {
		g.links[member].outbox.Flush()
	}
	if wakeTime := min(g.flushHosts(), g.requests.getScanTime(), admissionTime); wakeTime != never {
		return now.Add(max(0, wakeTime-g.now))
	}
	return time.Time{}
}

// forEachItem stops at the first error.
func forEachItem(message []byte, handleItem func(kind exchange.Kind, payload []byte) error) error {
	for len(message) > 0 {
		kind, payload, rest, err := exchange.CutItem(message)
		if err == nil {
			err = handleItem(kind, payload)
		}
		if err != nil {
			return err
		}
		message = rest
	}
	return nil
}
