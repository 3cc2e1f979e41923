package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A connection gets about one message of hints per hintInterval, after a burst of hintBurstCount.
	hintInterval   = 340 * time.Millisecond
	hintBurstCount = 2
	// hintRoundInterval lets many blocks share one pass over the subscribers that wait.
	hintRoundInterval = 20 * time.Millisecond
	// hintAuthorizationInterval bounds how long a reader that lost its access learns when a key changes.
	hintAuthorizationInterval = 10 * time.Second
	// A check of access takes authorizationWork besides decoding a large namespace, in units of about a microsecond.
	authorizationWork        = 4
	maxAuthorizationTurnWork = 1 << 10
	// maxChangeBatches bounds the changes that wait for the hint goroutine.
	maxChangeBatches = 4096

	maxSubscriptionBytesPerConnection = 16 << 20
)

// subscription is one watch on one connection. It is either in its topic's idle list or in one of its
// subscriber's lists, so further changes cost nothing until its hint has been sent.
type subscription struct {
	subscriber  *subscriber
	topic       *topic
	id, session uint32
	reader      *membership.Identity

	// hintSender.mutex guards these.
	list      *subscriptionList
	listIndex int
	// firstSequence was executed at the first successful check, so it covers the time before the subscription.
	firstSequence   uint64
	authorizedUntil time.Time
}

// topic is a key or prefix that has subscriptions. hintSender.mutex guards all but keyOrPrefix.
type topic struct {
	keyOrPrefix       string
	sequence          uint64 // Of its last change.
	subscriptionCount int
	idle              subscriptionList
}

// subscriber is the part of a connection that hintSender.mutex guards.
type subscriber struct {
	client        *clientConn
	subscriptions map[uint32]*subscription
	bySession     subscriptionIndex
	pending       subscriptionList
	// unchecked are due, and wait for the job that hasJob reports.
	unchecked subscriptionList
	hasJob    bool
	isWaiting bool // It is in hintSender.waitingSubscribers.
	pacer     quorum.Pacer
	quota     frontend.Quota
}

// subscriptionList is unordered.
type subscriptionList []*subscription

// moveTo removes the subscription from its list, if any, and adds it to list, unless that is nil.
func (s *subscription) moveTo(list *subscriptionList) {
	if previous := s.list; previous != nil {
		lastIndex := len(*previous) - 1
		last := (*previous)[lastIndex]
		(*previous)[s.listIndex], last.listIndex = last, s.listIndex
		*previous = slices.Delete(*previous, lastIndex, lastIndex+1)
	}
	if s.list = list; list != nil {
		s.listIndex, *list = len(*list), append(*list, s)
	}
}

// subscriptionIndex maps a session number to its subscriptions.
type subscriptionIndex map[uint32]map[*subscription]struct{}

func (i subscriptionIndex) add(session uint32, entry *subscription) {
	if i[session] == nil {
		i[session] = map[*subscription]struct{}{}
	}
	i[session][entry] = struct{}{}
}

func (i subscriptionIndex) remove(session uint32, entry *subscription) {
	if delete(i[session], entry); len(i[session]) == 0 {
		delete(i, session)
	}
}

// hintSender tells subscribers which of their watches have changes (R6). A lost hint delays a change
// until the client's periodic read, so hints may be dropped.
type hintSender struct {
	replica           *replica
	changes           chan []state.ChangedKey
	hasPendingHints   wakeup
	subscriptionCount atomic.Int64

	mutex              sync.Mutex
	topics             map[string]*topic
	waitingSubscribers []*subscriber
}

func newHintSender(r *replica) *hintSender {
	return &hintSender{
		replica: r, changes: make(chan []state.ChangedKey, maxChangeBatches), hasPendingHints: newWakeup(),
		topics: map[string]*topic{},
	}
}

// submit runs on the node loop and never blocks.
func (h *hintSender) submit(changes []state.ChangedKey) {
	if len(changes) == 0 || h.subscriptionCount.Load() == 0 {
		return
	}
	select {
	case h.changes <- changes:
	default:
		h.replica.monitor.incrementCounter("client.dropped_hints")
	}
}

// subscribe returns the reason for a refusal.
func (h *hintSender) subscribe(client *clientConn, request *wire.Subscribe) error {
	reader := client.GetIdentity(request.GetSession(), time.Now())
	if reader == nil {
		return frontend.ErrNoSession
	}
	if len(request.GetKeyOrPrefix()) > wire.MaxKeyBytes+1 {
		return fmt.Errorf("%w: key_or_prefix has %d bytes, limit %d", frontend.ErrInvalidMessage, len(request.KeyOrPrefix), wire.MaxKeyBytes+1)
	}
	h.unsubscribe(client, request.GetSubscription())
	if client.subscriber == nil {
		client.subscriber = &subscriber{
			client: client, subscriptions: map[uint32]*subscription{}, bySession: subscriptionIndex{},
			quota: frontend.Quota{Limit: maxSubscriptionBytesPerConnection, Parent: client.GetSubscriptionQuota()},
			// Unequal intervals keep the connections that watch a hot key from being due together.
			pacer: quorum.Pacer{Interval: hintInterval - rand.N(hintInterval/4), BurstCount: hintBurstCount},
		}
	}
	entry := &subscription{subscriber: client.subscriber, id: request.GetSubscription(), session: request.GetSession(), reader: reader}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(entry.subscriber.subscriptions) >= wire.MaxSubscriptionsPerConnection || !entry.subscriber.quota.Acquire(frontend.SubscriptionOverheadBytes+len(request.GetKeyOrPrefix())) {
		return fmt.Errorf("%w: too many subscriptions", frontend.ErrOverloaded)
	}
	if entry.topic = h.topics[request.GetKeyOrPrefix()]; entry.topic == nil {
		entry.topic = &topic{keyOrPrefix: strings.Clone(request.GetKeyOrPrefix())} // The name must not retain the frame.
		h.topics[entry.topic.keyOrPrefix] = entry.topic
	}
	entry.topic.subscriptionCount++
	entry.subscriber.subscriptions[entry.id] = entry
	entry.subscriber.bySession.add(entry.session, entry)
	h.subscriptionCount.Add(1)
	h.markPending(entry) // Its authorization supplies the sequence number.
	h.hasPendingHints.signal()
	return nil
}

func (h *hintSender) unsubscribe(client *clientConn, id uint32) {
	if client.subscriber == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry := client.subscriber.subscriptions[id]; entry != nil {
		h.removeSubscription(entry)
	}
}

func (h *hintSender) unsubscribeSession(client *clientConn, session uint32) {
	if client.subscriber == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for entry := range client.subscriber.bySession[session] {
		h.removeSubscription(entry)
	}
}

// removeSubscription requires h.mutex.
func (h *hintSender) removeSubscription(entry *subscription) {
	owner := entry.subscriber
	delete(owner.subscriptions, entry.id)
	entry.moveTo(nil)
	owner.bySession.remove(entry.session, entry)
	if entry.topic.subscriptionCount--; entry.topic.subscriptionCount == 0 {
		delete(h.topics, entry.topic.keyOrPrefix)
	}
	h.subscriptionCount.Add(-1)
	owner.quota.Release(frontend.SubscriptionOverheadBytes + len(entry.topic.keyOrPrefix))
}

// markPending requires h.mutex.
func (h *hintSender) markPending(entry *subscription) {
	owner := entry.subscriber
	entry.moveTo(&owner.pending)
	if !owner.isWaiting {
		owner.isWaiting, h.waitingSubscribers = true, append(h.waitingSubscribers, owner)
	}
}

func (h *hintSender) run(ctx context.Context) {
	for isIdle := true; ; {
		if isIdle {
			select {
			case changes := <-h.changes:
				h.markChanges(changes)
			case <-h.hasPendingHints:
			case <-ctx.Done():
				return
			}
		}
		for range len(h.changes) {
			h.markChanges(<-h.changes)
		}
		now := time.Now()
		var due []*subscriber
		due, isIdle = h.takeDueSubscribers(now)
		for _, owner := range due {
			h.sendHints(owner, now)
		}
		if !sleepFor(ctx, hintRoundInterval) {
			return
		}
	}
}

// markChanges makes the subscriptions to each changed key and to each of its prefixes pending.
func (h *hintSender) markChanges(changes []state.ChangedKey) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, change := range changes {
		for index := range len(change.Key) {
			if change.Key[index] != '/' && index < len(change.Key)-1 {
				continue
			}
			if changed := h.topics[change.Key[:index+1]]; changed != nil {
				changed.sequence = max(changed.sequence, change.Sequence)
				for len(changed.idle) > 0 {
					h.markPending(changed.idle[len(changed.idle)-1])
				}
			}
		}
	}
}

// takeDueSubscribers also reports whether no subscriber is left to wait for its pacer.
func (h *hintSender) takeDueSubscribers(now time.Time) (due []*subscriber, isIdle bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waitingSubscribers = slices.DeleteFunc(h.waitingSubscribers, func(owner *subscriber) bool {
		if owner.isWaiting = owner.pacer.GetDelay(now) > 0; !owner.isWaiting {
			owner.pacer.RecordEvent(now)
			due = append(due, owner)
		}
		return !owner.isWaiting
	})
	return due, len(h.waitingSubscribers) == 0
}

// sendHints leaves the subscriptions whose access must be checked to the front end's workers, where the
// subscriber pays for that.
func (h *hintSender) sendHints(owner *subscriber, now time.Time) {
	h.mutex.Lock()
	hints := &wire.Hints{Subscriptions: make([]uint32, 0, len(owner.pending)), Sequences: make([]uint64, 0, len(owner.pending))}
	for _, entry := range slices.Backward(owner.pending) {
		if now.Before(entry.authorizedUntil) {
			entry.appendHint(hints)
			entry.moveTo(&entry.topic.idle)
		} else {
			entry.moveTo(&owner.unchecked)
		}
	}
	needsJob := len(owner.unchecked) > 0 && !owner.hasJob
	owner.hasJob = owner.hasJob || needsJob
	h.mutex.Unlock()
	if needsJob {
		owner.client.SubmitJob(func(effects *frontend.Effects) bool { return h.authorizeHints(owner, effects) })
	}
	if len(hints.Subscriptions) > 0 {
		effects := &frontend.Effects{Now: now}
		owner.client.QueueHints(hints, effects)
		effects.Flush(nil)
	}
}

// appendHint requires hintSender.mutex.
func (s *subscription) appendHint(hints *wire.Hints) {
	hints.Subscriptions, hints.Sequences = append(hints.Subscriptions, s.id), append(hints.Sequences, max(s.firstSequence, s.topic.sequence))
}

// authorizeHints checks the access of some unchecked subscriptions, which then holds for hintAuthorizationInterval,
// and sends their hints. It reports whether others are left.
func (h *hintSender) authorizeHints(owner *subscriber, effects *frontend.Effects) (isUnfinished bool) {
	hints, now := &wire.Hints{}, effects.Now
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for workCount := int64(0); workCount < maxAuthorizationTurnWork && len(owner.unchecked) > 0; {
		entry := owner.unchecked[len(owner.unchecked)-1]
		entry.moveTo(&entry.topic.idle)
		h.mutex.Unlock()
		query := &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: entry.topic.keyOrPrefix, IsStart: true}}}
		answer, err := h.replica.node.Read(entry.reader, query, mvcc.Latest, true)
		h.mutex.Lock()
		var result wire.QueryResult
		switch workCount += authorizationWork + answer.GetNamespaceWork(); {
		case owner.subscriptions[entry.id] != entry || now.After(entry.reader.NotAfter):
		case errors.Is(err, node.ErrReadHeld): // An epoch hand-over is brief.
			h.markPending(entry)
			h.hasPendingHints.signal()
		case err == nil && result.UnmarshalVTUnsafe(answer.Result) == nil && result.Code == wire.Code_CODE_OK:
			if entry.authorizedUntil.IsZero() {
				entry.firstSequence = answer.ExecutedSequence
			}
			entry.authorizedUntil = now.Add(min(hintAuthorizationInterval, entry.reader.NotAfter.Sub(now)))
			entry.appendHint(hints)
		}
	}
	if len(hints.Subscriptions) > 0 {
		h.mutex.Unlock() // A binding takes a signature.
		owner.client.QueueHints(hints, effects)
		h.mutex.Lock()
	}
	owner.hasJob = len(owner.unchecked) > 0
	return owner.hasJob
}
