// Package scheduling shares the time of a replica's workers among classes of work, companies and identities (L3). It
// has no I/O, clock or goroutine.
package scheduling

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
)

// Job is opaque to the scheduler. The caller of TakeNextJob runs it.
type Job any

type queuedJob struct {
	job  Job
	flow *Flow
	tier int
}

// Entry is a job that is ready for SubmitEntries.
type Entry = fairqueue.Entry[queuedJob]

// Scheduler hands out at most workerCount jobs at once. The jobs that wait are data and not runnable goroutines, so
// consensus never queues behind them. It is safe for concurrent use.
type Scheduler struct {
	startWorker          func()
	workerCount          int
	companyBudgetDivisor int

	// isBusy is whether a job had to wait at the last release of the mutex. It spares a backlog one acquisition each.
	isBusy atomic.Bool

	mutex     sync.Mutex
	root      jobQueue
	classes   [classCount]Flow
	idleCount int
}

// New takes a function that does not block, and has an idle worker call TakeNextJob until that returns nil.
func New(workerCount int, startWorker func()) *Scheduler {
	s := &Scheduler{
		startWorker: startWorker, workerCount: workerCount, idleCount: workerCount,
		companyBudgetDivisor: companyBudgetDivisor,
	}
	if workerCount >= minLargeWorkerCount {
		s.companyBudgetDivisor = largeCompanyBudgetDivisor
	}
	buildShare := func(weight int64) fairqueue.Share {
		return fairqueue.Share{Quantum: weight * timeQuantum, MaxDebt: companyShare.MaxDebt}
	}
	allJobs := &Flow{}
	for tier, weight := range tierWeights {
		allJobs.tiers[tier].Attach(&s.root, buildShare(weight))
	}
	for class, weight := range classWeights {
		s.classes[class].attachFlow(allJobs, buildShare(weight))
	}
	return s
}

// SubmitJob queues job behind the others of flow.
func (s *Scheduler) SubmitJob(job Job, flow *Flow) { s.SubmitEntries(NewEntry(job, flow)) }

// NewEntry allocates outside the scheduler's mutex, because an allocation can assist the garbage collector for
// milliseconds.
func NewEntry(job Job, flow *Flow) *Entry {
	return &Entry{Value: queuedJob{job: job, flow: flow, tier: regularTier}}
}

// SubmitEntries is SubmitJob for several jobs, with one acquisition of the mutex.
func (s *Scheduler) SubmitEntries(entries ...*Entry) {
	s.mutex.Lock()
	for _, entry := range entries {
		flow := entry.Value.flow
		if flow.tiers[regularTier].IsEmpty() && !flow.tiers[excessTier].IsEmpty() {
			entry.Value.tier = excessTier
		}
		flow.tiers[entry.Value.tier].PushEntry(entry)
	}
	s.unlockAndStartWorkers(len(entries))
}

// TryStartInline lets the caller run a job instead of an idle worker, unless there is none or another job waits. If it
// returns true, EndInline follows.
func (s *Scheduler) TryStartInline() bool {
	if s.isBusy.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mustJobWait() {
		return false
	}
	s.idleCount--
	return true
}

// EndInline takes the job if it needs another turn, or nil.
func (s *Scheduler) EndInline(unfinished Job, flow *Flow) {
	s.mutex.Lock()
	requeueJob(unfinished, flow, regularTier)
	s.idleCount++
	s.unlockAndStartWorkers(1)
}

func (s *Scheduler) mustJobWait() bool { return s.idleCount == 0 || !s.root.IsEmpty() }

// unlockAndStartWorkers starts up to maxCount idle workers if a job waits.
func (s *Scheduler) unlockAndStartWorkers(maxCount int) {
	startedCount := 0
	if !s.root.IsEmpty() {
		startedCount = min(maxCount, s.idleCount)
	}
	s.idleCount -= startedCount
	if isBusy := s.mustJobWait(); isBusy != s.isBusy.Load() {
		s.isBusy.Store(isBusy)
	}
	s.mutex.Unlock()
	for range startedCount {
		s.startWorker()
	}
}

// requeueJob requires the scheduler's mutex, and ignores nil. The job stays ahead of its flow's others, so a flow
// holds the partial results of at most one job per worker.
func requeueJob(unfinished Job, flow *Flow, tier int) {
	if unfinished != nil {
		flow.tiers[tier].PushFront(queuedJob{job: unfinished, flow: flow, tier: tier})
	}
}

// dequeueJob returns false if none may run. A job's tier is decided only at its turn, or a backlog would all pass on
// one budget. It follows its flow's earlier jobs into excessTier, so it overtakes none.
func (s *Scheduler) dequeueJob(now time.Time) (queuedJob, bool) {
	for !s.root.IsEmpty() {
		next, position := s.root.Peek()
		flow := next.flow
		flow.tiers[next.tier].Remove(position)
		hasBudget := !flow.identityBudget.IsExhausted(now) && !flow.companyBudget.IsExhausted(now)
		if next.tier == excessTier || (hasBudget && flow.tiers[excessTier].IsEmpty()) {
			return next, true
		}
		next.tier = excessTier
		flow.tiers[excessTier].PushBack(next)
	}
	return queuedJob{}, false
}

// chargeJob spares the company's budget a job of excessTier, so that one identity cannot exhaust it.
func (s *Scheduler) chargeJob(worker *Worker, now time.Time) {
	flow, duration := worker.lastFlow, worker.GetJobDuration(now)
	flow.tiers[worker.lastTier].Charge(int64(duration))
	flow.company.chargedNs.Add(int64(duration))
	duration /= time.Duration(s.workerCount)
	flow.identityBudget.ChargeTime(duration*identityBudgetDivisor, BudgetWindow, now)
	if worker.lastTier == regularTier {
		flow.companyBudget.ChargeTime(duration*time.Duration(s.companyBudgetDivisor), BudgetWindow, now)
	}
}

// Worker holds the state of one worker between calls of TakeNextJob.
type Worker struct {
	// UnchargedTime is the part of the time since the last TakeNextJob that its job did not use.
	UnchargedTime time.Duration
	lastFlow      *Flow
	lastTier      int
	startTime     time.Time
}

// GetFlow returns the flow of the worker's job, or nil if the worker is idle.
func (w *Worker) GetFlow() *Flow { return w.lastFlow }

// GetJobDuration returns what the worker's job is charged if it ends at now.
func (w *Worker) GetJobDuration(now time.Time) time.Duration {
	return min(max(1, now.Sub(w.startTime)-w.UnchargedTime), time.Duration(companyShare.MaxDebt))
}

// TakeNextJob charges the time since its previous call to that call's job, and returns the next one. unfinished is the
// previous job if it needs another turn, or nil. After a result of nil, the worker is idle until it is started again.
func (s *Scheduler) TakeNextJob(worker *Worker, unfinished Job, now time.Time) Job {
	s.mutex.Lock()
	if worker.lastFlow != nil {
		requeueJob(unfinished, worker.lastFlow, worker.lastTier)
		s.chargeJob(worker, now)
		worker.lastFlow.addRunningCount(worker.lastTier, -1)
	}
	next, hasJob := s.dequeueJob(now)
	if hasJob {
		next.flow.addRunningCount(next.tier, 1)
	} else {
		s.idleCount++
	}
	s.unlockAndStartWorkers(0)
	*worker = Worker{lastFlow: next.flow, lastTier: next.tier, startTime: now}
	return next.job
}
