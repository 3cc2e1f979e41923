package frontend

import (
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/fairqueue"
)

// jobClass is the first level of the scheduler. Below it are the companies, and then their identities.
type jobClass int

const (
	// admittedReads were already paid for elsewhere: other relays' frames, second rounds and held frames.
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

// A frame is answered by q-1 other members for each relay, so admittedReads gets more than that multiple
// of newReads. Frames then wait only where they enter, and the members of one frame answer at about the
// same time, in the same state. Writes get more than new reads, because they pass several queues in turn.
var classWeights = [jobClassCount]int64{admittedReads: 32, newReads: 4, admittedBulkReads: 2, newBulkReads: 1, newWrites: 24, newBulkWrites: 8, otherRequests: 8}

var (
	companyShare = fairqueue.Share{Quantum: timeQuantum, MaxDebt: 200 * timeQuantum}
	// A job's time includes its preemptions. With thousands of identities a turn is long, so none misses more than two.
	identityShare = fairqueue.Share{Quantum: 10 * timeQuantum, MaxDebt: 20 * timeQuantum}
)

type job interface{ run(effects *Effects) }

type queuedJob struct {
	job
	flow *jobFlow
}

type jobFlow = fairqueue.Flow[queuedJob]

// scheduler runs at most WorkerCount jobs at once, and gives each class, company and identity its share
// of their time. The jobs that wait are data and not runnable goroutines, so consensus never queues behind them.
type scheduler struct {
	driver         Driver
	runsJobsInline bool

	mutex     sync.Mutex
	root      jobFlow
	classes   [jobClassCount]jobFlow
	idleCount int
	// bulkLimits is keyed by the companies' flows of the bulk classes.
	bulkLimits map[*jobFlow]*bulkLimit
}

// bulkLimit keeps one company's bulk jobs on at most half of the workers. Such a job takes milliseconds and
// cannot be preempted, so a share of time alone would leave the others' jobs neither a worker nor a core.
type bulkLimit struct {
	flows     []*jobFlow
	freeCount int
}

func (s *scheduler) initialize(config Config) {
	s.driver, s.runsJobsInline, s.idleCount = config.Driver, config.RunsJobsInline, config.WorkerCount
	s.bulkLimits = map[*jobFlow]*bulkLimit{}
	for class := range s.classes {
		s.classes[class].Attach(&s.root, fairqueue.Share{Quantum: classWeights[class] * timeQuantum, MaxDebt: companyShare.MaxDebt})
	}
}

// limitBulkJobs precedes the first job.
func (s *scheduler) limitBulkJobs(company *companyAccount) {
	if workerCount := s.idleCount; workerCount > 1 {
		limit := &bulkLimit{freeCount: workerCount / 2}
		for _, class := range []jobClass{admittedBulkReads, newBulkReads, newBulkWrites} {
			limit.flows, s.bulkLimits[&company.flows[class]] = append(limit.flows, &company.flows[class]), limit
		}
	}
}

// addRunningCount takes an identity's flow, and 1 when a job of it starts or -1 when one ends.
func (s *scheduler) addRunningCount(flow *jobFlow, count int) {
	if limit := s.bulkLimits[flow.GetParent()]; limit != nil {
		limit.freeCount -= count
		for _, limited := range limit.flows {
			limited.SetPaused(limit.freeCount == 0)
		}
	}
}

// submitJob runs the job at once if effects is not nil and it need not wait, which saves a hand-off.
func (s *scheduler) submitJob(submitted job, flow *jobFlow, effects *Effects) {
	s.mutex.Lock()
	hasWorker := s.idleCount > 0
	if hasWorker {
		s.idleCount--
	}
	if hasWorker && effects != nil && !effects.IsBusy && s.runsJobsInline && s.root.IsEmpty() {
		s.mutex.Unlock()
		submitted.run(effects)
		s.mutex.Lock()
		requeueUnfinishedJob(flow, effects)
		if hasWorker = !s.root.IsEmpty(); !hasWorker {
			s.idleCount++
		}
	} else {
		flow.PushBack(queuedJob{job: submitted, flow: flow})
	}
	s.mutex.Unlock()
	if hasWorker {
		s.driver.StartWorker()
	}
}

// requeueUnfinishedJob requires the scheduler's mutex. The job stays ahead of its flow's others, so a flow
// holds the partial results of at most one job per worker.
func requeueUnfinishedJob(flow *jobFlow, effects *Effects) {
	if effects.unfinishedJob != nil {
		flow.PushFront(queuedJob{job: effects.unfinishedJob, flow: flow})
		effects.unfinishedJob = nil
	}
}

// Worker holds the state of one worker between calls of RunNextJob.
type Worker struct {
	Effects
	lastFlow  *jobFlow
	startTime time.Time
}

// RunNextJob charges the time since its previous call to that call's job, and runs the next one. It returns
// false if none waits, and the worker is then idle until the next Driver.StartWorker.
func (s *Server) RunNextJob(worker *Worker, now time.Time) bool {
	s.scheduler.mutex.Lock()
	if worker.lastFlow != nil {
		requeueUnfinishedJob(worker.lastFlow, &worker.Effects)
		worker.lastFlow.Charge(max(1, int64(now.Sub(worker.startTime))))
		s.scheduler.addRunningCount(worker.lastFlow, -1)
	}
	if s.scheduler.root.IsEmpty() {
		s.scheduler.idleCount++
		s.scheduler.mutex.Unlock()
		worker.lastFlow = nil
		return false
	}
	next, position := s.scheduler.root.Peek()
	next.flow.Remove(position)
	s.scheduler.addRunningCount(next.flow, 1)
	s.scheduler.mutex.Unlock()
	worker.lastFlow, worker.startTime, worker.Now = next.flow, now, now
	next.run(&worker.Effects)
	return true
}
