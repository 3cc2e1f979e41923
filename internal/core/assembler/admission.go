package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A request waits for room for up to maxBurstWait, which covers a burst or a member's pause. Once its class's queue
	// has not been empty for that long, a longer wait would make every request late, so it waits for overloadWaitFactor
	// times the class's target delay.
	maxBurstWait       = 250 * time.Millisecond
	overloadWaitFactor = 3
	// keyCheckLifetime is how long a key check lets a write of its host skip the queue.
	keyCheckLifetime = time.Second
	// maxLinkBacklogBytes is the unsent data at which a link takes no further request. Bulk ones stop at half of it.
	maxLinkBacklogBytes = 8 << 20
	// A link always takes a write behind minWriteBacklogBytes. No event says that it has sent them, so it is polled.
	minWriteBacklogBytes = 32 << 10
	backlogPollInterval  = time.Millisecond
	// maxHostBacklogBytes is the unsent data at which a host's requests are refused.
	maxHostBacklogBytes = 8 << 20
	// maxRetainedBytes bounds the contents and results of all open requests, but for those that arrive for the admitted
	// ones. One share gets a quarter of it. Requests of up to smallContentBytes are
	// exempt.
	maxRetainedBytes  = 256 << 20
	smallContentBytes = 4 << 10

	turnCost = 16
	// ownCompanyWeight is the share of the gateway's own hosts beside those of each other company.
	ownCompanyWeight = 8
	maxDebtCost      = 4 << 10
)

// admission sheds load once, before the fan-out, so that no member works on a request that another has dropped (F3).
// Each class has its own windows and queue.
type admission struct {
	queues [queueCount]classQueue
	// firstReadSpare limits classFirstReads, and spare the other bulk requests and the repeated reads.
	spare, firstReadSpare spareCapacity
	waiting               waitingTotals
	// keyCheckCredit is what the admitted small reads leave for key checks, times readsPerKeyCheck.
	keyCheckCredit int
	// flows holds those below the classes that are not empty.
	flows map[flowKey]*flow
	// shares holds those with a host or a slot. heavyCosts is, by class, the open cost of those that are not light.
	shares        map[exchange.Account]*share
	heavyCosts    [classCount]int
	retainedBytes int
}

// queueIndex is a class, or the repeated reads of one.
type queueIndex int

const (
	repeatedReads     = queueIndex(classCount)
	repeatedKeyChecks = repeatedReads + 1
	queueCount        = classCount + 2
)

type classQueue struct {
	root         fairqueue.Flow[*request]
	requestCount int
	// busyTime is when the queue stopped being empty. Until calmTime, which follows a refusal, it does not count as empty,
	// because throttled hosts exceed the capacity by so little that it often is.
	busyTime, calmTime instant
}

// flowKey names a company's flow, with an account that account's, and with a route also that host's.
type flowKey struct {
	queue   queueIndex
	company int
	// isOwnIssuer gives the company's issuers a flow beside that of its hosts, whose fetches and logins wait for them.
	isOwnIssuer bool
	hasAccount  bool
	account     exchange.Account
	route       uint32
}

// flow is a node of the tree in which companies, their accounts and their hosts take turns.
type flow struct {
	fairqueue.Flow[*request]
	key    flowKey
	parent *flow
}

// canRetain reports whether the gateway has a slot and the memory for another request of the host.
func (h *Host) canRetain(contentBytes int) bool {
	g := h.gateway
	switch {
	case h.openRequestCount >= exchange.MaxOpenRequestCount, h.outbox.Sink.GetQueuedBytes() > maxHostBacklogBytes:
		return false
	case h.share.slotCount >= exchange.SlotCount-g.requests.countUsedSlots(): // A share leaves as many as it takes.
		return false
	case contentBytes <= smallContentBytes:
		return true
	}
	return g.admission.retainedBytes <= maxRetainedBytes && h.share.retainedBytes <= maxRetainedBytes/4
}

// chargeBytes takes a change of the memory that a request retains.
func (r *request) chargeBytes(byteCount int) {
	r.retainedBytes += byteCount
	r.share.retainedBytes += byteCount
	r.gateway.admission.retainedBytes += byteCount
}

// admit sends a new request, or queues it.
func (r *request) admit() {
	g := r.gateway
	queue := &g.admission.queues[r.queue]
	if (queue.root.IsEmpty() && r.hasRoom((*window).hasRoom)) || r.followsKeyCheck() || r.canOvertake() {
		r.start()
		return
	}
	if queue.root.IsEmpty() && g.now >= queue.calmTime {
		queue.busyTime = g.now
	}
	r.host.queuedCounts[r.queue]++
	key := flowKey{queue: r.queue, company: r.host.account.GetCompany()}
	key.isOwnIssuer = key.company == g.config.Company && r.host.account&exchange.IssuerAccountFlag != 0
	r.flow = g.findOrAddFlow(key, nil)
	key.hasAccount, key.account = true, r.host.account
	r.flow = g.findOrAddFlow(key, r.flow)
	key.route = r.host.route
	r.flow, r.queueEntry.Value = g.findOrAddFlow(key, r.flow), r
	r.flow.PushEntry(&r.queueEntry)
	r.startWaiting()
	r.waitForRoom()
}

func (r *request) isSmallWrite() bool { return r.kind == writeRequest && r.class == smallWrites }

func (r *request) isKeyCheck() bool { return r.kind == readRequest && r.class == smallWrites }

// followsKeyCheck reports a write that skips the queue, because its key check has had a turn there. So a put is shed
// once, while it can have had no effect.
func (r *request) followsKeyCheck() bool {
	fitsWindow := func(w *window) bool { return float64(w.openCost) < 2*w.size }
	return r.isSmallWrite() && r.host.getCheckedCost() > 0 && r.hasRoom(fitsWindow)
}

// getCheckedCost returns by how much the host's recent key checks exceed its writes.
func (h *Host) getCheckedCost() int {
	if h.gateway.now-h.keyCheckTime > keyCheckLifetime {
		return 0
	}
	return h.checkedCost
}

// updateCheckedCost takes an admitted request.
func (r *request) updateCheckedCost() {
	if h := r.host; r.isSmallWrite() {
		h.checkedCost = max(0, h.checkedCost-r.cost)
	} else if r.isKeyCheck() {
		h.checkedCost, h.keyCheckTime = min(h.getCheckedCost()+r.cost, wire.MaxFrameLength), r.gateway.now
	}
}

func (g *Gateway) findOrAddFlow(key flowKey, parent *flow) *flow {
	if existing := g.admission.flows[key]; existing != nil {
		return existing
	}
	added, share := &flow{key: key, parent: parent}, fairqueue.Share{Quantum: turnCost, MaxDebt: maxDebtCost}
	switch {
	case parent != nil:
		added.Attach(&parent.Flow, share)
	case key.company == g.config.Company:
		share.Quantum *= ownCompanyWeight
		fallthrough
	default:
		added.Attach(&g.admission.queues[key.queue].root, share)
	}
	g.admission.flows[key] = added
	return added
}

func (r *request) leaveQueue() {
	r.endWaiting()
	r.host.queuedCounts[r.queue]--
	r.flow.Remove(&r.queueEntry)
	for ; r.flow != nil && r.flow.IsEmpty(); r.flow = r.flow.parent {
		delete(r.gateway.admission.flows, r.flow.key)
	}
	r.flow = nil
}

// waitForRoom refuses a queued request whose time is over, and otherwise wakes it then.
func (r *request) waitForRoom() {
	g := r.gateway
	overloadTime := g.admission.queues[r.queue].busyTime + maxBurstWait
	if r.isSmallWrite() { // Its host could not report a refusal as definite.
		overloadTime = r.arrivalTime + maxBurstWait
	}
	refusalTime := max(overloadTime, r.arrivalTime+max(r.maxWait, overloadWaitFactor*targetDelays[r.class]))
	if g.now < refusalTime && !r.host.isClosed() {
		g.requests.wakeAt(r, min(refusalTime, r.reportWaiting()))
		return
	}
	if g.admission.findSpare(r.queue) == nil && !r.host.isClosed() {
		g.admission.queues[r.queue].calmTime = g.now + calmPeriod
		for member := range g.statistics.LinkedMembers.All() {
			g.links[member].windows[r.class].recordRefusal(g.now)
		}
	}
	g.statistics.Queues[r.queue].RefusedCount++
	r.leaveQueue()
	r.fail(wire.EndReason_END_REASON_OVERLOADED)
}

// admitQueuedRequests returns when a request that waits for spare capacity may start, or never.
func (g *Gateway) admitQueuedRequests() (wakeTime instant) {
	wakeTime = never
	for position := range queueCount {
		// Repetitions are first, or the first copies would leave no room for their minimum rate.
		index := (position + int(repeatedReads)) % queueCount
		for root := &g.admission.queues[index].root; !root.IsEmpty(); {
			r, _ := root.Peek()
			if !r.hasRoom((*window).hasRoom) {
				if spare := g.admission.findSpare(r.queue); spare != nil && spare.credit < 0 {
					wakeTime = min(wakeTime, g.now+spare.getDelay())
				} else if r.isMediumWrite() {
					wakeTime = min(wakeTime, g.now+backlogPollInterval)
				}
				break
			}
			r.flow.Charge(int64(r.cost))
			r.leaveQueue()
			r.start()
		}
	}
	return wakeTime
}

// hasRoom does not look at whom the request names, so that none for a slow member can block its class.
func (r *request) hasRoom(fitsWindow func(*window) bool) bool {
	g := r.gateway
	return r.hasSpareCapacity() && !r.exceedsPutShare() && g.hasQuorumOfCreditors(func(l *link) bool {
		hasLinkRoom := !l.isBacklogged(r.class) && (!r.isMediumWrite() || l.hasTimeForWrite(r.class))
		return hasLinkRoom && fitsWindow(&l.windows[r.class])
	})
}

// isMediumWrite reports a write of which a window's worth can fill a link for longer than the write's timeout. That of
// a larger one includes the time of its bytes.
func (r *request) isMediumWrite() bool {
	return r.kind == writeRequest && len(r.content) > smallContentBytes && len(r.content) <= exchange.MaxSmallContentBytes
}

// hasQuorumOfCreditors reports whether isMatch holds for q creditors, or for all if there are fewer.
func (g *Gateway) hasQuorumOfCreditors(isMatch func(*link) bool) bool {
	creditors := g.getRanking().creditors
	neededCount := min(g.config.GetMembers().GetQuorumSize(), creditors.GetCount())
	for member := range creditors.All() {
		if isMatch(g.links[member]) {
			neededCount--
		}
	}
	return neededCount <= 0
}

func (l *link) isBacklogged(class wire.RequestClass) bool {
	if isBulkClass(class) {
		return l.outbox.Sink.GetQueuedBytes() > maxLinkBacklogBytes/2
	}
	return l.outbox.Sink.GetQueuedBytes() > maxLinkBacklogBytes
}
