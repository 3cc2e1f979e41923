package kvstore

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// These determine the erasure time in docs/internals/storage.md. A step moves up to minRelocationBytes, so a pass
// writes at most 1 MiB/s.
const (
	erasurePassInterval = 20 * time.Minute
	erasureStepInterval = 4 * time.Second
)

// RunErasure removes deleted and replaced records from the files until ctx ends or the store fails. Commits
// alone reclaim only what saves enough space, and nothing while there are no writes.
func (s *Store) RunErasure(ctx context.Context) {
	steps := time.NewTicker(erasureStepInterval)
	defer steps.Stop()
	// The first pass starts at once. The sweep's position is durable, so restarts cannot postpone its turn.
	var pass erasurePass
	for {
		select {
		case <-steps.C:
		case <-ctx.Done():
			return
		}
		if s.runWrite(func() error { return pass.runStep(s) }) != nil {
			return // The next commit returns the same error.
		}
	}
}

// erasurePass is one full turn of the sweep, which replaces every index file and empties every value file
// that had dead bytes at its start.
type erasurePass struct {
	startTime time.Time
	// lastOldHeader is the newest index file at the start. It is nil between passes.
	lastOldHeader *indexHeader
}

func (p *erasurePass) runStep(s *Store) error {
	switch {
	case s.unloaded != nil: // A commit would replace files that the next start may be able to read.
		return nil
	case p.lastOldHeader == nil && time.Since(p.startTime) >= erasurePassInterval:
		p.startTime, p.lastOldHeader = time.Now(), new(s.getLastHeader())
		return s.values.expireFilesWithDeadBytes()
	case p.lastOldHeader != nil && !s.getLastHeader().supersedes(*p.lastOldHeader):
		return s.runCommit(mvcc.Commit{Batches: func(func([]mvcc.Write, error) bool) {}})
	default:
		p.lastOldHeader = nil
		return s.removeUnusedFiles()
	}
}
