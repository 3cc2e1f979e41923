package connpool

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/clientcore"
	"github.com/rivenmoor/heptad/internal/membership"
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

// runRead takes isExempt as clientcore.Host.StartRead does.
func (s *Session) runRead(ctx context.Context, read *clientcore.Read, isExempt bool) (ReadResult, error) {
	pool, owner := s.pool, acquireWaiter(ctx)
	defer owner.release()
	read.Owner = owner
	now := pool.lockHost()
	err := s.CheckOpen()
	if err == nil {
		err = pool.host.StartRead(now, s.core, read, isExempt)
	}
	if err != nil {
		pool.mutex.Unlock()
		return ReadResult{}, err
	}
	pool.unlockHost(now)
	if err := pool.waitForCompletion(owner, &read.Operation, func() error {
		return fmt.Errorf("%w: %w (matching replies: %d; %s)", ErrNoQuorum, DescribeContextEnd(ctx), pool.host.CancelRead(read), pool.host.DescribeMembers())
	}); err != nil {
		return ReadResult{}, err
	}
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
	return ReadResult{Result: result, LastChange: read.LastChange, Epoch: read.Epoch}, nil
}
