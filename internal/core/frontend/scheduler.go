package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
)

// The levels of the scheduler are tier, class, company and identity. A job is in excessTier if its identity or
// company has exhausted its timeBudget.
const (
	regularTier = iota
	excessTier
	tierCount
)

var tierWeights = [tierCount]int64{regularTier: 32, excessTier: 4}

type jobClass int

const (
	// admittedReads were already paid for: second rounds and held frames.
	admittedReads jobClass = iota
	newReads
	// Bulk frames have classes of their own, so that no backlog of lists and watches delays a small read.
	admittedBulkReads
	newBulkReads
	newWrites
	newBulkWrites
	// otherRequests are session proofs, statuses and subscriptions.
	otherRequests
	jobClassCount
)

const timeQuantum = int64(50 * time.Microsecond)

// admittedReads get the most, because they must be answered while their floor is in the history. Writes get
// more than new reads, because they pass several queues in turn.
var classWeights = [jobClassCount]int64{admittedReads: 64, newReads: 8, admittedBulkReads: 24, newBulkReads: 3, newWrites: 40, newBulkWrites: 8, otherRequests: 8}

var (
	companyShare = fairqueue.Share{Quantum: timeQuantum, MaxDebt: 200 * timeQuantum}
	// A job's time includes its page faults. With thousands of identities a turn is long, so none misses more than two.
	identityShare = fairqueue.Share{Quantum: 10 * timeQuantum, MaxDebt: 20 * timeQuantum}
)

type job interface{ run(effects *Effects) }

type queuedJob struct {
	job
	flow *jobFlow
	tier int
}

type (
	jobQueue = fairqueue.Flow[queuedJob]
	jobEntry = fairqueue.Entry[queuedJob]
)

// jobFlow holds the jobs of one class: all of them, a company's or an identity's.
type jobFlow struct {
	tiers [tierCount]jobQueue
	// workerLimits is nil for a tier without one. Only an identity's flow has budgets.
	workerLimits                  [tierCount]*workerLimit
	identityBudget, companyBudget *timeBudget
}

func (f *jobFlow) attachFlow(parent *jobFlow, share fairqueue.Share) {
	f.workerLimits = parent.workerLimits
	for tier := range f.tiers {
		f.tiers[tier].Attach(&parent.tiers[tier], share)
	}
}

// scheduler runs at most WorkerCount jobs at once, and gives each class, company and identity its share
// of their time. The jobs that wait are data and not runnable goroutines, so consensus never queues behind them.
type scheduler struct {
	driver               Driver
	runsJobsInline       bool
	workerCount          int
	companyBudgetDivisor int

	// isBusy is whether a job had to wait at the last release of the mutex. It spares a backlog one acquisition each.
	isBusy atomic.Bool

	mutex     sync.Mutex
	root      jobQueue
	classes   [jobClassCount]jobFlow
	idleCount int
}

// workerLimit keeps one company's bulk jobs, or its other jobs of excessTier, on a part of the workers. A job can take
// milliseconds and is not preempted, so a share of time alone would leave the others' jobs neither a worker nor a core.
type workerLimit struct {
	queues    []*jobQueue
	freeCount int
}

func (s *scheduler) initialize(config Config) {
	s.driver, s.runsJobsInline, s.idleCount = config.Driver, config.RunsJobsInline, config.WorkerCount
	s.workerCount, s.companyBudgetDivisor = config.WorkerCount, companyBudgetDivisor
	if s.workerCount >= minLargeWorkerCount {
		s.companyBudgetDivisor = largeCompanyBudgetDivisor
	}
	allJobs := &jobFlow{}
	for tier, weight := range tierWeights {
		allJobs.tiers[tier].Attach(&s.root, fairqueue.Share{Quantum: weight * timeQuantum, MaxDebt: companyShare.MaxDebt})
	}
	for class := range s.classes {
		s.classes[class].attachFlow(allJobs, fairqueue.Share{Quantum: classWeights[class] * timeQuantum, MaxDebt: companyShare.MaxDebt})
	}
}

// reservedWorkerCount workers are kept from one company's small reads of excessTier.
const reservedWorkerCount = 2

// limitWorkers precedes the company's first account.
func (s *scheduler) limitWorkers(company *companyAccount) {
	if s.workerCount == 1 {
		return
	}
	bulk, excess := &workerLimit{freeCount: s.workerCount / 2}, &workerLimit{freeCount: max(1, s.workerCount/companyBudgetDivisor)}
	// One company's correct hosts can need most of a large replica, and their reads are too short to delay others.
	smallReads := excess
	if count := s.workerCount - reservedWorkerCount; count > excess.freeCount {
		smallReads = &workerLimit{freeCount: count}
	}
	for class := range jobClassCount {
		flow := &company.flows[class]
		if flow.workerLimits[excessTier] = excess; class == admittedBulkReads || class == newBulkReads || class == newBulkWrites {
			flow.workerLimits = [tierCount]*workerLimit{bulk, bulk}
		}
		if class == admittedReads || class == newReads {
			flow.workerLimits[excessTier] = smallReads
		}
		for tier, limit := range flow.workerLimits {
			if limit != nil {
				limit.queues = append(limit.queues, &flow.tiers[tier])
			}
		}
	}
}

// addRunningCount takes 1 when a job of the flow starts, or -1 when one ends.
func (f *jobFlow) addRunningCount(tier, count int) {
	if limit := f.workerLimits[tier]; limit != nil {
		limit.freeCount -= count
		for _, queue := range limit.queues {
			queue.SetPaused(limit.freeCount == 0)
		}
	}
}

// submitJob runs the job at once if effects is not nil and it need not wait, which saves a hand-off.
func (s *scheduler) submitJob(submitted job, flow *jobFlow, effects *Effects) {
	mayRunInline := effects != nil && !effects.IsBusy && s.runsJobsInline && !s.isBusy.Load()
	if !mayRunInline || !s.tryRunInline(submitted, flow, effects) {
		s.queueJobs(newJobEntry(submitted, flow))
	}
}

// newJobEntry precedes the scheduler's mutex, because an allocation can assist the garbage collector for milliseconds.
func newJobEntry(submitted job, flow *jobFlow) *jobEntry {
	return &jobEntry{Value: queuedJob{job: submitted, flow: flow, tier: regularTier}}
}

func (s *scheduler) queueJobs(entries ...*jobEntry) {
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

// tryRunInline runs the job in place of an idle worker, unless there is none or another job waits.
func (s *scheduler) tryRunInline(submitted job, flow *jobFlow, effects *Effects) (hasRun bool) {
	s.mutex.Lock()
	if s.mustJobWait() {
		s.mutex.Unlock()
		return false
	}
	s.idleCount--
	s.mutex.Unlock()
	submitted.run(effects)
	s.mutex.Lock()
	requeueUnfinishedJob(flow, regularTier, effects)
	s.idleCount++
	s.unlockAndStartWorkers(1)
	return true
}

func (s *scheduler) mustJobWait() bool { return s.idleCount == 0 || !s.root.IsEmpty() }

// unlockAndStartWorkers starts up to maxCount idle workers if a job waits.
func (s *scheduler) unlockAndStartWorkers(maxCount int) {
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
		s.driver.StartWorker()
	}
}

// requeueUnfinishedJob requires the scheduler's mutex. The job stays ahead of its flow's others, so a flow
// holds the partial results of at most one job per worker.
func requeueUnfinishedJob(flow *jobFlow, tier int, effects *Effects) {
	if effects.unfinishedJob != nil {
		flow.tiers[tier].PushFront(queuedJob{job: effects.unfinishedJob, flow: flow, tier: tier})
		effects.unfinishedJob = nil
	}
}

// takeNextJob returns false if none may run. A job's tier is decided only at its turn, or a backlog would all pass on
// one budget. It follows its flow's earlier jobs into excessTier, so it overtakes none.
func (s *scheduler) takeNextJob(now time.Time) (queuedJob, bool) {
	for !s.root.IsEmpty() {
		next, position := s.root.Peek()
		flow := next.flow
		flow.tiers[next.tier].Remove(position)
		if next.tier == excessTier || flow.tiers[excessTier].IsEmpty() && !flow.identityBudget.isExhausted(now) && !flow.companyBudget.isExhausted(now) {
			return next, true
		}
		next.tier = excessTier
		flow.tiers[excessTier].PushBack(next)
	}
	return queuedJob{}, false
}

// chargeJob spares the company's budget a job of excessTier, so that one identity cannot exhaust it.
func (s *scheduler) chargeJob(worker *Worker, now time.Time) {
	flow, tier, duration := worker.lastFlow, worker.lastTier, min(max(1, now.Sub(worker.startTime)-worker.UnchargedTime), time.Duration(companyShare.MaxDebt))
	if worker.pacedConnection != nil {
		worker.pacedConnection.chargePacedMessage(worker.pacedBudget, duration, now)
		worker.pacedConnection = nil
	}
	flow.tiers[tier].Charge(int64(duration))
	duration /= time.Duration(s.workerCount)
	if flow.identityBudget.chargeTime(duration*identityBudgetDivisor, budgetWindow, now); tier == regularTier {
		flow.companyBudget.chargeTime(duration*time.Duration(s.companyBudgetDivisor), budgetWindow, now)
	}
}

// Worker holds the state of one worker between calls of RunNextJob.
type Worker struct {
	Effects
	// UnchargedTime is the part of the time since the last RunNextJob that its job did not use.
	UnchargedTime time.Duration
	lastFlow      *jobFlow
	lastTier      int
	startTime     time.Time
}

// RunNextJob charges the time since its previous call to that call's job, and runs the next one. It returns
// false if none waits, and the worker is then idle until the next Driver.StartWorker.
func (s *Server) RunNextJob(worker *Worker, now time.Time) bool {
	s.scheduler.mutex.Lock()
	if worker.lastFlow != nil {
		requeueUnfinishedJob(worker.lastFlow, worker.lastTier, &worker.Effects)
		s.scheduler.chargeJob(worker, now)
		worker.lastFlow.addRunningCount(worker.lastTier, -1)
	}
	next, hasJob := s.scheduler.takeNextJob(now)
	if !hasJob {
		s.scheduler.idleCount++
		s.scheduler.unlockAndStartWorkers(0)
		worker.lastFlow = nil
		return false
	}
	next.flow.addRunningCount(next.tier, 1)
	s.scheduler.unlockAndStartWorkers(0)
	worker.lastFlow, worker.lastTier, worker.startTime, worker.Now, worker.UnchargedTime = next.flow, next.tier, now, now, 0
	next.run(&worker.Effects)
	return true
}
