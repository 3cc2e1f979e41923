package frontend

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
)

type job interface{ run(effects *Effects) }

// submitJob runs the job at once if effects is not nil and it need not wait, which saves a hand-off.
func (s *Server) submitJob(submitted job, flow *scheduling.Flow, effects *Effects) {
	if effects == nil || effects.IsBusy || !s.config.RunsJobsInline || !s.scheduler.TryStartInline() {
		s.scheduler.SubmitJob(submitted, flow)
		return
	}
	submitted.run(effects)
	s.scheduler.EndInline(effects.takeUnfinishedJob(), flow)
}

func (e *Effects) takeUnfinishedJob() (unfinished scheduling.Job) {
	unfinished, e.unfinishedJob = e.unfinishedJob, nil
	return unfinished
}

// Worker holds the state of one worker between calls of RunNextJob.
type Worker struct {
	Effects
	scheduling.Worker
}

// RunNextJob charges the time since its previous call to that call's job, and runs the next one. It returns
// false if none waits, and the worker is then idle until the next Driver.StartWorker.
func (s *Server) RunNextJob(worker *Worker, now time.Time) bool {
	if worker.pacedConnection != nil && worker.GetFlow() != nil {
		worker.pacedConnection.chargePacedMessage(worker.pacedBudget, worker.GetJobDuration(now), now)
		worker.pacedConnection = nil
	}
	next, hasJob := s.scheduler.TakeNextJob(&worker.Worker, worker.takeUnfinishedJob(), now).(job)
	if hasJob {
		worker.Now = now
		next.run(&worker.Effects)
	}
	return hasJob
}
