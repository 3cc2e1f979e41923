package frontend

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/wire"
)

// An agent sends a check for each login. Up to this many per identity and second are not paced, so that another
// workload's flood does not delay the agent's connection.
const maxUnpacedIssuerCheckCount = 256

// handleIssuerCheck serves a client that is about to send its JWT to an issuer, and so may have no session (R10).
func (c *Connection) handleIssuerCheck(requestID uint64, check *wire.IssuerCheck, effects *Effects) error {
	err := c.answerIssuerCheck(requestID, check, effects)
	if c.firstIdentity == nil && errors.Is(err, service.ErrSessionNotAdmitted) {
		c.failedAuthenticationCount++
	}
	return err
}

func (c *Connection) answerIssuerCheck(requestID uint64, check *wire.IssuerCheck, effects *Effects) error {
	// The epoch is loaded first, so that the verdict is not older than it.
	s, serving := c.server, c.server.node.GetServingState()
	issuer, err := service.VerifyIssuer(s.config.Genesis, s.node, check, effects.Now)
	if err != nil {
		return err
	}
	// A replica that no longer serves must still state the member list (R7).
	c.raiseMemberListVersion(check.MemberListVersion)
	c.queueMemberListUpdates(serving, effects)
	if err := service.CheckAdmitted(s.node, issuer); err != nil {
		return err
	}
	admission := &wire.ReplicaMessage_IssuerAdmission{IssuerAdmission: serving.Epoch.Digest[:]}
	return c.queueBoundReply(serving.Epoch, &wire.ReplicaMessage{RequestId: requestID, Body: admission}, effects)
}

// raiseMemberListVersion takes the client's version, unless a later one was sent: no step is sent twice.
func (c *Connection) raiseMemberListVersion(version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memberListVersion.Store(max(c.memberListVersion.Load(), version))
}
