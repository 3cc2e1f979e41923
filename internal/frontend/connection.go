package frontend

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/channel"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxQueuedFrames is the window that a replica enforces: it reads no further from a connection with
	// so many frames that wait for a worker.
	maxQueuedFrames = 16
	// maxFailedAuthentications bounds the signature checks that a stranger gets per handshake.
	maxFailedAuthentications = 16
	// maxUnqueuedResumptions cost together about as much as the connection's handshake.
	maxUnqueuedResumptions = 128
	// maxInlineWriteBytes keeps a large write from delaying the reads behind it on its connection.
	maxInlineWriteBytes = 4 << 10
	// A queued request retains its message, but the queue budgets only for the request.
	maxWriteEnvelopeBytes = 64
	// A request that waits busyDelay for a worker is answered with is_busy.
	busyDelay = 5 * time.Millisecond
	// A message counts as one more frame of the window per bytesPerFrame.
	bytesPerFrame = 64 << 10
	// maxReadDelay is below the time after which a client gives up on a silent connection.
	maxReadDelay = 3 * time.Second
)

// Client is the driver's side of a client connection.
type Client interface {
	// Resume reports that Connection.IsBlocked may now return false.
	Resume()
	// EndAuthentication reports the first open session. The connection's reader is blocked meanwhile.
	EndAuthentication()
	// HandleRequest takes the messages that need the process: statuses, subscriptions, audit logs and
	// backups. It returns the reason for a refusal, and is called for one message at a time.
	HandleRequest(message *wire.ClientMessage, effects *Effects) error
	HandleSessionClosed(session uint32)
}

// Connection is one client connection.
type Connection struct {
	server   *Server
	sender   Sender
	client   Client
	exporter channel.Exporter
	relayKey channel.RelayKey

	// queuedWeight counts the messages that wait for a worker. One that must precede the next counts as maxQueuedFrames.
	queuedWeight atomic.Int32
	// resumeTime is nil until a large request of the connection is refused for lack of space.
	resumeTime atomic.Pointer[time.Time]
	// memberListVersion is the latest that the client has stated or was sent (R7).
	memberListVersion atomic.Uint64

	// These change only with the first session, before any job that depends on them.
	account                   *account
	firstIdentity             *membership.Identity
	isReserved                bool
	failedAuthenticationCount int
	// unqueuedResumptionCount belongs to HandleMessage.
	unqueuedResumptionCount int

	// mutex keeps a binding and an epoch record ahead of the replies that depend on them.
	mutex    sync.Mutex
	sessions map[uint32]*membership.Identity
	// sessionCounts is by identity ID.
	sessionCounts map[string]int
	// certificateCounts is by computeCertificateDigest.
	certificateCounts map[wire.Digest]int
	sentBindings      [wire.RetainedBindingCount]bindingChains // Newest first.
	sentEpochs        [wire.RetainedEpochCount]wire.Digest     // Newest first.
	recentFrames      [recentFrameCount]frameRecord
}

// Accept returns a connection without a session.
func (s *Server) Accept(sender Sender, exporter channel.Exporter, client Client) *Connection {
	return &Connection{server: s, sender: sender, client: client, exporter: exporter, relayKey: exporter.DeriveRelayKey(), account: s.accounts.anonymous}
}

// IsBlocked reports that the driver must neither deliver a message nor call Close until Client.Resume.
func (c *Connection) IsBlocked() bool { return c.queuedWeight.Load() >= maxQueuedFrames }

// GetReadDelay returns how long the driver must wait before it reads the next message; zero or less if it need not.
func (c *Connection) GetReadDelay(now time.Time) time.Duration {
	if resumeTime := c.resumeTime.Load(); resumeTime != nil {
		return resumeTime.Sub(now)
	}
	return 0
}

// chargeRefusedBytes slows the connections whose large requests find no space. Receiving those costs CPU
// before any share applies, so only not reading them bounds it.
func (c *Connection) chargeRefusedBytes(byteCount int, now time.Time) {
	if byteCount > maxInlineWriteBytes {
		reservation := c.account.company.refusedBytes.ReserveN(now, byteCount)
		c.resumeTime.Store(new(now.Add(min(reservation.DelayFrom(now), maxReadDelay))))
		if reservation.DelayFrom(now) > maxReadDelay { // The debt must not outlast the flood.
			reservation.CancelAt(now)
		}
	}
}

// messageJob is one message of a client.
type messageJob struct {
	connection *Connection
	message    wire.ClientMessage
	// refusal, if set, is the whole reply. A refusal waits its turn too, so that it cannot be had faster than an answer.
	refusal     error
	weight      int32
	arrivalTime time.Time
	// quota holds byteCount until the job has run, unless the job takes that over.
	quota     *Quota
	byteCount int
}

// HandleMessage retains encoded. The driver calls it for one message of a connection at a time.
func (c *Connection) HandleMessage(encoded []byte, effects *Effects) {
	job := &messageJob{connection: c, weight: maxQueuedFrames, arrivalTime: effects.Now, quota: &c.account.pendingBytes}
	class, inlineEffects := otherRequests, effects
	if err := wire.DecodeBounded(encoded, &job.message); err != nil {
		job.refusal = fmt.Errorf("%w: %w", ErrInvalidMessage, err)
	}
	if job.refusal == nil && len(encoded) <= maxInlineWriteBytes && c.resumeSessionAtOnce(job.message.RequestId, job.message.GetOpenSession(), effects) {
		return
	}
	read, write := job.message.GetRead(), job.message.GetWrite()
	switch byteCount := len(encoded) + pendingOverheadBytes; {
	case job.refusal != nil || read == nil && write == nil:
	case c.firstIdentity == nil:
		job.refusal = ErrNoSession
	case write != nil && len(encoded) > len(write)+maxWriteEnvelopeBytes:
		job.refusal = fmt.Errorf("%w: %d bytes besides the request, limit %d", ErrInvalidMessage, len(encoded)-len(write), maxWriteEnvelopeBytes)
	case !job.quota.Acquire(byteCount):
		job.refusal = errTooManyPending
		c.chargeRefusedBytes(len(encoded), effects.Now)
	default:
		if job.weight, job.byteCount, class = int32(1+len(encoded)/bytesPerFrame), byteCount, newReads; write != nil || read.IsKeyCheck {
			class = newWrites
		}
		switch isRepeated := read != nil && c.isRepeatedFrame(read.Number); {
		case read != nil && read.IsBulk():
			if class, inlineEffects = newBulkReads, nil; isRepeated {
				class = admittedBulkReads
			}
		case isRepeated: // It must be answered while its floor is in the history.
			class = admittedReads
		case len(write) > maxInlineWriteBytes:
			inlineEffects = nil
		}
	}
	if job.refusal != nil {
		job.message.Body = nil // It is not charged for.
	}
	c.queuedWeight.Add(job.weight)
	c.server.scheduler.submitJob(job, &c.account.flows[class], inlineEffects)
}

func (j *messageJob) run(effects *Effects) {
	c, err := j.connection, j.refusal
	if err == nil {
		err = j.handleBody(effects)
	}
	if err != nil {
		c.QueueRefusal(j.message.RequestId, err, effects)
	}
	if c.firstIdentity != nil {
		c.queueMemberListUpdates(c.server.node.GetServingState(), effects)
	} else if c.sender.Flush(); c.failedAuthenticationCount >= maxFailedAuthentications {
		c.sender.Close()
	}
	j.quota.Release(j.byteCount)
	if weight := c.queuedWeight.Add(-j.weight); weight < maxQueuedFrames && weight+j.weight >= maxQueuedFrames {
		c.client.Resume()
	}
}

// handleBody returns the reason for a refusal.
func (j *messageJob) handleBody(effects *Effects) error {
	c, requestID, isBusy := j.connection, j.message.RequestId, effects.Now.Sub(j.arrivalTime) > busyDelay
	switch body := j.message.Body.(type) {
	case *wire.ClientMessage_Read:
		frame := &frameJob{connection: c, frame: body.Read, requestID: requestID, isBusy: isBusy, arrivalTime: j.arrivalTime, byteCount: j.byteCount}
		j.byteCount = 0
		frame.start(effects)
	case *wire.ClientMessage_Write:
		return c.handleWrite(writeWaiter{connection: c, requestID: requestID, isBusy: isBusy}, body.Write, effects)
	case *wire.ClientMessage_OpenSession:
		err := c.openSession(requestID, body.OpenSession, effects)
		if err != nil && c.firstIdentity == nil {
			c.failedAuthenticationCount++
		}
		return err
	case *wire.ClientMessage_CloseSession:
		c.closeSession(body.CloseSession)
	case *wire.ClientMessage_Ping:
		c.QueueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Pong{Pong: true}}, effects)
	case nil:
		return fmt.Errorf("%w: it has no known body", ErrInvalidMessage)
	default:
		if c.firstIdentity == nil {
			return ErrNoSession
		}
		return c.client.HandleRequest(&j.message, effects)
	}
	return nil
}

// Close ends the sessions. Frames and writes in progress are left to finish or time out.
func (c *Connection) Close() {
	if c.firstIdentity == nil {
		return
	}
	s := c.server
	s.connectionMutex.Lock()
	if id := c.relayKey.ConnectionID; s.connections[id] == c {
		delete(s.connections, id)
	}
	s.connectionMutex.Unlock()
	for _, session := range slices.Sorted(maps.Keys(c.sessions)) {
		c.closeSession(session)
	}
	s.accounts.releaseConnection(c.account, c.isReserved)
}

// ListConnections returns the connections that have a session, in no particular order.
func (s *Server) ListConnections() []*Connection {
	s.connectionMutex.RLock()
	defer s.connectionMutex.RUnlock()
	return slices.Collect(maps.Values(s.connections))
}

// GetIdentity returns nil for a session that is not open or has lapsed.
func (c *Connection) GetIdentity(session uint32, now time.Time) *membership.Identity {
	c.mutex.Lock()
	identity := c.sessions[session]
	c.mutex.Unlock()
	if identity == nil || now.After(identity.NotAfter) {
		return nil
	}
	return identity
}

// GetSubscriptionQuota returns that of the connection's company.
func (c *Connection) GetSubscriptionQuota() *Quota { return &c.account.company.subscriptionBytes }

// QueueMessage queues a message that needs no binding.
func (c *Connection) QueueMessage(message *wire.ReplicaMessage, effects *Effects) {
	effects.queueMessage(c.sender, message)
}

// QueueRefusal queues the reason for which a request gets no other reply.
func (c *Connection) QueueRefusal(requestID uint64, cause error, effects *Effects) {
	refusal := buildRefusal(cause)
	c.server.config.Driver.RecordRefusal(refusal.Reason, cause)
	c.QueueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Refusal{Refusal: refusal}}, effects)
}
