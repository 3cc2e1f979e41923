package frontend

import (
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/relay"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Limits of the messages between a relay and a member.
const (
	MaxRelayRequestBytes  = wire.MaxReadFrameBytes + 1<<10
	MaxRelayResponseBytes = wire.MaxFrameLength*(wire.StatementSize+1) + 1<<10
)

// relayRequestOverheadBytes is about the size of a request to a member apart from its reads.
const relayRequestOverheadBytes = 128

func (j *frameJob) getRelayedBytes() int { return len(j.frame.Reads) + relayRequestOverheadBytes }

// relayState connects the relay's core with connections and jobs.
type relayState struct {
	mutex sync.Mutex
	core  *relay.Relay
	links [wire.MaxMemberCount]Sender
	// batch holds the frames that wait for pacer.
	batch []queuedJob
	pacer quorum.Pacer
	// timerDeadline is that of the pending call of HandleTimer, or zero.
	timerDeadline time.Time
}

// startRelay retains this replica's answer until those of the other members have arrived.
func (s *Server) startRelay(job *frameJob, answer *wire.FrameAnswer, effects *Effects) {
	if !job.connection.account.pendingBytes.Acquire(len(answer.Results)) {
		job.replyToClient(nil, errTooManyPending, effects)
		return
	}
	job.byteCount += len(answer.Results)
	if job.isPaced && job.connection.GetReadDelay(effects.Now) > 0 || !job.connection.account.relayedBytes.Acquire(job.getRelayedBytes()) {
		job.replyToClient([]*wire.FrameAnswer{answer}, nil, effects) // The client asks the others directly.
		return
	}
	frame := relay.Frame{Message: job.frame, OwnAnswer: answer, Members: job.epoch.MemberList, Company: job.connection.firstIdentity.Member, IsCostly: job.isCostly, Owner: job}
	s.relay.mutex.Lock()
	s.relay.core.StartFrame(effects.Now, frame, &effects.relay)
	s.unlockRelay(effects)
}

// unlockRelay releases the mutex and carries out the core's effects. Requests are queued under the mutex,
// so that each belongs to the connection that the core believes to be open.
func (s *Server) unlockRelay(effects *Effects) {
	state, pending := &s.relay, &effects.relay
	for _, request := range pending.Requests {
		if request.Member != s.config.Self {
			effects.queueMessage(state.links[request.Member], request.Message)
			continue
		}
		origin := request.Owner.(*frameJob)
		request.Message.Frame.IncludesResults = true
		job := &frameJob{connection: origin.connection, frame: request.Message.Frame, readsDigest: origin.readsDigest, request: request.Message, origin: origin}
		job.arrivalTime = effects.Now
		s.scheduler.submitJob(job, job.getAdmittedFlow(), nil)
	}
	// A timer that is too early costs one call, and moving it after every frame would cost more.
	if deadline := state.getDeadline(effects.Now); !deadline.IsZero() && (state.timerDeadline.IsZero() || deadline.Before(state.timerDeadline)) {
		state.timerDeadline = deadline
		s.config.Driver.ScheduleTimer(deadline)
	}
	state.mutex.Unlock()
	for _, completion := range pending.Completions {
		job := completion.Owner.(*frameJob)
		job.connection.account.relayedBytes.Release(job.getRelayedBytes())
		job.replyToClient(completion.Answers, nil, effects)
	}
	clear(pending.Requests)
	clear(pending.Completions)
	pending.Requests, pending.Completions = pending.Requests[:0], pending.Completions[:0]
}

// HandleTimer answers Driver.ScheduleTimer.
func (s *Server) HandleTimer(effects *Effects) {
	s.relay.mutex.Lock()
	s.relay.timerDeadline = time.Time{}
	s.relay.core.HandleTimer(effects.Now, &effects.relay)
	s.unlockRelayAndStartBatch(effects)
}

// SetRelayLink takes the connection on which this replica relays to another member, or nil when it has ended.
func (s *Server) SetRelayLink(member int, link Sender, effects *Effects) {
	s.relay.mutex.Lock()
	if s.relay.links[member] = link; link != nil {
		s.relay.core.HandleConnected(member)
	} else {
		s.relay.core.HandleDisconnected(effects.Now, member, &effects.relay)
	}
	s.unlockRelay(effects)
}

// HandleRelayResponse takes and retains a message from the link to member.
func (s *Server) HandleRelayResponse(member int, encoded []byte, effects *Effects) error {
	parts := &struct { // One allocation for both.
		wire.RelayResponse
		answer wire.FrameAnswer
	}{}
	parts.Answer = &parts.answer
	if err := wire.DecodeBounded(encoded, &parts.RelayResponse); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMessage, err)
	}
	if len(parts.answer.Statements) == 0 {
		parts.Answer = nil
	}
	s.relay.mutex.Lock()
	s.relay.core.HandleResponse(effects.Now, member, &parts.RelayResponse, &effects.relay)
	s.unlockRelay(effects)
	return nil
}

// HandleRelayRequest takes and retains a message from another member's relay, and responds on channel.
// That connection carries no authority, because each ticket proves itself.
func (s *Server) HandleRelayRequest(channel Sender, encoded []byte, effects *Effects) error {
	parts := &struct { // One allocation for all.
		frameJob
		request wire.RelayRequest
		frame   wire.ReadFrame
	}{}
	job, request := &parts.frameJob, &parts.request
	request.Frame, job.request, job.frame, job.channel = &parts.frame, request, &parts.frame, channel
	job.arrivalTime = effects.Now
	if err := wire.DecodeBounded(encoded, request); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMessage, err)
	}
	job.frame.IncludesResults, job.readsDigest = false, job.frame.ComputeReadsDigest()
	s.connectionMutex.RLock()
	job.connection = s.connections[request.ConnectionId]
	s.connectionMutex.RUnlock()
	// The client pays for its own bytes only, so that a relay cannot spend its quota with padding.
	byteCount := len(job.frame.Reads) + pendingOverheadBytes
	switch c := job.connection; {
	case c == nil:
	case len(job.frame.Reads) == 0 || len(encoded) > byteCount || !c.relayKey.VerifyTicket(job.frame.Number, job.readsDigest, request.Mac):
		s.Counters.InvalidTicketCount.Add(1)
	case !job.takeUse() || !c.account.pendingBytes.Acquire(byteCount):
	default:
		inlineEffects := effects
		if job.byteCount = byteCount; !request.IsCheap || job.frame.IsBulk() {
			inlineEffects = nil
		}
		s.scheduler.submitJob(job, job.getAdmittedFlow(), inlineEffects)
		return nil
	}
	effects.queueMessage(channel, &wire.RelayResponse{Handle: request.Handle, SendTimeNs: request.SendTimeNs})
	return nil
}

// respondToRelay declines if answer is nil. The client then gets the reason when it asks directly.
func (s *Server) respondToRelay(job *frameJob, answer *wire.FrameAnswer, effects *Effects) {
	c, response := job.connection, &wire.RelayResponse{Handle: job.request.Handle, SendTimeNs: job.request.SendTimeNs, Answer: answer}
	if job.origin != nil {
		s.relay.mutex.Lock()
		if answer != nil && s.relay.core.HasFrame(response.Handle) {
			job.origin.epoch = job.epoch
		}
		s.relay.core.HandleResponse(effects.Now, s.config.Self, response, &effects.relay)
		s.unlockRelay(effects)
		return
	}
	c.account.pendingBytes.Release(job.byteCount)
	if answer == nil || c.queueBoundReply(nil, nil, effects) != nil {
		response.Answer = nil
	} else {
		mac := c.relayKey.ComputeAnswerMAC(job.frame.Number, answer)
		answer.Mac = mac[:]
		s.Counters.RelayedReadCount.Add(uint64(answer.GetStatementCount()))
	}
	effects.queueMessage(job.channel, response)
}
