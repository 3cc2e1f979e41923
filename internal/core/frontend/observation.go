package frontend

import "github.com/rivenmoor/heptad/internal/core/service"

func (c *Connection) observeFrame(frame service.FinishedRequest, refusal error) {
	observe := c.server.config.ObserveFrame
	if observe == nil || c.firstIdentity == nil {
		return
	}
	frame.Member = c.firstIdentity.Member
	if refusal != nil {
		frame.Refusal = service.FindRefusalReason(refusal)
	}
	observe(frame)
}
