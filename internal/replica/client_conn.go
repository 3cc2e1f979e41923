package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxFailedAuthentications bounds the signature checks that a stranger gets per handshake.
const maxFailedAuthentications = 16

// clientConn is one client connection. Its own goroutine decodes and answers each request; only
// held reads and write replies are sent by others.
type clientConn struct {
	server   *clientServer
	conn     *transport.Conn
	accepted *acceptedConn

	relayKey transport.RelayKey

	// Only the connection's goroutine uses these.
	connectionQuota           *quota               // Nil until the first session opens.
	firstIdentity             *membership.Identity // Its company pays for the writes, before their signatures are checked.
	failedAuthenticationCount int
	sessionOpenTime           time.Time
	subscriber                *subscriber // Nil until the first subscription.

	sessionQuota, waitingWriteQuota, subscriptionQuota quota
	memberListVersion                                  atomic.Uint64 // The latest that the client has stated or was sent (R7).
	heldReads                                          heldReadQueue

	// mutex keeps a binding and an epoch record ahead of the replies that depend on them.
	mutex        sync.Mutex
	sessions     map[uint32]*membership.Identity // Only the connection's goroutine changes it.
	tickets      replayWindow
	sentBindings [wire.RetainedBindingCount]bindingChains // Newest first.
	sentEpochs   [wire.RetainedEpochCount]wire.Digest     // Newest first.
}

func (c *clientConn) handleFrame(ctx context.Context, frame []byte) {
	decoder := clientDecoders.Get().(*wire.ClientMessageDecoder)
	defer clientDecoders.Put(decoder)
	message := &decoder.Message
	err := decodeClientMessage(frame, decoder)
	if err == nil {
		err = c.handleMessage(ctx, message, len(frame))
	}
	if err != nil {
		c.queueRefusal(message.RequestId, err)
		if c.connectionQuota == nil {
			c.conn.Flush() // The next frame may close the connection.
		}
	}
	if c.connectionQuota != nil {
		c.queueMemberListUpdates(c.server.node.GetServingState())
	}
	if c.failedAuthenticationCount >= maxFailedAuthentications {
		c.conn.Close()
	}
}

// handleMessage returns the reason for a refusal.
func (c *clientConn) handleMessage(ctx context.Context, message *wire.ClientMessage, size int) error {
	switch body := message.Body.(type) {
	case *wire.ClientMessage_Read:
		if c.server.isLeaving.Load() {
			return errLeaving
		}
		c.server.monitor.readCount.Inc()
		return c.handleRead(message.RequestId, body.Read, size)
	case *wire.ClientMessage_Write:
		if c.connectionQuota == nil {
			return errNoSession
		}
		if c.server.isLeaving.Load() {
			return errLeaving
		}
		c.server.monitor.writeCount.Inc()
		if err := c.server.rates.takeTokens(c.firstIdentity, 1); err != nil {
			return err
		}
		return c.server.admission.pushWrite(c, message.RequestId, body.Write)
	case *wire.ClientMessage_Status:
		if c.connectionQuota == nil {
			return errNoSession
		}
		report, err := c.server.buildStatusReport(ctx)
		if err != nil {
			return err
		}
		c.queueMessage(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_StatusReport{StatusReport: report}})
	case *wire.ClientMessage_OpenSession:
		err := c.openSession(message.RequestId, body.OpenSession)
		if err != nil && c.connectionQuota == nil {
			c.failedAuthenticationCount++
		}
		return err
	case *wire.ClientMessage_CloseSession:
		c.closeSession(body.CloseSession)
	case *wire.ClientMessage_Subscribe:
		return c.server.hints.subscribe(c, body.Subscribe)
	case *wire.ClientMessage_Unsubscribe:
		c.server.hints.unsubscribe(c, body.Unsubscribe)
	case *wire.ClientMessage_AuditFetch:
		return c.handleAuditFetch(ctx, message.RequestId, body.AuditFetch)
	case *wire.ClientMessage_BackupFetch:
		return c.handleBackupFetch(message.RequestId, body.BackupFetch)
	case *wire.ClientMessage_Ping:
		c.queueMessage(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_Pong{Pong: true}})
	default:
		return fmt.Errorf("%w: it has no known body", errInvalidMessage)
	}
	return nil
}

// close drops the connection's held reads. Its waiting writes are left to finish or time out.
func (c *clientConn) close() {
	c.server.connections.remove(c)
	c.conn.Close()
	c.heldReads.close()
	for session := range c.sessions {
		c.closeSession(session)
	}
	c.connectionQuota.release(1)
}

// queueBoundReply queues reply behind the binding and the epoch record that it needs (R3).
func (c *clientConn) queueBoundReply(serving *node.ServingState, epoch *membership.Epoch, reply *wire.ReplicaMessage, now time.Time) error {
	credentials, key := c.server.credentials.Load(), serving.ActiveKey
	if err := checkServingKeys(serving, credentials, now); err != nil {
		return err
	}
	if epoch.Version > c.memberListVersion.Load() {
		c.queueMemberListUpdates(serving)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueBinding(credentials, key, false)
	if !c.hasSentEpoch(&epoch.Digest) {
		copy(c.sentEpochs[1:], c.sentEpochs[:])
		c.sentEpochs[0] = epoch.Digest
		c.queueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}})
	}
	c.queueMessage(reply)
	return nil
}

func (c *clientConn) hasSentEpoch(digest *wire.Digest) bool {
	for index := range c.sentEpochs {
		if c.sentEpochs[index] == *digest {
			return true
		}
	}
	return false
}

func (c *clientConn) queueRefusal(requestID uint64, cause error) {
	refusal := buildRefusal(cause)
	c.server.monitor.recordRefusal(refusal.Reason, cause)
	c.queueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Refusal{Refusal: refusal}})
}

// queueMessage closes the connection of a client that does not read, so no reply is lost silently.
func (c *clientConn) queueMessage(message *wire.ReplicaMessage) {
	if c.conn.Queue(message) != nil {
		c.conn.Close()
	}
}

// flushSet collects the connections that a background goroutine has queued replies on, so that
// each gets one write.
type flushSet map[*clientConn]struct{}

func (s flushSet) add(client *clientConn) { s[client] = struct{}{} }

func (s flushSet) flushAll() {
	for client := range s {
		client.conn.Flush()
	}
	clear(s)
}
