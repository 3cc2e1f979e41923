package frontend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
)

const (
	heldFrameTimeout = time.Second
	// maxResumedBatchLength frames share one acquisition of the scheduler's mutex.
	maxResumedBatchLength = 32
)

type heldFrame struct {
	job *frameJob
	// These repeat the job's fields, so that a pass over many frames follows no pointer.
	minSequence uint64
	expiryTime  time.Time
}

// heldFrames wait for a sequence number or for an epoch's hand-over (M2, R5). Their accounts bound them.
type heldFrames struct {
	// generation counts the changes of the node's read state.
	generation atomic.Uint64
	mutex      sync.Mutex
	frames     []heldFrame
}

// holdFrame takes the generation before the attempt that failed.
func (s *Server) holdFrame(job *frameJob, generation uint64, now time.Time) {
	s.held.mutex.Lock()
	s.held.frames = append(s.held.frames, heldFrame{job: job, minSequence: job.frame.MinSequence, expiryTime: job.expiryTime})
	s.held.mutex.Unlock()
	if s.held.generation.Load() != generation {
		s.resumeHeldFrames(now)
	}
}

// HandleReadStateChange follows node.Effects.HasReadStateChanged. It only queues jobs, so the node's
// goroutine may call it.
func (s *Server) HandleReadStateChange(now time.Time) {
	s.held.generation.Add(1)
	s.resumeHeldFrames(now)
}

func (s *Server) resumeHeldFrames(now time.Time) {
	executed := s.node.GetExecutedSequence()
	due := make([]*frameJob, 0, maxResumedBatchLength)
	s.held.mutex.Lock()
	s.held.frames = slices.DeleteFunc(s.held.frames, func(held heldFrame) bool {
		isDue := held.minSequence <= executed || !now.Before(held.expiryTime)
		if isDue {
			due = append(due, held.job)
		}
		return isDue
	})
	s.held.mutex.Unlock()
	for batch := range slices.Chunk(due, maxResumedBatchLength) {
		entries := make([]*scheduling.Entry, 0, maxResumedBatchLength)
		for _, job := range batch {
			entries = append(entries, scheduling.NewEntry(job, job.getAdmittedFlow()))
		}
		s.scheduler.SubmitEntries(entries...)
	}
}
