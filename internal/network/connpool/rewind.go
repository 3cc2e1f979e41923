package connpool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// rewindReadTimeout bounds the wait of a write, such as a revocation, for a read that it rarely needs.
const rewindReadTimeout = time.Second

// rewindTracker holds the last block that moved log time backward. After a long step of the clocks, the
// replicas cannot tell a write that does not name it from a replayed one (O8).
type rewindTracker struct {
	sequence atomic.Uint64
	isKnown  atomic.Bool
}

// observeResult takes a verified result. A put's check of its data key thus makes a read of its own unnecessary.
func (r *rewindTracker) observeResult(result *wire.QueryResult) {
	if result.DataKeyStatus == nil && result.Head == nil {
		return
	}
	if result.RewindSequence > r.sequence.Load() {
		r.sequence.Store(result.RewindSequence)
	}
	if !r.isKnown.Load() {
		r.isKnown.Store(true)
	}
}

// loadRewindSequence ignores an error of its read, because an outdated value is safe.
func (s *Session) loadRewindSequence(ctx context.Context) uint64 {
	if !s.pool.rewind.isKnown.Load() {
		ctx, cancel := context.WithTimeout(ctx, rewindReadTimeout)
		defer cancel()
		query := &wire.Query{Kind: &wire.Query_Head{Head: &wire.HeadQuery{}}}
		_, _ = s.pool.runRead(ctx, readRequest{session: s, query: query, isBackground: true})
	}
	return s.pool.rewind.sequence.Load()
}
