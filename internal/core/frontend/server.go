// Package frontend is the side of a replica that faces clients: sessions, bindings, frames of reads,
// waiting writes, and the scheduler that shares the CPU among them.
//
// It has no I/O, clock or goroutine. Its driver passes in messages and the time, runs its jobs on a fixed
// number of workers, and flushes the connections in Effects. Every method is safe for concurrent use.
package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// TickInterval is how often the driver calls HandleTick.
const TickInterval = 100 * time.Millisecond

// hostProofCacheCapacity covers the hosts that open further sessions at about the same time.
const hostProofCacheCapacity = 16 << 10

// Driver is the process around a Server. No method may block, or call the Server.
type Driver interface {
	GetCredentials() *service.Credentials
	// SubmitRequest passes an event to the node, and reports whether there was space for it.
	SubmitRequest(event node.RequestReceived) bool
	// StartWorker has a worker call RunNextJob until it returns false.
	StartWorker()
	// StartDiskRead calls read, which waits for the disk, apart from the workers.
	StartDiskRead(read func())
	evaluation.Auditor
	RecordRefusal(reason wire.RefusalReason, cause error)
}

// Sender is the sending half of a channel, as *terminator.Channel documents it.
type Sender interface {
	Queue(messages ...wire.Encodable) error
	Flush()
	GetQueuedBytes() int
	GetBufferedBytes() int
	Close()
}

// Flusher is a Sender, or a link that carries the channels of many.
type Flusher interface{ Flush() }

// Effects holds the time of a call, and collects the connections on which it queued messages.
type Effects struct {
	Now time.Time
	// IsBusy reports that the caller has a backlog of messages. A job then waits for its turn.
	IsBusy  bool
	senders []Flusher
	// unfinishedJob is set by a job that needs another turn.
	unfinishedJob job
	// The job of a paced message sets these. The connection's account may change before the job is charged.
	pacedConnection *Connection
	pacedBudget     *scheduling.TimeBudget
}

// Flush sends what was queued. It skips current, which may be nil, because its reader flushes it by itself.
func (e *Effects) Flush(current Flusher) {
	for _, sender := range e.senders {
		if sender != current {
			sender.Flush()
		}
	}
	clear(e.senders)
	e.senders = e.senders[:0]
}

// GetTime returns Now.
func (e *Effects) GetTime() time.Time { return e.Now }

// queueMessage closes a connection whose other end does not read, so that no message is lost silently.
func (e *Effects) queueMessage(sender Sender, message wire.Encodable) {
	if sender.Queue(message) != nil {
		sender.Close()
	} else {
		e.ScheduleFlush(sender)
	}
}

// ScheduleFlush adds sender to the next Flush.
func (e *Effects) ScheduleFlush(sender Flusher) {
	if count := len(e.senders); count == 0 || e.senders[count-1] != sender {
		e.senders = append(e.senders, sender)
	}
}

// Config describes a Server.
type Config struct {
	// RequestVerifier, if not nil, is the one that Node.AdmitRequest uses.
	RequestVerifier *signature.Verifier
	Genesis         *membership.Genesis
	Self            int
	Node            service.Node
	Driver          Driver
	ResumptionKey   *channel.ResumptionKey
	// WorkerCount bounds the jobs that run at once. The other processors of the replica are left to consensus.
	WorkerCount int
	// RunsJobsInline lets the caller that delivers a message run its job, if a worker is idle and nothing waits.
	RunsJobsInline bool
	// ConnectionLimit bounds the authenticated connections.
	ConnectionLimit int
	// ObserveFrame, if not nil, must not block.
	ObserveFrame func(service.FinishedRequest)
}

// Server is one replica's front end.
type Server struct {
	Counters service.Counters

	config            Config
	node              service.Node
	sessionSignatures *signature.Verifier
	isLeaving         atomic.Bool
	scheduler         *scheduling.Scheduler
	pacingMutex       sync.Mutex
	accounts          accountIndex
	shortage          shortageState
	rates             accounting.Rates
	held              heldFrames
	writes            writeTracker
	keyHints          keyHints
	// evaluators holds the idle ones of type *evaluator.
	evaluators sync.Pool
	// announcedStepCount belongs to HandleTick.
	announcedStepCount int

	connectionMutex sync.RWMutex
	// connections holds the authenticated ones, by their channel IDs.
	connections map[uint64]*Connection
}

// NewServer returns a Server without connections.
func NewServer(config Config, now time.Time) *Server {
	s := &Server{config: config, node: config.Node, connections: map[uint64]*Connection{}}
	s.sessionSignatures = signature.NewVerifier(hostProofCacheCapacity) // All sessions of a connection repeat its host proof.
	s.scheduler = scheduling.New(config.WorkerCount, config.Driver.StartWorker)
	s.accounts.initialize(s.scheduler, config.ConnectionLimit)
	s.writes.initialize()
	s.keyHints.byNamespace = map[string]*namespaceReaders{}
	return s
}

// StartLeaving makes the server refuse new requests, so that clients move on before the replica stops.
func (s *Server) StartLeaving() { s.isLeaving.Store(true) }

// CheckServing returns why the replica cannot bind a client connection now, if it cannot.
func (s *Server) CheckServing(serving *node.ServingState, now time.Time) error {
	return s.config.Driver.GetCredentials().CheckServing(serving, now)
}

// ChargeRequest is accounting.Rates.ChargeRequest.
func (s *Server) ChargeRequest(identity *membership.Identity, cost int, now time.Time) error {
	return s.rates.ChargeRequest(identity, cost, now)
}

// HandleTick ends the waits that have lasted too long, and follows the quotas.
func (s *Server) HandleTick(effects *Effects) {
	s.HandleReadStateChange(effects.Now)
	s.expireWaiters(effects)
	s.unblockWrites()
	s.rates.ReloadQuotas(s.node, effects.Now)
	s.announceMemberList()
	s.closeBufferingConnections()
	s.closeRevokedConnections(effects.Now)
	s.accounts.RemoveIdleAccounts()
}
