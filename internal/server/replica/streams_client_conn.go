//go:build streams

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
	driver  *frontendDriver
	channel *terminator.Channel

	subscriber *watching.Subscriber // Nil until the first subscription.
}

func (c *clientConn) Resume() { c.driver.resumed.push(c.channel) }

func (c *clientConn) EndAuthentication(*membership.Identity) { c.channel.RecordSession() }

func (c *clientConn) HandleSessionClosed(session uint32) {
	if c.subscriber != nil {
		c.subscriber.UnsubscribeSession(session)
	}
}

func (c *clientConn) HandleRequest(message *wire.ClientMessage, effects *frontend.Effects) error {
	switch body := message.Body.(type) {
	case *wire.ClientMessage_Status:
		report, err := c.replica.buildStatusReport(c.replica.gatewayLinks.ctx)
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
		return c.replica.startAuditFetch(c.GetIdentity(body.AuditFetch.GetSession(), effects.Now), body.AuditFetch,
			func(page *wire.AuditPage, cause error) {
				reply := &wire.ReplicaMessage_AuditPage{AuditPage: page}
				c.sendReply(&wire.ReplicaMessage{RequestId: message.RequestId, Body: reply}, cause)
			})
	case *wire.ClientMessage_BackupFetch:
		return c.replica.startBackupFetch(c.GetIdentity(body.BackupFetch.GetSession(), effects.Now), body.BackupFetch,
			func(part *wire.BackupPart, cause error) {
				reply := &wire.ReplicaMessage_BackupPart{BackupPart: part}
				c.sendReply(&wire.ReplicaMessage{RequestId: message.RequestId, Body: reply}, cause)
			})
	default:
		return fmt.Errorf("%w: it has no known body", service.ErrInvalidMessage)
	}
}

func (c *clientConn) getSubscriber() *watching.Subscriber {
	if c.subscriber == nil {
		c.subscriber = c.replica.watches.NewSubscriber(c.Connection)
	}
	return c.subscriber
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
