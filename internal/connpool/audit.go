package connpool

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	auditFetchTimeout  = 3 * time.Second
	fetchRetryInterval = 20 * time.Millisecond
)

// FetchAudit asks one member for a page of an audit log, for a bounded time. The page is not verified.
func (s *Session) FetchAudit(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, auditFetchTimeout, errNoReply)
	defer cancel()
	request.Session = s.number
	received, err := s.askMember(ctx, member, &wire.ClientMessage{Body: &wire.ClientMessage_AuditFetch{AuditFetch: request}})
	if err == nil && received.auditPage == nil {
		return nil, quorum.ErrMalformedReply
	}
	return received.auditPage, err
}

// askMember sends message to one member, and repeats it after a temporary refusal.
func (s *Session) askMember(ctx context.Context, member int, message *wire.ClientMessage) (reply, error) {
	c := s.startCall()
	defer c.finish()
	for {
		c.reset(1)
		c.send(quorum.ReadRequest{Member: member}, &wire.ClientMessage{Body: message.Body}, time.Now())
		replies, _, err := c.waitForReplies(ctx)
		if err != nil {
			return reply{}, err
		}
		if len(replies) == 0 {
			return reply{}, quorum.ErrMalformedReply
		}
		switch getRefusalReason(replies[0].err) {
		case wire.RefusalReason_REFUSAL_REASON_OVERLOADED, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED:
		default:
			return replies[0], replies[0].err
		}
		select {
		case <-time.After(fetchRetryInterval):
		case <-ctx.Done():
			return reply{}, replies[0].err
		}
	}
}
