package scheduling

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
)

// The levels of the scheduler are tier, class, company and identity. A job is in excessTier if its identity or
// company has exhausted its TimeBudget.
const (
	regularTier = iota
	excessTier
	tierCount
)

var tierWeights = [tierCount]int64{regularTier: 32, excessTier: 4}

// Class is a kind of work. Bulk reads have classes of their own, so that no backlog of lists delays a small read.
type Class int

const (
	// AdmittedReads are not new to the cluster: later rounds and held reads.
	AdmittedReads Class = iota
	// NewReads are small.
	NewReads
	// AdmittedBulkReads are AdmittedReads that may be costly.
	AdmittedBulkReads
	// NewBulkReads are NewReads that may be costly.
	NewBulkReads
	// NewWrites have at most 64 KiB.
	NewWrites
	// NewBulkWrites are larger.
	NewBulkWrites
	// OtherRequests are session proofs, calls and subscriptions.
	OtherRequests
	classCount
)

const (
	timeQuantum = int64(50 * time.Microsecond)
	// reservedWorkerCount workers are kept from one company's small reads of excessTier.
	reservedWorkerCount = 2
)

// AdmittedReads get the most, because they must be answered while their floor is in the history. Writes get
// more than new reads, because they pass several queues in turn.
var classWeights = [classCount]int64{
	AdmittedReads: 64, NewReads: 8, AdmittedBulkReads: 24, NewBulkReads: 3, NewWrites: 40, NewBulkWrites: 8,
	OtherRequests: 8,
}

var (
	companyShare = fairqueue.Share{Quantum: timeQuantum, MaxDebt: 200 * timeQuantum}
	// A job's time includes its page faults. With thousands of identities a turn is long, so none misses more than two.
	identityShare = fairqueue.Share{Quantum: 10 * timeQuantum, MaxDebt: 20 * timeQuantum}
)

type jobQueue = fairqueue.Flow[queuedJob]

// Flow holds the jobs of one class: all of them, a company's or an identity's.
type Flow struct {
	tiers [tierCount]jobQueue
	// workerLimits is nil for a tier without one. Only an identity's flow has budgets.
	workerLimits                  [tierCount]*workerLimit
	identityBudget, companyBudget *TimeBudget
	// company is set only in an identity's flow.
	company *Company
}

func (f *Flow) attachFlow(parent *Flow, share fairqueue.Share) {
	f.workerLimits = parent.workerLimits
	for tier := range f.tiers {
		f.tiers[tier].Attach(&parent.tiers[tier], share)
	}
}

// workerLimit keeps one company's bulk jobs, or its other jobs of excessTier, on a part of the workers. A job can take
// milliseconds and is not preempted, so a share of time alone would leave the others' jobs neither a worker nor a core.
type workerLimit struct {
	queues    []*jobQueue
	freeCount int
}

// addRunningCount takes 1 when a job of the flow starts, or -1 when one ends.
func (f *Flow) addRunningCount(tier, count int) {
	if limit := f.workerLimits[tier]; limit != nil {
		limit.freeCount -= count
		for _, queue := range limit.queues {
			queue.SetPaused(limit.freeCount == 0)
		}
	}
}

// Company holds the flows of one company.
type Company struct {
	flows     [classCount]Flow
	chargedNs atomic.Int64
}

// GetChargedTime returns the sum of Worker.GetJobDuration over the company's jobs. It is safe for concurrent use.
func (c *Company) GetChargedTime() time.Duration { return time.Duration(c.chargedNs.Load()) }

// NewCompany returns a company with the same share as every other. It precedes the first job.
func (s *Scheduler) NewCompany() *Company {
	company := &Company{}
	for class := range company.flows {
		company.flows[class].attachFlow(&s.classes[class], companyShare)
	}
	if s.workerCount > 1 {
		s.limitWorkers(company)
	}
	return company
}

func (s *Scheduler) limitWorkers(company *Company) {
	bulk := &workerLimit{freeCount: s.workerCount / 2}
	excess := &workerLimit{freeCount: max(1, s.workerCount/companyBudgetDivisor)}
	// One company's correct hosts can need most of a large replica, and their reads are too short to delay others.
	smallReads := excess
	if count := s.workerCount - reservedWorkerCount; count > excess.freeCount {
		smallReads = &workerLimit{freeCount: count}
	}
	for class := range classCount {
		flow := &company.flows[class]
		switch class {
		case AdmittedBulkReads, NewBulkReads, NewBulkWrites:
			flow.workerLimits = [tierCount]*workerLimit{bulk, bulk}
		case AdmittedReads, NewReads:
			flow.workerLimits[excessTier] = smallReads
		default:
			flow.workerLimits[excessTier] = excess
		}
		for tier, limit := range flow.workerLimits {
			if limit != nil {
				limit.queues = append(limit.queues, &flow.tiers[tier])
			}
		}
	}
}

// Source holds the flows and the budget of one identity.
type Source struct {
	Company *Company
	// GroupBudget is shared by the company's identities of one role. The scheduler's mutex guards it.
	GroupBudget *TimeBudget

	budget TimeBudget
	// flows holds nil for a class that the identity has not used.
	flows [classCount]atomic.Pointer[Flow]
}

// GetFlow returns the flow of a class, which it creates at the first use.
func (s *Source) GetFlow(class Class) *Flow {
	if flow := s.flows[class].Load(); flow != nil {
		return flow
	}
	created := &Flow{identityBudget: &s.budget, companyBudget: s.GroupBudget, company: s.Company}
	created.attachFlow(&s.Company.flows[class], identityShare)
	s.flows[class].CompareAndSwap(nil, created)
	return s.flows[class].Load()
}
