package scheduling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fixture struct {
	*Scheduler
	t            *testing.T
	now          time.Time
	companies    [4]*Company
	groupBudgets [4]TimeBudget
}

// newFixture starts no worker, so that a test can run several by itself.
func newFixture(t *testing.T, workerCount int) *fixture {
	f := &fixture{Scheduler: New(workerCount, func() {}), t: t, now: time.Unix(1, 0)}
	for member := range f.companies {
		f.companies[member] = f.NewCompany()
	}
	return f
}

func (f *fixture) newSource(member int) *Source {
	return &Source{Company: f.companies[member], GroupBudget: &f.groupBudgets[member]}
}

// testJob takes cost of the fixture's time. With a flow, it then queues itself again.
type testJob struct {
	flow           *Flow
	cost, usedTime time.Duration
	runCount       int
}

// runNextJob leaves the worker occupied until its next call.
func (f *fixture) runNextJob(worker *Worker) bool {
	job, hasJob := f.TakeNextJob(worker, nil, f.now).(*testJob)
	if hasJob {
		job.runCount, job.usedTime, f.now = job.runCount+1, job.usedTime+job.cost, f.now.Add(job.cost)
		if job.flow != nil {
			f.SubmitJob(job, job.flow)
		}
	}
	return hasJob
}

// startLoad keeps depth jobs queued for source.
func (f *fixture) startLoad(source *Source, class Class, cost time.Duration, depth int) *testJob {
	load := &testJob{flow: source.GetFlow(class), cost: cost}
	for range depth {
		f.SubmitJob(load, load.flow)
	}
	return load
}

// requireShares runs one worker for one second, and compares the time of each load with its weight.
func (f *fixture) requireShares(weights map[*testJob]float64) {
	f.t.Helper()
	for worker, endTime := (&Worker{}), f.now.Add(time.Second); f.now.Before(endTime); {
		require.True(f.t, f.runNextJob(worker))
	}
	var totalWeight float64
	for _, weight := range weights {
		totalWeight += weight
	}
	for load, weight := range weights {
		require.InEpsilon(f.t, weight/totalWeight, load.usedTime.Seconds(), 0.1, "cost=%s", load.cost)
	}
}

func TestClassesShareTimeByWeight(t *testing.T) {
	f, weights := newFixture(t, 1), map[*testJob]float64{}
	source := f.newSource(0)
	for class := range classCount {
		weights[f.startLoad(source, class, time.Duration(1+class)*50*time.Microsecond, 100)] = float64(classWeights[class])
	}
	f.requireShares(weights)
}

func TestPreemptedTimeIsNotCharged(t *testing.T) {
	f := newFixture(t, 1)
	preempted := f.startLoad(f.newSource(0), NewReads, 100*time.Microsecond, 10)
	other := f.startLoad(f.newSource(1), NewReads, 100*time.Microsecond, 10)
	for worker := (&Worker{}); other.usedTime < time.Second; {
		require.True(t, f.runNextJob(worker))
		if worker.lastFlow == preempted.flow {
			worker.UnchargedTime, f.now = time.Millisecond, f.now.Add(time.Millisecond)
		}
	}
	require.InEpsilon(t, other.usedTime, preempted.usedTime, 0.1)
}

func TestCompaniesAndThenIdentitiesShareTimeEqually(t *testing.T) {
	f := newFixture(t, 1)
	shared := f.newSource(0)
	f.requireShares(map[*testJob]float64{
		f.startLoad(f.newSource(0), NewReads, 900*time.Microsecond, 1000): 2,
		f.startLoad(f.newSource(0), NewReads, 10*time.Microsecond, 2):     2,
		f.startLoad(shared, NewReads, 20*time.Microsecond, 50):            1,
		f.startLoad(shared, NewReads, 20*time.Microsecond, 50):            1,
		f.startLoad(f.newSource(1), NewReads, 30*time.Microsecond, 2):     6,
	})
}

func TestFloodInEveryClassLeavesMostTimeToOthers(t *testing.T) {
	for name, test := range map[string]struct {
		identityCount, firstOtherMember int
		expectedShare                   float64
	}{"workload": {1, 0, 0.75}, "company": {32, 1, 0.5}} {
		for _, depth := range []int{1, 100} {
			f := newFixture(t, 1)
			for range test.identityCount {
				flooder := f.newSource(0)
				for class := range classCount {
					f.startLoad(flooder, class, time.Millisecond, depth)
				}
			}
			var others []*testJob
			for index := 4 * test.firstOtherMember; index < 4*len(f.companies); index++ {
				others = append(others, f.startLoad(f.newSource(index/4), NewReads, 20*time.Microsecond, 1))
			}
			f.requireShares(nil)
			for _, load := range others {
				require.Greater(t, load.usedTime.Seconds(), test.expectedShare/float64(len(others)),
					"flood of a %s, depth=%d", name, depth)
			}
		}
	}
}

func TestBulkJobsOfOneCompanyTakeHalfOfTheWorkers(t *testing.T) {
	f := newFixture(t, 4)
	submitJobs := func(member int, class Class, count int) *testJob {
		submitted := &testJob{}
		for range count { // Each has its own identity.
			f.SubmitJob(submitted, f.newSource(member).GetFlow(class))
		}
		return submitted
	}
	var workers [4]Worker
	runNextJob := func(index int) bool { return f.runNextJob(&workers[index]) }
	fresh, admitted := submitJobs(0, NewBulkReads, 3), submitJobs(0, AdmittedBulkReads, 3)
	require.Equal(t, []bool{true, true, false, false}, []bool{runNextJob(0), runNextJob(1), runNextJob(2), runNextJob(3)})

	small, foreign := submitJobs(0, NewReads, 1), submitJobs(1, NewBulkReads, 1)
	require.Equal(t, []bool{true, true}, []bool{runNextJob(2), runNextJob(3)})
	require.Equal(t, []int{1, 1}, []int{small.runCount, foreign.runCount})
	for range 4 {
		require.True(t, runNextJob(0))
	}
	require.Equal(t, []int{3, 3}, []int{fresh.runCount, admitted.runCount})
	submitJobs(0, NewBulkWrites, 1)
	require.Equal(t, []bool{false, true}, []bool{runNextJob(2), runNextJob(0)})
}

func TestJobsBeyondTheirBudgetTakeAThirdOfTheWorkers(t *testing.T) {
	f := newFixture(t, 3)
	flooder, neighbor := f.newSource(0), f.newSource(0)
	flooder.budget.ChargeTime(time.Hour, time.Hour, f.now)
	flood, other := &testJob{}, &testJob{}
	for range 3 {
		f.SubmitJob(flood, flooder.GetFlow(NewReads))
	}
	var workers [2]Worker
	require.True(t, f.runNextJob(&workers[0]))
	require.False(t, f.runNextJob(&workers[1]))
	f.SubmitJob(other, neighbor.GetFlow(NewReads))
	require.True(t, f.runNextJob(&workers[1]))
	require.True(t, f.runNextJob(&workers[0]))
	require.Equal(t, []int{2, 1}, []int{flood.runCount, other.runCount})
}

func TestSmallReadsOfALargeCompanyLeaveTwoWorkers(t *testing.T) {
	f, reads := newFixture(t, 7), &testJob{}
	f.groupBudgets[0].ChargeTime(time.Hour, time.Hour, f.now)
	for range f.workerCount {
		f.SubmitJob(reads, f.newSource(0).GetFlow(NewReads))
		f.runNextJob(&Worker{})
	}
	require.Equal(t, 5, reads.runCount)
}

func TestLargestCompanyOfLargeReplicaKeepsItsTier(t *testing.T) {
	for workerCount, isExhausted := range map[int]bool{minLargeWorkerCount - 1: true, minLargeWorkerCount: false} {
		f := newFixture(t, workerCount)
		flow := f.newSource(0).GetFlow(NewReads)
		for range 2000 { // The company uses 45% of the workers' time.
			f.now = f.now.Add(time.Millisecond)
			startTime := f.now.Add(-time.Duration(workerCount) * 450 * time.Microsecond)
			f.chargeJob(&Worker{lastFlow: flow, startTime: startTime}, f.now)
		}
		require.Equal(t, isExhausted, flow.companyBudget.IsExhausted(f.now), "workerCount=%d", workerCount)
	}
}
