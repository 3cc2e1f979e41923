package replica

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/terminator"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// clientConn is the process's side of one host's channel. It implements frontend.Client.
type clientConn struct {
	*frontend.Connection
	replica *replica
	server  *linkServer
	channel *terminator.Channel

	subscriber *watching.Subscriber // Nil until the first subscription.
}

func (c *clientConn) Resume() { c.server.resumed.push(c.channel) }

func (c *clientConn) EndAuthentication(*membership.Identity) { c.channel.RecordSession() }

func (c *clientConn) HandleSessionClosed(session uint32) {
	if c.subscriber != nil {
		c.subscriber.UnsubscribeSession(session)
	}
}

func (c *clientConn) HandleRequest(message *wire.ClientMessage, effects *frontend.Effects) error {
	switch body := message.Body.(type) {
	case *wire.ClientMessage_Status:
		report, err := c.replica.buildStatusReport(c.server.ctx)
		if err == nil {
			c.QueueMessage(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_StatusReport{StatusReport: report}}, effects)
		}
		return err
	case *wire.ClientMessage_Subscribe:
		return c.getSubscriber().Subscribe(body.Subscribe, effects.Now)
	case *wire.ClientMessage_WatchCheck:
		return c.getSubscriber().HandleCheck(message.RequestId, body.WatchCheck, effects)
	case *wire.ClientMessage_Unsubscribe:
		c.getSubscriber().Unsubscribe(body.Unsubscribe)
		return nil
	case *wire.ClientMessage_AuditFetch:
		return c.handleAuditFetch(message.RequestId, body.AuditFetch)
	case *wire.ClientMessage_BackupFetch:
		return c.handleBackupFetch(message.RequestId, body.BackupFetch)
	default:
		return fmt.Errorf("%w: it has no known body", service.ErrInvalidMessage)
	}
}

// sendReply sends message, or a refusal for cause, from any goroutine.
func (c *clientConn) sendReply(message *wire.ReplicaMessage, cause error) {
	effects := &frontend.Effects{Now: time.Now()}
	if cause != nil {
		c.QueueRefusal(message.RequestId, cause, effects)
	} else {
		c.QueueMessage(message, effects)
	}
	effects.Flush(nil)
}
