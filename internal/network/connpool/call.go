package connpool

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	fetchRetryInterval  = 20 * time.Millisecond
	maxDelayAfterQuorum = 250 * time.Millisecond
	// maxGatewayFailoverDelay is how long a status request allows for replacing unresponsive gateways.
	maxGatewayFailoverDelay = 4 * time.Second
)

var (
	errNoReply = errors.New("no reply")
	errRemoved = errors.New("the company was removed")
)

// askMember is driver.callMember, repeated after a temporary refusal.
func (s *Session) askMember(
	ctx context.Context, member int, control *wire.RequestControl,
) (*wire.MemberMessage, error) {
	for {
		reply := s.pool.driver.callMember(ctx, s, member, control)
		switch hostapi.GetRefusalReason(reply.err) {
		case wire.RefusalReason_REFUSAL_REASON_OVERLOADED, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED:
		default:
			return reply.message, reply.err
		}
		select {
		case <-time.After(fetchRetryInterval):
		case <-ctx.Done():
			return nil, reply.err
		}
	}
}

// MemberStatus is one replica's unverified answer to a status request.
type MemberStatus struct {
	// Member is the entry of the member list under which the replica was asked.
	Member  *wire.Member
	Address string
	// Report is nil exactly if Err is set.
	Report    *wire.StatusReport
	Err       error
	RoundTrip time.Duration
	// ArrivalTime is when Report was received.
	ArrivalTime time.Time
}

// GetStatus asks every replica, which also opens the session on all of them. It returns one entry
// per member once all have answered or failed, or after timeout, or when ctx ends. timeout
// starts when f+1 voters have answered, or after maxGatewayFailoverDelay.
func (s *Session) GetStatus(ctx context.Context, timeout time.Duration) ([]MemberStatus, error) {
	for {
		if err := s.CheckOpen(); err != nil {
			return nil, err
		}
		members := s.pool.GetMembers()
		statuses := s.requestStatuses(ctx, timeout)
		if members == s.pool.GetMembers() {
			return statuses, s.CheckOpen()
		}
	}
}

func (s *Session) requestStatuses(ctx context.Context, timeout time.Duration) []MemberStatus {
	request := &wire.RequestControl{Call: &wire.RequestControl_Status{Status: true}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.callEveryMember(ctx, maxGatewayFailoverDelay+timeout, request, s.pool.GetMembers().GetFaultCount()+1, func() { time.AfterFunc(timeout, cancel) })
}

// OpenEverywhere proves the session to every replica ahead of its first request. It returns when all have
// processed the proof or failed, shortly after a quorum has, after timeout, or when ctx ends.
func (s *Session) OpenEverywhere(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.callEveryMember(ctx, timeout, &wire.RequestControl{}, s.pool.GetMembers().GetQuorumSize(), func() {
		delay := maxDelayAfterQuorum // A silent member must leave the caller time for its requests.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			delay = min(delay, time.Until(deadline)/4)
		}
		time.AfterFunc(delay, cancel)
	})
}

// callEveryMember calls onReplies once voterCount voters have replied.
func (s *Session) callEveryMember(
	ctx context.Context, timeout time.Duration, control *wire.RequestControl, voterCount int, onReplies func(),
) []MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var replyCount atomic.Int64
	var callers sync.WaitGroup
	defer callers.Wait()
	members, startTime := s.pool.GetMembers(), time.Now()
	statuses := make([]MemberStatus, members.GetMemberCount())
	for member, entry := range members.Members {
		status := &statuses[member]
		if *status = (MemberStatus{Member: entry, Address: s.pool.getAddress(members, member), Err: errRemoved}); members.IsRemoved(member) {
			continue
		}
		callers.Go(func() {
			reply := s.pool.driver.callMember(ctx, s, member, control)
			err := reply.err
			if err == nil && members.IsVoter(member) && replyCount.Add(1) == int64(voterCount) {
				onReplies()
			}
			status.Report, status.Err, status.ArrivalTime = reply.message.GetStatusReport(), err, time.Now()
			switch status.RoundTrip = status.ArrivalTime.Sub(startTime); {
			case err != nil && errors.Is(err, ctx.Err()):
				status.Err = errNoReply
			case err == nil && status.Report == nil:
				status.Err = quorum.ErrMalformedReply
			}
		})
	}
	return statuses
}
