package frontend

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// FinishedFrame describes a frame of reads or writes that the server has answered, or refused after accepting it.
type FinishedFrame struct {
	// Member is the company of the connection's first session.
	Member  int
	IsWrite bool
	// Refusal is 0 for an answer.
	Refusal wire.RefusalReason
	// Duration ends at the start of the job that queued the reply.
	Duration time.Duration
}

func (c *Connection) observeFrame(frame FinishedFrame, refusal error) {
	observe := c.server.config.ObserveFrame
	if observe == nil || c.firstIdentity == nil {
		return
	}
	frame.Member = c.firstIdentity.Member
	if refusal != nil {
		frame.Refusal = findRefusalReason(refusal)
	}
	observe(frame)
}
