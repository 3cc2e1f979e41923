package client

import (
	"cmp"
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// auditHedgeDelay is how long a replica's page delays the request to the next replica.
const auditHedgeDelay = time.Second

type auditPageFetcher func(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error)

type auditReply struct {
	member  int
	request *wire.AuditFetch
	page    *wire.AuditPage
	err     error
}

// auditRequests asks one replica at a time, and up to f more while the earlier ones are late. So one that
// is correct is always among them, and a slow link carries few pages at once.
type auditRequests struct {
	ctx             context.Context
	cancelAll       context.CancelFunc
	fetchPage       auditPageFetcher
	maxPendingCount int
	replies         chan *auditReply
	// startTimes holds the pending requests, by member.
	startTimes map[int]time.Time
	// waitDuration is the time spent in waitForReply.
	waitDuration time.Duration
}

func newAuditRequests(ctx context.Context, fetchPage auditPageFetcher, members *membership.MemberList) *auditRequests {
	maxPendingCount := members.GetFaultCount() + 1
	requests := &auditRequests{fetchPage: fetchPage, maxPendingCount: maxPendingCount, replies: make(chan *auditReply, maxPendingCount), startTimes: map[int]time.Time{}}
	requests.ctx, requests.cancelAll = context.WithCancel(ctx)
	return requests
}

func (r *auditRequests) countPending() int { return len(r.startTimes) }

func (r *auditRequests) isPending(member int) bool { return !r.startTimes[member].IsZero() }

// getRemainingDelay returns the time until every pending request is late, or 0.
func (r *auditRequests) getRemainingDelay() (delay time.Duration) {
	for _, startTime := range r.startTimes {
		delay = max(delay, auditHedgeDelay-time.Since(startTime))
	}
	return delay
}

func (r *auditRequests) canStart() bool {
	return r.getRemainingDelay() == 0 && len(r.startTimes) < r.maxPendingCount
}

// startRequest requires canStart, and a member that is not pending.
func (r *auditRequests) startRequest(member int, request *wire.AuditFetch) {
	r.startTimes[member] = time.Now()
	go func() {
		page, err := r.fetchPage(r.ctx, member, request)
		r.replies <- &auditReply{member: member, request: request, page: page, err: err}
	}()
}

// waitForReply returns nil after at most auditHedgeDelay, or when the context ends.
func (r *auditRequests) waitForReply() *auditReply {
	defer func(startTime time.Time) { r.waitDuration += time.Since(startTime) }(time.Now())
	select {
	case reply := <-r.replies:
		delete(r.startTimes, reply.member)
		return reply
	case <-time.After(cmp.Or(r.getRemainingDelay(), auditHedgeDelay)):
	case <-r.ctx.Done():
	}
	return nil
}
