package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// endlessJob takes cost of the fixture's time, and queues itself again.
type endlessJob struct {
	fixture        *fixture
	flow           *jobFlow
	cost, usedTime time.Duration
}

func (j *endlessJob) run(*Effects) {
	j.usedTime, j.fixture.now = j.usedTime+j.cost, j.fixture.now.Add(j.cost)
	j.fixture.server.scheduler.submitJob(j, j.flow, nil)
}

// startLoad keeps depth jobs queued for the client's account.
func (c *testClient) startLoad(class jobClass, cost time.Duration, depth int) *endlessJob {
	load := &endlessJob{fixture: c.fixture, flow: c.connection.account.getFlow(class), cost: cost}
	for range depth {
		c.server.scheduler.submitJob(load, load.flow, nil)
	}
	return load
}

// requireShares runs the worker for one second, and compares the time of each load with its weight.
func (f *fixture) requireShares(weights map[*endlessJob]float64) {
	f.t.Helper()
	for worker, endTime := (&Worker{}), f.now.Add(time.Second); f.now.Before(endTime); {
		require.True(f.t, f.server.RunNextJob(worker, f.now))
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
	f, weights := newFixture(t), map[*endlessJob]float64{}
	client := f.connectClient(f.issueWorkload(0, "app"))
	for class := range jobClassCount {
		weights[client.startLoad(class, time.Duration(1+class)*50*time.Microsecond, 100)] = float64(classWeights[class])
	}
	f.requireShares(weights)
}

func TestPreemptedTimeIsNotCharged(t *testing.T) {
	f := newFixture(t)
	first, second := f.connectClient(f.issueWorkload(0, "app")), f.connectClient(f.issueWorkload(1, "app"))
	preempted, other := first.startLoad(newReads, 100*time.Microsecond, 10), second.startLoad(newReads, 100*time.Microsecond, 10)
	for worker := (&Worker{}); other.usedTime < time.Second; {
		if require.True(t, f.server.RunNextJob(worker, f.now)); worker.lastFlow == preempted.flow {
			worker.UnchargedTime, f.now = time.Millisecond, f.now.Add(time.Millisecond)
		}
	}
	require.InEpsilon(t, other.usedTime, preempted.usedTime, 0.1)
}

func TestCompaniesAndThenIdentitiesShareTimeEqually(t *testing.T) {
	f := newFixture(t)
	var clients []*testClient
	for index, member := range []int{0, 0, 0, 1} {
		clients = append(clients, f.connectClient(f.issueWorkload(member, fmt.Sprint("app", index))))
	}
	secondHost := f.connectClient(f.issueWorkload(0, "app2"))
	f.requireShares(map[*endlessJob]float64{
		clients[0].startLoad(newReads, 900*time.Microsecond, 1000): 2,
		clients[1].startLoad(newReads, 10*time.Microsecond, 2):     2,
		clients[2].startLoad(newReads, 20*time.Microsecond, 50):    1,
		secondHost.startLoad(newReads, 20*time.Microsecond, 50):    1,
		clients[3].startLoad(newReads, 30*time.Microsecond, 2):     6,
	})
}

func TestFloodInEveryClassLeavesMostTimeToOthers(t *testing.T) {
	for name, test := range map[string]struct {
		identityCount, firstOtherMember int
		expectedShare                   float64
	}{"workload": {1, 0, 0.75}, "company": {32, 1, 0.5}} {
		for _, depth := range []int{1, 100} {
			f := newFixture(t)
			var flooders, readers []*testClient
			for index := range test.identityCount {
				flooders = append(flooders, f.connectClient(f.issueWorkload(0, fmt.Sprint("flood", index))))
			}
			for index := 4 * test.firstOtherMember; index < 4*len(f.Companies); index++ {
				readers = append(readers, f.connectClient(f.issueWorkload(index/4, fmt.Sprint("app", index))))
			}
			for _, flooder := range flooders {
				for class := range jobClassCount {
					flooder.startLoad(class, time.Millisecond, depth)
				}
			}
			var others []*endlessJob
			for _, reader := range readers {
				others = append(others, reader.startLoad(newReads, 20*time.Microsecond, 1))
			}
			f.requireShares(nil)
			for _, load := range others {
				require.Greater(t, load.usedTime.Seconds(), test.expectedShare/float64(len(others)), "flood of a %s, depth=%d", name, depth)
			}
		}
	}
}

func TestBacklogOfOneClassDelaysNoOtherOfSameIdentity(t *testing.T) {
	// Each client has used these numbers before the backlog.
	const usedNumber, usedBulkNumber = 100, 101
	buildUsedFrame := func(number uint64) *wire.ReadFrame {
		return &wire.ReadFrame{Number: number, Reads: wire.AppendPacked(nil, buildGet())}
	}
	senders := map[string]func(*testClient){
		"second round":      func(c *testClient) { c.queueMessage(wrapFrame(buildUsedFrame(usedNumber))) },
		"second bulk round": func(c *testClient) { c.queueMessage(wrapFrame(buildUsedFrame(usedBulkNumber))) },
		"read":              func(c *testClient) { c.queueMessage(wrapFrame(c.buildFrame(buildGet()))) },
		"bulk read":         func(c *testClient) { c.queueMessage(wrapFrame(c.buildBulkFrame(buildGet()))) },
		"write": func(c *testClient) {
			c.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: []byte("garbage")}})
		},
		"ping": func(c *testClient) { c.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}) },
	}
	for backlogKind, sendBacklog := range senders {
		for kind, sendOther := range senders {
			f := newFixture(t)
			var clients [21]*testClient
			for index := range clients {
				clients[index] = f.connectClient(f.Companies[0].Operator)
				clients[index].exchangeFrame(buildUsedFrame(usedNumber))
				clients[index].exchangeFrame(buildUsedFrame(usedBulkNumber))
			}
			for _, client := range clients[1:] {
				sendBacklog(client)
			}
			sendOther(clients[0])
			jobCount := 0
			for worker := (&Worker{}); len(clients[0].messages) == 0; jobCount++ {
				f.now = f.now.Add(time.Millisecond)
				require.True(t, f.server.RunNextJob(worker, f.now))
			}
			require.Equal(t, kind == backlogKind, jobCount > len(clients)/2, "a %s behind %d jobs of kind %s", kind, jobCount, backlogKind)
		}
	}
}

func TestWindowBlocksConnectionUntilWorkerTakesFrame(t *testing.T) {
	f := newFixture(t)
	client, other := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[0].Operator)
	client.resumeCount = 0
	for range maxQueuedFrames {
		client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
	}
	require.True(t, client.connection.IsBlocked())
	require.False(t, other.connection.IsBlocked())
	require.True(t, f.server.RunNextJob(&Worker{}, f.now))
	require.False(t, client.connection.IsBlocked())
	f.runJobs()
	require.Equal(t, 1, client.resumeCount)
	for range maxQueuedFrames {
		client.receiveAnswers()
	}

	client.queueMessage(client.buildOpenSession(2, f.Companies[0].Operator))
	require.True(t, client.connection.IsBlocked(), "no read may overtake a session proof")
	f.runJobs()
	require.Equal(t, 2, client.resumeCount)
	f.requireIdle()
}

func TestOnlyCheapJobRunsInlineAndOnlyIfNoneWaits(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RunsJobsInline = true })
	key := f.Companies[0].Operator
	client := f.connectClient(key)
	client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
	client.receiveAnswers()
	bulk := client.buildBulkFrame(buildGet())
	for _, expensive := range []*wire.ClientMessage{wrapFrame(bulk), wrapWrite(f.signRequest(key, buildPut(make([]byte, maxInlineBytes))))} {
		client.messages = nil
		client.queueMessage(expensive)
		client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
		require.Empty(t, client.messages)
		require.Empty(t, f.submitted)
		f.runJobs()
	}
	require.Len(t, f.submitted, 1)
}

// idleDriver starts no worker, so that the test can run several by itself.
type idleDriver struct{ Driver }

func (idleDriver) StartWorker() {}

type countingJob struct{ runCount int }

func (j *countingJob) run(*Effects) { j.runCount++ }

func TestBulkJobsOfOneCompanyTakeHalfOfTheWorkers(t *testing.T) {
	config := newFixture(t).server.config
	config.WorkerCount, config.Driver = 4, idleDriver{}
	server := NewServer(config, time.Time{})
	submitJobs := func(member int, class jobClass, count int) *countingJob {
		submitted := &countingJob{}
		for range count { // Each has its own identity.
			server.scheduler.submitJob(submitted, newAccount("", &server.accounts.companies[member], pki.RoleWorkload).getFlow(class), nil)
		}
		return submitted
	}
	// A job occupies its worker until the worker's next call.
	var workers [4]Worker
	runNextJob := func(index int) bool { return server.RunNextJob(&workers[index], time.Time{}) }
	fresh, admitted := submitJobs(0, newBulkReads, 3), submitJobs(0, admittedBulkReads, 3)
	require.Equal(t, []bool{true, true, false, false}, []bool{runNextJob(0), runNextJob(1), runNextJob(2), runNextJob(3)})

	small, foreign := submitJobs(0, newReads, 1), submitJobs(1, newBulkReads, 1)
	require.Equal(t, []bool{true, true}, []bool{runNextJob(2), runNextJob(3)})
	require.Equal(t, []int{1, 1}, []int{small.runCount, foreign.runCount})
	for range 4 {
		require.True(t, runNextJob(0))
	}
	require.Equal(t, []int{3, 3}, []int{fresh.runCount, admitted.runCount})
	submitJobs(0, newBulkWrites, 1)
	require.Equal(t, []bool{false, true}, []bool{runNextJob(2), runNextJob(0)})
}

func TestJobsBeyondTheirBudgetTakeAThirdOfTheWorkers(t *testing.T) {
	config, now := newFixture(t).server.config, time.Unix(1, 0)
	config.WorkerCount, config.Driver = 3, idleDriver{}
	server := NewServer(config, now)
	flooder, neighbor := newAccount("", &server.accounts.companies[0], pki.RoleWorkload), newAccount("", &server.accounts.companies[0], pki.RoleWorkload)
	flooder.getFlow(newReads).identityBudget.chargeTime(time.Hour, time.Hour, now)
	flood, other := &countingJob{}, &countingJob{}
	for range 3 {
		server.scheduler.submitJob(flood, flooder.getFlow(newReads), nil)
	}
	var workers [2]Worker
	require.True(t, server.RunNextJob(&workers[0], now))
	require.False(t, server.RunNextJob(&workers[1], now))
	server.scheduler.submitJob(other, neighbor.getFlow(newReads), nil)
	require.True(t, server.RunNextJob(&workers[1], now))
	require.True(t, server.RunNextJob(&workers[0], now))
	require.Equal(t, []int{2, 1}, []int{flood.runCount, other.runCount})
}

func TestSmallReadsOfALargeCompanyLeaveTwoWorkers(t *testing.T) {
	config, now := newFixture(t).server.config, time.Unix(1, 0)
	config.WorkerCount, config.Driver = 7, idleDriver{}
	server, reads := NewServer(config, now), &countingJob{}
	for range config.WorkerCount {
		flow := newAccount("", &server.accounts.companies[0], pki.RoleWorkload).getFlow(newReads)
		flow.companyBudget.chargeTime(time.Hour, time.Hour, now)
		server.scheduler.submitJob(reads, flow, nil)
		server.RunNextJob(&Worker{}, now)
	}
	require.Equal(t, 5, reads.runCount)
}

func TestLargestCompanyOfLargeReplicaKeepsItsTier(t *testing.T) {
	for workerCount, isExhausted := range map[int]bool{minLargeWorkerCount - 1: true, minLargeWorkerCount: false} {
		f := newFixture(t, func(config *Config) { config.WorkerCount = workerCount })
		client := f.connectClient(f.issueWorkload(0, "app"))
		flow := client.connection.account.getFlow(newReads)
		for range 2000 { // The company uses 45% of the workers' time.
			f.now = f.now.Add(time.Millisecond)
			startTime := f.now.Add(-time.Duration(workerCount) * 450 * time.Microsecond)
			f.server.scheduler.chargeJob(&Worker{lastFlow: flow, startTime: startTime}, f.now)
		}
		require.Equal(t, isExhausted, flow.companyBudget.isExhausted(f.now), "workerCount=%d", workerCount)
	}
}

func TestWaitingWatchChecksBlockConnectionOnlyIfTheyFillItsWindow(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RunsJobsInline = true })
	client := f.connectClient(f.issueWorkload(0, "app"))
	for range maxQueuedFrames / watchCheckWeight {
		require.False(t, client.connection.IsBlocked())
		client.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_WatchCheck{WatchCheck: &wire.WatchCheck{}}})
	}
	require.True(t, client.connection.IsBlocked())
	f.runJobs()
	require.Len(t, client.messages, maxQueuedFrames/watchCheckWeight)
	require.False(t, client.connection.IsBlocked())
}
