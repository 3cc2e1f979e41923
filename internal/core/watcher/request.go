package watcher

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Request is subscriptions and reads that should travel together. If it has both, they correspond by index.
type Request struct {
	Subscriptions []Subscription
	Reads         []*Read

	isStart bool
	// checkNumber is that of the last check before a read of changes.
	checkNumber uint64
}

// Subscription asks every member for hints until the watch is in Effects.Unsubscribed.
type Subscription struct {
	Watch *Watch
	// FromSequence is wire.Subscribe.FromSequence.
	FromSequence uint64
}

// Read is one read under R3, which the host does not refuse for its own overload.
type Read struct {
	Session *Session
	// Query is nil for a read of the changes of Watches, each from its entry of Cursors.
	Query   *wire.Query
	Watches []*Watch
	Cursors []Cursor
	// ThroughSequence is wire.Read.ThroughSequence. No member answers as of an earlier block.
	ThroughSequence uint64
	// The driver sets Outcome.
	Outcome

	handle func(*Set, *Read)
}

// Outcome is a verified answer, or the reason for its lack. After ReadTimeout that matches hostapi.ErrNoQuorum.
type Outcome struct {
	Result     *wire.QueryResult
	LastChange uint64
	Epoch      *membership.Epoch
	Err        error
}

// getError also converts a result that is not CODE_OK.
func (o *Outcome) getError() error {
	if o.Err == nil && o.Result.Code != wire.Code_CODE_OK {
		return CodeError{o.Result.Code}
	}
	return o.Err
}

func (o *Outcome) lacksQuorum() bool { return errors.Is(o.Err, hostapi.ErrNoQuorum) }

// NewStartQuery returns the query for a block that q replicas have executed and that no saved write follows.
func NewStartQuery(keyOrPrefix string) *wire.Query {
	changes := &wire.ChangesQuery{KeyOrPrefix: keyOrPrefix, IsStart: true}
	return &wire.Query{Kind: &wire.Query_Changes{Changes: changes}}
}

// GetStartSequence returns the block that a NewStartQuery has found.
func (o *Outcome) GetStartSequence() (uint64, error) {
	if err := o.getError(); err != nil {
		return 0, err
	}
	return o.Result.GetChanges().GetNext().GetSequence() - 1, nil
}

// sendRequest reports that request is not empty.
func (s *Set) sendRequest(request *Request) bool {
	if len(request.Subscriptions)+len(request.Reads) == 0 {
		return false
	}
	s.effects.Requests = append(s.effects.Requests, request)
	return true
}

// HandleResults takes a request whose subscriptions the driver has recorded, and whose reads have their outcomes.
func (s *Set) HandleResults(request *Request) {
	for _, added := range request.Subscriptions {
		added.Watch.subscription, added.Watch.firstCheckNumber, s.setDigest = subscribed, s.checks.lastNumber+1, nil
		if added.Watch.finalErr != nil {
			s.queueControl(&s.ended, added.Watch)
		}
	}
	for _, read := range request.Reads {
		if read.Err == nil {
			s.reads.answerTime = s.now
		}
		read.handle(s, read)
	}
	if s.reads.repetitions.request == request {
		s.endRepetition()
	}
	s.reads.isStarting = s.reads.isStarting && !request.isStart
	if s.reads.changeRequest == request {
		s.reads.changeRequest = nil
	}
}
