package connpool

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRetryInterval bounds the growing delay before a failed member is asked again.
const maxRetryInterval = 500 * time.Millisecond

// maxShortTimeout is how late a read may notice the end of its context.
const maxShortTimeout = 25 * time.Millisecond

// reply is what came of one request. A replica chooses the body, so any field may be nil.
type reply struct {
	index     int // In call.requests.
	err       error
	boundKey  []byte
	epoch     *membership.Epoch
	answer    *wire.ReadAnswer
	write     *wire.WriteReply
	status    *wire.StatusReport
	auditPage *wire.AuditPage
	backup    *wire.BackupPart
	// relayedAnswers comes with the answer of a relay (R8).
	relayedAnswers []byte
}

type sentRequest struct {
	quorum.ReadRequest // Only Member is set, unless the request is a read.
	id                 uint64
	isPending          bool
}

// call carries the requests and replies of one operation. Only deliver runs on other goroutines.
type call struct {
	session    *Session
	members    *membership.MemberList
	watchBatch *watchBatch // Nil unless the call reads for watches.
	requests   []sentRequest
	// lastErrors holds each member's last failure, for the error message.
	lastErrors []error
	timer      *time.Timer
	// hasShortTimer lets the next wait ignore its context, whose channel all callers may share and lock.
	hasShortTimer bool
	wakeup        chan struct{}
	taken         []reply

	// The state of a read, and buffers that reads reuse.
	query       *wire.Query
	notAdmitted quorum.MemberSet
	// mayHedge is set until the read's first timeout.
	mayHedge                             bool
	relayedRequestCount, relayRetryCount int
	hasBypassedRelay                     bool
	relayed                              relayedRound
	// The first messageCount of messages are in use.
	messages     []*readMessage
	messageCount int
	read         quorum.Read
	readRequests []quorum.ReadRequest
	order        []int

	mutex   sync.Mutex
	replies []reply
	// wakeupCount is how many replies wake the caller. A failure always does.
	wakeupCount int
}

var callPool = sync.Pool{New: func() any {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &call{timer: timer, wakeup: make(chan struct{}, 1)}
}}

func (s *Session) startCall() *call {
	c := callPool.Get().(*call)
	c.session = s
	c.setMembers(s.pool.GetMembers())
	return c
}

// setMembers requires that no request is pending.
func (c *call) setMembers(members *membership.MemberList) {
	c.members, c.lastErrors = members, append(c.lastErrors[:0], make([]error, members.GetMemberCount())...)
}

// hasOldMembers reports that the pool has adopted a later member list, so the call must start again (R3).
func (c *call) hasOldMembers() bool { return c.members != c.session.pool.GetMembers() }

// reset cancels all requests and discards their replies. The next wakeup takes wakeupCount replies.
func (c *call) reset(wakeupCount int) {
	for _, request := range c.requests {
		if request.isPending {
			c.session.pool.links[request.Member].cancel(request.id)
		}
	}
	// Nothing can call deliver now.
	clear(c.replies)
	clear(c.taken)
	c.requests, c.replies, c.wakeupCount = c.requests[:0], c.replies[:0], wakeupCount
	select {
	case <-c.wakeup:
	default:
	}
}

// setWakeupCount makes the next wakeup take count replies.
func (c *call) setWakeupCount(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wakeupCount = count
}

func (c *call) finish() {
	c.timer.Stop()
	c.reset(0)
	c.session, c.watchBatch, c.query = nil, nil, nil
	callPool.Put(c)
}

// send reports a failure as a reply. It retains message until the reply or reset.
func (c *call) send(request quorum.ReadRequest, message *wire.ClientMessage, now time.Time) {
	index := len(c.requests)
	id, err := c.session.pool.links[request.Member].send(pendingRequest{call: c, index: index, message: message}, now)
	c.requests = append(c.requests, sentRequest{ReadRequest: request, id: id, isPending: err == nil})
	if err != nil {
		c.deliver(reply{index: index, err: err})
	}
}

func (c *call) deliver(received reply) {
	c.mutex.Lock()
	c.replies = append(c.replies, received)
	shouldWake := received.err != nil || len(c.replies) >= c.wakeupCount
	c.mutex.Unlock()
	if shouldWake {
		signalWakeup(c.wakeup)
	}
}

// waitForReplies blocks until enough replies arrive or the timer fires. The replies are valid until
// the next call, which any single reply ends.
func (c *call) waitForReplies(ctx context.Context) (replies []reply, isTimeout bool, err error) {
	isTimeout, err = c.waitForWakeup(ctx)
	return c.takeReplies(), isTimeout, err
}

func (c *call) waitForWakeup(ctx context.Context) (isTimeout bool, err error) {
	var done <-chan struct{}
	if !c.hasShortTimer || ctx.Err() != nil {
		done = ctx.Done()
	}
	c.hasShortTimer = false
	select {
	case <-c.wakeup:
	case <-c.timer.C:
		isTimeout = true
	case <-done:
		return false, context.Cause(ctx)
	}
	return isTimeout, c.session.CheckOpen()
}

func (c *call) takeReplies() []reply {
	clear(c.taken)
	c.mutex.Lock()
	c.taken, c.replies, c.wakeupCount = c.replies, c.taken[:0], 1
	c.mutex.Unlock()
	for _, received := range c.taken {
		request := &c.requests[received.index]
		request.isPending = false
		c.lastErrors[request.Member] = received.err
	}
	return c.taken
}

// describeMembers lists the members that failed or have not answered.
func (c *call) describeMembers() string {
	var silent quorum.MemberSet
	for _, request := range c.requests {
		if request.isPending {
			silent.Add(request.Member)
		}
	}
	members := c.members
	descriptions := []string{fmt.Sprintf("%d of %d must match", members.GetQuorumSize(), members.GetVoterCount())}
	if notice := c.session.pool.describeUnconfirmedList(); notice != "" {
		descriptions = append(descriptions, notice)
	}
	for member, err := range c.lastErrors {
		if name := members.Members[member].Name; err != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s: %v", name, err))
		} else if silent.Has(member) {
			descriptions = append(descriptions, name+": no reply")
		}
	}
	return strings.Join(descriptions, "; ")
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
