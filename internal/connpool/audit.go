package connpool

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const auditFetchTimeout = 3 * time.Second

// FetchAudit asks one member for a page of an audit log, for a bounded time. The page is not verified.
func (s *Session) FetchAudit(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, auditFetchTimeout, errNoReply)
	defer cancel()
	request.Session = s.core.GetNumber()
	received, err := s.askMember(ctx, member, &wire.ClientMessage{Body: &wire.ClientMessage_AuditFetch{AuditFetch: request}})
	if err == nil && received.GetAuditPage() == nil {
		return nil, quorum.ErrMalformedReply
	}
	return received.GetAuditPage(), err
}
