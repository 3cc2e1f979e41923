package connpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadResult is a verified answer (R3), whatever its code.
type ReadResult struct {
	Result     *wire.QueryResult
	LastChange uint64
	Epoch      *membership.Epoch
}

// Read returns the answer on which q replicas agree. It retries until ctx ends, and then returns
// ErrNoQuorum.
func (s *Session) Read(ctx context.Context, query *wire.Query) (ReadResult, error) {
	return s.pool.runRead(ctx, readRequest{session: s, query: query})
}

// ReadAll is Read for several queries, which share frames. Each answer may be as of another state.
func (s *Session) ReadAll(ctx context.Context, queries []*wire.Query) (results []ReadResult, err error) {
	requests, results := make([]readRequest, len(queries)), make([]ReadResult, len(queries))
	for index, query := range queries {
		requests[index] = readRequest{session: s, query: query}
	}
	for index, outcome := range s.pool.driver.readAll(ctx, requests) {
		if results[index], err = s.pool.decodeRead(outcome.encodedResult, outcome.err); err != nil {
			break
		}
	}
	return results, err
}

// ReadAsEach is Read of one query by each of sessions, which must be p's. The reads share frames.
func (p *Pool) ReadAsEach(ctx context.Context, sessions []*Session, query *wire.Query) ([]ReadResult, []error) {
	requests := make([]readRequest, len(sessions))
	for index, session := range sessions {
		requests[index] = readRequest{session: session, query: query}
	}
	results, errs := make([]ReadResult, len(sessions)), make([]error, len(sessions))
	for index, outcome := range p.driver.readAll(ctx, requests) {
		results[index], errs[index] = p.decodeRead(outcome.encodedResult, outcome.err)
	}
	return results, errs
}

func (p *Pool) runRead(ctx context.Context, request readRequest) (ReadResult, error) {
	return p.decodeRead(p.driver.read(ctx, request))
}

func (p *Pool) decodeRead(read encodedResult, err error) (ReadResult, error) {
	if errors.Is(err, hostapi.ErrHistoryChanged) {
		return ReadResult{}, fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	if err != nil {
		return ReadResult{}, err
	}
	encoded := read.encoded
	if read.isShared { // The caller's value aliases the result, and must retain neither other values nor padding.
		encoded = bytes.Clone(encoded)
	}
	result, err := wire.DecodeQueryResult(encoded)
	if err != nil {
		return ReadResult{}, fmt.Errorf("decode the result on which a quorum agrees: %w", err)
	}
	p.rewind.observeResult(result)
	return ReadResult{Result: result, LastChange: read.lastChange, Epoch: read.epoch}, nil
}

// HasReadInTransit reports that reads are delayed by the bandwidth of a link, and not by an outage. The caller has
// had no answer since waitStartTime.
func (p *Pool) HasReadInTransit(waitStartTime time.Time) bool {
	return p.driver.hasReadInTransit(waitStartTime)
}

// withTransferTimeout returns a context that ends at the first multiple of timeout at which no read is in transit, and
// for first reads of watches, at which none has recently waited at the gateway.
func (p *Pool) withTransferTimeout(
	ctx context.Context, timeout time.Duration, hasFirstReads bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startTime := time.Now()
	var checkTransfer func()
	var timer atomic.Pointer[time.Timer]
	checkTransfer = func() {
		if ctx.Err() == nil && (p.HasReadInTransit(startTime) || (hasFirstReads && p.driver.hasQueuedFirstReads(timeout))) {
			timer.Store(time.AfterFunc(timeout, checkTransfer))
		} else {
			cancel(context.DeadlineExceeded)
		}
	}
	timer.Store(time.AfterFunc(timeout, checkTransfer))
	return transferContext{ctx}, func() {
		cancel(nil)
		timer.Load().Stop()
	}
}

// transferContext reports its timeout as a deadline.
type transferContext struct{ context.Context }

func (c transferContext) Err() error {
	if errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}

// DescribeContextEnd matches the context's own error, and only quotes its cause. That may be the error of
// another request, which must not pass for the outcome of this one.
func DescribeContextEnd(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(ctx.Err(), cause) {
		return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
	}
	return ctx.Err()
}
