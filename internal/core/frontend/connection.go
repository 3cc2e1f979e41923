package frontend

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxQueuedFrames is the window that a replica enforces: it reads no further from a connection with
	// so many frames that wait for a worker.
	maxQueuedFrames = 16
	// A watch check counts as watchCheckWeight frames. It does not block the connection, so no read waits for its turn.
	watchCheckWeight = maxQueuedFrames / 4
	// maxFailedAuthentications bounds the signature checks that a stranger gets per handshake.
	maxFailedAuthentications = 16
	// maxUnqueuedResumptions cost together about as much as the connection's handshake.
	maxUnqueuedResumptions = 128
	// Each queued resumption allows resumptionsPerTurn more, which cost together less than one full proof.
	resumptionsPerTurn = 8
	// maxInlineBytes keeps a large frame from delaying the messages that its caller delivers next.
	maxInlineBytes = 4 << 10
	// A queued request retains its message, but the queue budgets only for the request.
	maxWriteEnvelopeBytes = 64
	// A message counts as one more frame of the window per bytesPerFrame.
	bytesPerFrame = 64 << 10
	// A client gets a pong per progressPongInterval in which parts of one message arrive.
	progressPongInterval = 250 * time.Millisecond
)

// Client is the driver's side of a client connection.
type Client interface {
	// Resume reports that Connection.IsBlocked may now return false.
	Resume()
	// EndAuthentication reports the identity of the first open session. The connection's reader is blocked meanwhile.
	EndAuthentication(identity *membership.Identity)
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
	id       uint64

	// queuedWeight counts the messages that wait for a worker. One that must precede the next counts as maxQueuedFrames.
	queuedWeight atomic.Int32
	// resumeTime is nil until the connection's first read delay.
	resumeTime atomic.Pointer[time.Time]
	pacing     pacingState
	// memberListVersion is the latest that the client has stated or was sent (R7).
	memberListVersion atomic.Uint64
	isClosed          atomic.Bool

	// These change only with the first session, before any job that depends on them.
	account                   *account
	firstIdentity             *membership.Identity
	isReserved                bool
	failedAuthenticationCount int
	// These belong to HandleMessage.
	unqueuedResumptionCount int
	// pongTime is when the next pong is due, or zero between messages.
	pongTime time.Time

	// clientMutex keeps a watch check from overlapping later calls of the client.
	clientMutex sync.Mutex

	// mutex keeps a binding and an epoch record ahead of the replies that depend on them.
	mutex        sync.Mutex
	sessions     sessionTable
	sentBindings [wire.RetainedBindingCount]bindingChains // Newest first.
	sentEpochs   [wire.RetainedEpochCount]wire.Digest     // Newest first.
	// recentFrames is indexed by the parity of a frame's number.
	recentFrames [2]frameTable

	// hintedNamespaces belongs to keyHints. The oldest is first.
	hintedNamespaces []hintedNamespace
}

// Accept returns a connection without a session.
func (s *Server) Accept(sender Sender, exporter channel.Exporter, client Client) *Connection {
	return &Connection{
		server: s, sender: sender, client: client, exporter: exporter, id: exporter.DeriveChannelID(), account: s.accounts.anonymous,
		pacing: pacingState{allowance: newPacingAllowance()},
	}
}

// IsBlocked reports that the driver must neither deliver a message nor call Close until Client.Resume.
func (c *Connection) IsBlocked() bool { return c.queuedWeight.Load() >= maxQueuedFrames }

// messageJob is one message of a client.
type messageJob struct {
	connection *Connection
	message    wire.ClientMessage
	// refusal, if set, is the whole reply. A refusal waits its turn too, so that it cannot be had faster than an answer.
	refusal     error
	weight      int32
	isPaced     bool
	unverified  *submission.UnverifiedWrite
	arrivalTime time.Time
	// quota holds byteCount until the job has run, unless the job takes that over.
	quota     *accounting.Quota
	byteCount int
}

// HandleProgress reports a part of the next message. The client's pings wait behind that message, and only this
// end knows whether it moves.
func (c *Connection) HandleProgress(effects *Effects) {
	if effects.Now.Before(c.pongTime) {
		return
	}
	if !c.pongTime.IsZero() {
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}, effects)
	}
	c.pongTime = effects.Now.Add(progressPongInterval)
}

// HandleMessage retains encoded. The driver calls it for one message of a connection at a time.
func (c *Connection) HandleMessage(encoded []byte, effects *Effects) {
	job := &messageJob{connection: c, weight: maxQueuedFrames, arrivalTime: effects.Now, quota: &c.account.PendingBytes}
	class := scheduling.OtherRequests
	c.pongTime = time.Time{}
	if err := wire.DecodeBounded(encoded, &job.message); err != nil {
		job.refusal = fmt.Errorf("%w: %w", service.ErrInvalidMessage, err)
	}
	if job.refusal == nil && len(encoded) <= maxInlineBytes && c.resumeSessionAtOnce(job.message.RequestId, job.message.GetOpenSession(), effects) {
		return
	}
	read, write := job.message.GetRead(), job.message.GetWrite()
	switch byteCount := len(encoded) + accounting.PendingOverheadBytes; {
	case job.refusal != nil:
	case read == nil && write == nil:
		if job.message.GetWatchCheck() != nil && c.firstIdentity != nil && len(encoded) <= accounting.PendingOverheadBytes {
			job.weight = watchCheckWeight
		}
	case c.firstIdentity == nil:
		job.refusal = service.ErrNoSession
	case write != nil && len(encoded) > len(write)+maxWriteEnvelopeBytes:
		job.refusal = fmt.Errorf("%w: %d bytes besides the request, limit %d", service.ErrInvalidMessage,
			len(encoded)-len(write), maxWriteEnvelopeBytes)
	case !job.quota.Acquire(byteCount):
		// A write keeps the weight that blocks its connection, as it would while it waits for its quota.
		if blockedBytes := &c.account.blockedWriteBytes; write != nil && blockedBytes.Acquire(byteCount) {
			job.quota, job.byteCount, class = blockedBytes, byteCount, scheduling.NewBulkWrites
			break
		}
		job.refusal = service.ErrTooManyPending
		c.chargeRefusedBytes(len(encoded), effects.Now)
	default:
		if job.weight, job.byteCount, class = int32(1+len(encoded)/bytesPerFrame), byteCount,
			scheduling.NewReads; write != nil || read.IsKeyCheck {
			class = scheduling.NewWrites
		}
		switch isRepeated := read != nil && c.isRepeatedFrame(read.Number); {
		case read != nil && read.IsBulk():
			if class = scheduling.NewBulkReads; isRepeated {
				class = scheduling.AdmittedBulkReads
			}
		case isRepeated: // It must be answered while its floor is in the history.
			class = scheduling.AdmittedReads
		case len(write) > bytesPerFrame:
			class = scheduling.NewBulkWrites
		}
	}
	if job.refusal != nil {
		job.message.Body = nil // It is not charged for.
	}
	if read == nil && write == nil && len(encoded) > bytesPerFrame { // It is padded or undecodable.
		c.chargeRefusedBytes(len(encoded), effects.Now)
	}
	if job.refusal == nil && write != nil && c.server.config.RequestVerifier != nil {
		job.unverified = c.account.company.unverifiedWrites.AddWrite(write, c.account.Account)
	}
	c.pacing.recordArrival()
	c.queuedWeight.Add(job.weight)
	switch flow := c.account.GetFlow(class); {
	case job.weight == maxQueuedFrames, class == scheduling.OtherRequests,
		read != nil && read.IsBulk(), len(encoded) > maxInlineBytes:
		c.server.submitJob(job, flow, nil)
	default:
		c.server.submitJob(job, flow, effects)
	}
}

func (j *messageJob) run(effects *Effects) {
	c, err := j.connection, j.refusal
	j.isPaced = c.pacing.overrunCount.Load() > 0 || j.message.GetRead() == nil && j.message.GetWrite() == nil
	if err == nil {
		err = j.handleBody(effects)
	}
	if j.isPaced {
		effects.pacedConnection, effects.pacedBudget = c, c.account.pacedTime
	}
	if errors.Is(err, state.ErrAdmissionUnfinished) {
		effects.unfinishedJob = j
		return
	}
	c.pacing.recordCompletion()
	if err != nil {
		c.QueueRefusal(j.message.RequestId, err, effects)
	}
	if c.firstIdentity != nil {
		c.queueMemberListUpdates(c.server.node.GetServingState(), effects)
	} else if c.sender.Flush(); c.failedAuthenticationCount >= maxFailedAuthentications {
		c.sender.Close()
	}
	j.quota.Release(j.byteCount)
	c.releaseWeight(j.weight)
}

func (c *Connection) releaseWeight(released int32) {
	if weight := c.queuedWeight.Add(-released); weight < maxQueuedFrames && weight+released >= maxQueuedFrames {
		c.client.Resume()
	}
}

// handleBody returns the reason for a refusal.
func (j *messageJob) handleBody(effects *Effects) error {
	c, requestID, queueDelayMs := j.connection, j.message.RequestId, uint32(max(0, effects.Now.Sub(j.arrivalTime).Milliseconds()))
	switch body := j.message.Body.(type) {
	case *wire.ClientMessage_Read:
		frame := &frameJob{connection: c, frame: body.Read, requestID: requestID, queueDelayMs: queueDelayMs, isPaced: j.isPaced, byteCount: j.byteCount}
		frame.arrivalTime = j.arrivalTime
		j.byteCount, j.isPaced = 0, false
		frame.start(effects)
	case *wire.ClientMessage_Write:
		c.account.company.unverifiedWrites.VerifyBatch(j.unverified, c.server.config.Genesis.ClusterID,
			c.server.config.RequestVerifier)
		return c.handleWrite(writeWaiter{connection: c, requestID: requestID, queueDelayMs: queueDelayMs}, body.Write, effects)
	case *wire.ClientMessage_OpenSession:
		sessionCount := len(c.sessions)
		err := c.openSession(requestID, body.OpenSession, effects)
		j.isPaced = len(c.sessions) <= sessionCount
		if err != nil && c.firstIdentity == nil && !errors.Is(err, errRevokedAccountHolder) { // A correct host may have any number of those.
			c.failedAuthenticationCount++
		}
		return err
	case *wire.ClientMessage_IssuerCheck:
		j.isPaced = c.firstIdentity == nil || !c.account.issuerChecks.AllowN(effects.Now, 1)
		return c.handleIssuerCheck(requestID, body.IssuerCheck, effects)
	case *wire.ClientMessage_CloseSession:
		c.closeSession(body.CloseSession)
	case *wire.ClientMessage_Ping:
		c.QueueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Pong{Pong: true}}, effects)
	case nil:
		return fmt.Errorf("%w: it has no known body", service.ErrInvalidMessage)
	default:
		if c.firstIdentity == nil {
			return service.ErrNoSession
		}
		previousBytes := c.account.SubscriptionBytes.GetUsed()
		c.clientMutex.Lock()
		err := c.client.HandleRequest(&j.message, effects)
		c.clientMutex.Unlock()
		usedBytes := c.account.SubscriptionBytes.GetUsed()
		j.isPaced = usedBytes == previousBytes || !c.account.subscriptionChanges.takeChange(usedBytes, effects.Now)
		return err
	}
	return nil
}

// Close ends the sessions. Frames that wait are not evaluated, and writes are left to finish or time out.
func (c *Connection) Close() {
	c.isClosed.Store(true)
	if c.firstIdentity == nil {
		return
	}
	s := c.server
	s.connectionMutex.Lock()
	if s.connections[c.id] == c {
		delete(s.connections, c.id)
	}
	s.connectionMutex.Unlock()
	for _, entry := range slices.Backward(c.sessions) {
		c.closeSession(entry.number)
	}
	s.keyHints.removeConnection(c)
	s.accounts.ReleaseChannel(c.account.Account, c.isReserved)
}

// ListConnections returns the connections that have a session, in no particular order.
func (s *Server) ListConnections() []*Connection {
	s.connectionMutex.RLock()
	defer s.connectionMutex.RUnlock()
	return slices.Collect(maps.Values(s.connections))
}

// GetIdentity returns nil for a session that is not open or has lapsed.
func (c *Connection) GetIdentity(session uint32, now time.Time) *membership.Identity {
	if reader := c.findReader(session, now); reader != nil {
		return reader.Identity
	}
	return nil
}

// findReader returns nil for a session that is not open or has expired.
func (c *Connection) findReader(session uint32, now time.Time) *evaluation.Reader {
	c.mutex.Lock()
	reader := c.sessions.findReader(session)
	c.mutex.Unlock()
	if !evaluation.IsOpen(reader, now) {
		return nil
	}
	return reader
}

// GetSubscriptionQuota returns that of the connection's identity.
func (c *Connection) GetSubscriptionQuota() *accounting.Quota { return &c.account.SubscriptionBytes }

// clientJob runs one turn of a Client's work, and reports whether it needs another.
type clientJob func(effects watching.Effects) (isUnfinished bool)

func (j clientJob) run(effects *Effects) {
	if j(effects) {
		effects.unfinishedJob = j
	}
}

// SubmitJob has workers call runTurn, in the share of the connection's identity, until it returns false.
func (c *Connection) SubmitJob(runTurn func(effects watching.Effects) (isUnfinished bool)) {
	c.server.submitJob(clientJob(runTurn), c.account.GetFlow(scheduling.OtherRequests), nil)
}

// QueueMessage queues a message that needs no binding.
func (c *Connection) QueueMessage(message *wire.ReplicaMessage, effects *Effects) {
	effects.queueMessage(c.sender, message)
}

// QueueRefusal queues the reason for which a request gets no other reply.
func (c *Connection) QueueRefusal(requestID uint64, cause error, effects *Effects) {
	// Closing a connection frees nothing in the request queue, which also refuses writes after every start.
	if errors.Is(cause, service.ErrOverloaded) && !errors.Is(cause, service.ErrNotQueued) {
		c.server.shortage.recordRefusal(effects.Now)
	}
	refusal := service.BuildRefusal(cause)
	c.server.config.Driver.RecordRefusal(refusal.Reason, cause)
	// A stranger's invalid proof may be for another cluster, whose client would drop the refusal with the binding.
	if refusal.Reason.NeedsBinding() && (c.firstIdentity != nil || refusal.Reason == wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED) {
		c.bindIfServing(effects)
	}
	c.QueueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Refusal{Refusal: refusal}}, effects)
}
