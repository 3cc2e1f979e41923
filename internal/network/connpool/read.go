package connpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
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
	return s.runRead(ctx, &clientcore.Read{Message: wire.Read{Query: query}}, false)
}

// ReadAll is Read for several queries, which share frames. Each answer may be as of another state.
func (s *Session) ReadAll(ctx context.Context, queries []*wire.Query) ([]ReadResult, error) {
	reads, results := make([]*clientcore.Read, len(queries)), make([]ReadResult, len(queries))
	for index, query := range queries {
		reads[index] = &clientcore.Read{Message: wire.Read{Query: query}}
	}
	err := s.runReads(ctx, false, reads...)
	for index := 0; index < len(reads) && err == nil; index++ {
		results[index], err = s.pool.decodeRead(reads[index])
	}
	return results, err
}

// runRead takes isBackground as runReads does.
func (s *Session) runRead(ctx context.Context, read *clientcore.Read, isBackground bool) (ReadResult, error) {
	if err := s.runReads(ctx, isBackground, read); err != nil {
		return ReadResult{}, err
	}
	return s.pool.decodeRead(read)
}

// runReads takes at least one read. A read in the background, for running
// watches, is never refused, and ends after a watchReadTimeout at whose end it is not in transit.
func (s *Session) runReads(ctx context.Context, isBackground bool, reads ...*clientcore.Read) error {
	pool, owner := s.pool, acquireWaiter(ctx)
	defer owner.release()
	owner.pendingCount = len(reads)
	var stopTimer context.CancelFunc
	if isBackground {
		owner.ctx, stopTimer = context.WithTimeout(ctx, watchReadTimeout)
		defer func() { stopTimer() }()
	}
	deadline, _ := ctx.Deadline()
	now := pool.lockHost()
	if err := s.CheckOpen(); err != nil {
		pool.mutex.Unlock()
		return err
	}
	for _, read := range reads {
		read.Owner, read.CallerDeadline = owner, deadline
		pool.host.StartRead(now, s.core, read, isBackground)
	}
	return pool.unlockAndWait(now, owner, func() error {
		if isBackground && ctx.Err() == nil && pool.host.IsReadInTransit(time.Now(), reads[0]) {
			owner.ctx, stopTimer = context.WithTimeout(ctx, watchReadTimeout)
			return nil
		}
		matchCount := 0
		for _, read := range reads {
			if !read.IsDone() {
				matchCount = pool.host.CancelRead(read)
			}
		}
		return fmt.Errorf("%w: %w (matching replies: %d; %s)", ErrNoQuorum, DescribeContextEnd(owner.ctx), matchCount, pool.host.DescribeMembers())
	})
}

// decodeRead takes a read that has completed.
func (p *Pool) decodeRead(read *clientcore.Read) (ReadResult, error) {
	if errors.Is(read.Err, clientcore.ErrHistoryChanged) {
		return ReadResult{}, fmt.Errorf("%w: %w", ErrNoQuorum, read.Err)
	}
	if read.Err != nil {
		return ReadResult{}, read.Err
	}
	encoded := read.Result
	if read.IsResultShared { // The caller's value aliases the result, and must retain neither other values nor a liar's padding.
		encoded = bytes.Clone(encoded)
	}
	result, err := wire.DecodeQueryResult(encoded)
	if err != nil {
		return ReadResult{}, fmt.Errorf("decode the result on which a quorum agrees: %w", err)
	}
	p.rewind.observeResult(result)
	return ReadResult{Result: result, LastChange: read.LastChange, Epoch: read.Epoch}, nil
}

// HasReadInTransit reports that reads are delayed by the bandwidth of a link, and not by an outage. The caller has
// had no answer since waitStartTime.
func (p *Pool) HasReadInTransit(waitStartTime time.Time) bool {
	now := p.lockHost()
	defer p.mutex.Unlock()
	return p.host.HasReadInTransit(now, waitStartTime)
}
