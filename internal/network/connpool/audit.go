package connpool

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const auditFetchTimeout = 3 * time.Second

// FetchAudit asks one member for a page of an audit log, which is not verified. It fails at the first
// multiple of auditFetchTimeout at which no bytes are in transit.
func (s *Session) FetchAudit(ctx context.Context, member int, request *wire.AuditFetch) (*wire.AuditPage, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		defer cancel(errNoReply)
		for isTransferring := true; isTransferring; {
			select {
			case <-time.After(auditFetchTimeout):
			case <-ctx.Done():
				return
			}
			isTransferring = s.pool.driver.isTransferring()
		}
	}()
	control := &wire.RequestControl{Call: &wire.RequestControl_AuditFetch{AuditFetch: request}}
	received, err := s.askMember(ctx, member, control)
	if err != nil && errors.Is(context.Cause(ctx), errNoReply) && errors.Is(err, context.Canceled) {
		return nil, errNoReply
	}
	if err == nil && received.GetAuditPage() == nil {
		return nil, quorum.ErrMalformedReply
	}
	return received.GetAuditPage(), err
}
