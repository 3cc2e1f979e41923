package connpool

import (
	"errors"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/transport"
)

// rejectionCounters counts the replies that counted toward no quorum, by reason.
type rejectionCounters struct {
	malformed, wrongEpoch, inactiveKey, invalidSignature, outvotedReads, outvotedWrites atomic.Uint64
	unconfirmedReads, untrustedServers, invalidBindings, forgedRelayedAnswers           atomic.Uint64
}

// countDisconnection takes the reason for which a connection failed or ended.
func (c *rejectionCounters) countDisconnection(err error) {
	switch {
	case errors.Is(err, membership.ErrInvalidBinding):
		c.invalidBindings.Add(1)
	case errors.Is(err, pki.ErrUntrustedChain), errors.Is(err, pki.ErrWrongRole), errors.Is(err, transport.ErrWrongMember):
		c.untrustedServers.Add(1)
	}
}

// countRejection takes the result of a HandleReply of package quorum.
func (c *rejectionCounters) countRejection(err error) {
	switch {
	case err == nil:
	case errors.Is(err, quorum.ErrWrongEpoch):
		c.wrongEpoch.Add(1)
	case errors.Is(err, quorum.ErrInactiveKey):
		c.inactiveKey.Add(1)
	case errors.Is(err, membership.ErrInvalidSignature):
		c.invalidSignature.Add(1)
	default:
		c.malformed.Add(1)
	}
}
