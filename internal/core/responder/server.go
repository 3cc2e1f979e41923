// Package responder is a member's side of the request path: channels, sessions, answers and notices.
// docs/internals/request-path.md has the rules.
//
// It has no I/O, clock or goroutine. A Server is shared by a few Loops, each with its own Links. A Loop answers small
// reads in its own turns. All other work runs as jobs on the driver's workers, which post their results to the Loop.
// The methods of a Loop and its Links belong to one goroutine, and all others are safe for concurrent use.
package responder

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// TickInterval is how often the driver calls Server.HandleTick.
	TickInterval = 100 * time.Millisecond
	// maxPendingRoundBytes lets a later round of every slot of a link wait.
	maxPendingRoundBytes = exchange.SlotCount * accounting.PendingOverheadBytes
	// sessionSignatureCapacity covers the proofs that hosts repeat.
	sessionSignatureCapacity = 16 << 10
)

// Driver is the process around a Server. Only HandleCall may block, and none may call a Loop or a Link.
type Driver interface {
	GetCredentials() *service.Credentials
	// SubmitRequest passes an event to the node, and reports whether there was space for it.
	SubmitRequest(event node.RequestReceived) bool
	// StartWorker has a worker call RunNextJob until it returns false.
	StartWorker()
	// StartDiskRead calls read, which waits for the disk, apart from the workers.
	StartDiskRead(read func(now time.Time))
	// StartHandshake runs the server's side of TLS. It writes with handshake.Send, and calls handshake.End exactly once,
	// within HandshakeTimeout.
	StartHandshake(handshake *Handshake) channel.Pipe
	// HandleCall runs on a worker, and answers a call for a status, an audit log or a backup. caller is the identity of
	// the session that the call names, or for a status the channel's first. It calls reply exactly once, from any
	// goroutine, with the call's field of a message or with the cause of a refusal.
	HandleCall(control *wire.RequestControl, caller *membership.Identity, reply func(*wire.MemberMessage, error))
	evaluation.Auditor
	RecordRefusal(reason wire.RefusalReason, cause error)
}

// Config describes a Server.
type Config struct {
	Genesis       *membership.Genesis
	Self          int
	Node          service.Node
	Driver        Driver
	ResumptionKey *channel.ResumptionKey
	// IsPrimary is node.Node.IsPrimary.
	IsPrimary func() bool
	// RequestVerifier, if not nil, is the one that Node.AdmitRequest uses.
	RequestVerifier *signature.Verifier
	// Watches gets the node's changes from the driver, which also calls RunHintRound when it asks for a round.
	Watches *watching.Tracker
	// Counters is not nil.
	Counters *service.Counters
	// WorkerCount bounds the jobs that run at once.
	WorkerCount int
	// ChannelLimit bounds the channels that have had a session.
	ChannelLimit int
	// ExtraReadCost is added to the estimated CPU time of each read, for a simulated core that is slower.
	ExtraReadCost time.Duration
	// GetClockSteps is nil if the driver's times have monotonic readings. Otherwise it returns the sum of the wall clock's
	// steps since NewServer.
	GetClockSteps func() time.Duration
	// ObserveRequest, if not nil, runs on a loop.
	ObserveRequest func(service.FinishedRequest)
}

// Server is the state that a member's loops share.
type Server struct {
	config    Config
	node      service.Node
	startTime time.Time
	isLeaving atomic.Bool
	// announcement is nil unless the member is about to use other keys.
	announcement atomic.Pointer[announcement]

	scheduler         *scheduling.Scheduler
	accounts          *accounting.Index
	rates             accounting.Rates
	companies         [wire.MaxMemberCount]company
	channels          channelTable
	eviction          evictionState
	writes            writeTracker
	sessionSignatures *signature.Verifier
	// pauses has the times for which a loop has not run.
	pauses delayWindow
	// diskEvaluators holds the idle ones of type *evaluator.
	diskEvaluators sync.Pool

	// readStateCount counts the calls of HandleReadStateChange.
	readStateCount atomic.Uint64
	loops          []*Loop
	// announcedStepCount belongs to HandleTick.
	announcedStepCount int
}

// company holds what a member's gateways and hosts share besides their accounts.
type company struct {
	// These pay for the rows on the company's links that no identity pays for: those of channels that have had no
	// session, the writes without a channel, and later rounds. A flood of one kind so stops no other.
	strangers, unknownChannels, rounds *accounting.Account
	// strangerChannels counts the handshakes on the company's links, and their channels until the first session.
	strangerChannels accounting.Quota
	strangerWrites   writeAllowance
	unverifiedWrites submission.UnverifiedWrites
	diskReadCount    atomic.Int64
	// delays has the times for which rows of the company's links have waited for a loop.
	delays delayWindow
	usage  usageCounters
}

// NewServer returns a Server without loops.
func NewServer(config Config, now time.Time) *Server {
	s := &Server{config: config, node: config.Node, startTime: now}
	s.sessionSignatures = signature.NewVerifier(sessionSignatureCapacity)
	s.scheduler = scheduling.New(config.WorkerCount, config.Driver.StartWorker)
	s.accounts = accounting.NewIndex(s.scheduler, config.ChannelLimit)
	s.accounts.ExtendAccount = func(*accounting.Account) accounting.Extension { return &delayWindow{} }
	for member := range s.companies {
		owner, links := &s.companies[member], accounting.NewGroup(s.accounts.Companies[member].Jobs)
		newAccount := func() *accounting.Account {
			created := links.NewAccount(member)
			created.Extension = &delayWindow{}
			return created
		}
		owner.strangers, owner.unknownChannels, owner.rounds = newAccount(), newAccount(), newAccount()
		owner.rounds.PendingBytes.Limit = maxPendingRoundBytes
		owner.strangerChannels.Limit = maxStrangersPerCompany
	}
	s.writes.initialize()
	s.diskEvaluators.New = func() any { return s.newEvaluator() }
	return s
}

// getUptime converts now to a value without a pointer, which no step of the wall clock changes.
func (s *Server) getUptime(now time.Time) time.Duration {
	if s.config.GetClockSteps != nil {
		now = now.Add(-s.config.GetClockSteps())
	}
	return now.Sub(s.startTime)
}

// StartLeaving makes the server refuse new reads and writes, so that clients move on before the replica stops.
func (s *Server) StartLeaving() { s.isLeaving.Store(true) }

// ChargeRequest is accounting.Rates.ChargeRequest.
func (s *Server) ChargeRequest(identity *membership.Identity, cost int, now time.Time) error {
	return s.rates.ChargeRequest(identity, cost, now)
}

// HandleTick ends the waits, sessions and channels that have expired, and follows the quotas and the member list. Its
// calls must not overlap.
func (s *Server) HandleTick(now time.Time) {
	s.expireWrites(now)
	s.rates.ReloadQuotas(s.node, now)
	s.announceMemberList()
	s.expireChannels(now)
	s.accounts.RemoveIdleAccounts()
}

// HandleReadStateChange follows node.Effects.HasReadStateChanged. It only wakes the loops that hold a read which can
// now be answered, so the node's goroutine may call it.
func (s *Server) HandleReadStateChange() {
	s.readStateCount.Add(1)
	executed := s.node.GetExecutedSequence()
	for _, loop := range s.loops {
		if loop.awaitedSequence.Load() <= executed {
			loop.wake()
		}
	}
}

// job is one piece of work for the workers.
type job interface {
	// runTurn reports whether the job needs another turn.
	runTurn(worker *Worker) (isUnfinished bool)
}

// Worker holds the state of one worker between calls of RunNextJob.
type Worker struct {
	scheduling.Worker
	now        time.Time
	unfinished scheduling.Job
	evaluator  *evaluator
}

// GetTime returns the start of the worker's job.
func (w *Worker) GetTime() time.Time { return w.now }

// RunNextJob charges the time since its previous call to that call's job, and runs the next one. It returns false if
// none waits, and the worker is then idle until the next Driver.StartWorker.
func (s *Server) RunNextJob(worker *Worker, now time.Time) bool {
	next, hasJob := s.scheduler.TakeNextJob(&worker.Worker, worker.unfinished, now).(job)
	worker.now, worker.unfinished = now, nil
	if hasJob && next.runTurn(worker) {
		worker.unfinished = next
	}
	return hasJob
}

// jobFunc is a job. It takes the worker as its source of the time.
type jobFunc func(turn watching.Effects) (isUnfinished bool)

func (f jobFunc) runTurn(worker *Worker) bool { return f(worker) }
