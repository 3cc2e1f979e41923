package issuerapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// endpoint is one issuer of a Caller.
type endpoint struct {
	caller  *Caller
	address string
	// admissionPermits holds one element per check in progress.
	admissionPermits chan struct{}
	lastAdmission    atomic.Pointer[admission]

	// mutex also guards the mutable fields of the endpoint's connections.
	mutex sync.Mutex
	// current, unless it is nil, takes all new calls. Any other connection closes with its last user.
	current *connection
	// hasStalled lasts from the stall of a connection until the next message on any.
	hasStalled, isClosed bool
}

// close closes the connection as soon as its calls have ended.
func (e *endpoint) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	if e.current != nil {
		e.current.retire()
	}
}

// callIssuer returns call.resultCount results, or the failure of the whole call.
func (e *endpoint) callIssuer(ctx context.Context, call pendingCall) ([]*wire.IssuerResult, error) {
	response, isReused, err := e.exchangeOnAnyConnection(ctx, call)
	if isReused && errors.As(err, &connectionError{}) { // A restart of the issuer may have closed it before the call.
		response, _, err = e.exchangeOnAnyConnection(ctx, call)
	}
	switch {
	case errors.Is(err, ErrUntrusted), errors.Is(err, ErrInvalid), errors.Is(err, ErrDenied):
		return nil, err
	case errors.As(err, &admissionError{}):
		return nil, fmt.Errorf("%w; issuer_address=%s", err, e.address)
	case err != nil:
		return nil, fmt.Errorf("%w: address=%s: %w", ErrUnavailable, e.address, err)
	case response.Failure != nil:
		return nil, decodeFailure(response.Failure)
	case len(response.Results) != call.resultCount:
		return nil, fmt.Errorf("%w: %d results, expected %d", ErrUnavailable, len(response.Results), call.resultCount)
	}
	return response.Results, nil
}

// exchangeOnAnyConnection also makes the call on a new connection if the first one stalls. The first attempt keeps all
// its time, which a slow link or issuer needs, and only its failure is final.
func (e *endpoint) exchangeOnAnyConnection(
	ctx context.Context, call pendingCall,
) (response *wire.IssuerResponse, isReused bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	first, isReused := e.acquireConnection(call)
	defer first.release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var repeated atomic.Pointer[wire.IssuerResponse]
	defer context.AfterFunc(first.untilStall, func() {
		if response := e.repeatExchange(ctx, call); response != nil {
			repeated.Store(response)
			cancel()
		}
	})()
	if response, err = first.exchange(ctx, call); err != nil && repeated.Load() != nil {
		return repeated.Load(), isReused, nil
	}
	return response, isReused, err
}

// repeatExchange returns nil if ctx ends without a response.
func (e *endpoint) repeatExchange(ctx context.Context, call pendingCall) *wire.IssuerResponse {
	for e.caller.retries.Acquire(ctx) == nil && ctx.Err() == nil {
		next, _ := e.acquireConnection(call)
		attemptContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(next.untilStall, cancel)
		response, err := next.exchange(attemptContext, call)
		stop()
		cancel()
		next.release()
		if err == nil {
			return response
		}
	}
	return nil
}

// acquireConnection returns the current connection, which may still be dialing. The caller must release it. isReused
// reports one on which the issuer has answered before.
func (e *endpoint) acquireConnection(call pendingCall) (acquired *connection, isReused bool) {
	members := e.getMembers()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.current != nil && e.current.isOutdated(members) {
		e.current.retire()
	}
	if acquired = e.current; acquired == nil {
		// A host that an issuer has answered has its channels already, so it needs no pacing.
		isNewHost := !call.admissionTime.IsZero() && !e.caller.hasAnswer.Load()
		acquired = e.startConnection(members, isNewHost)
	}
	if !e.isClosed {
		e.current = acquired
	}
	acquired.userCount++
	return acquired, acquired.hasAnswer
}

func (e *endpoint) getMembers() *membership.MemberList {
	if e.caller.config.GetMembers != nil {
		return e.caller.config.GetMembers()
	}
	return e.caller.config.Members
}
