package replica

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxChannelCount bounds the channels that have a session.
	maxChannelCount = 256 << 10
	// maxOutcomeBatches bounds the outcomes that wait for the reply goroutine.
	maxOutcomeBatches = 4096

	// An announcement takes announcementStep per connection, and at most maxAnnouncementTime or an eighth
	// of the rotation interval.
	announcementStep    = time.Millisecond
	maxAnnouncementTime = 2 * time.Second
)

// writeOutcomes is what one round of the node loop decided about requests.
type writeOutcomes struct {
	blocks  []*node.SignedBlock
	refused []*operation.Request
}

// frontendDriver gives the front end its goroutines and timers. It implements frontend.Driver.
type frontendDriver struct {
	*replica
	*workerPool
	outcomes chan writeOutcomes
}

// openFrontend requires the node.
func (r *replica) openFrontend() {
	workerCount := max(1, min(getCoreCount(), runtime.GOMAXPROCS(0)-1)) // Consensus always finds a free processor.
	pool := newWorkerPool(workerCount)
	r.driver = &frontendDriver{replica: r, workerPool: pool, outcomes: make(chan writeOutcomes, maxOutcomeBatches)}
	r.watches = watching.NewTracker(r.node, r.hasPendingHints.signal)
	r.frontend = frontend.NewServer(frontend.Config{
		RequestVerifier: r.verifier, ObserveFrame: r.observeFrame,

		Genesis: r.genesis, Self: r.self, Node: r.node, Driver: r.driver, ResumptionKey: r.resumptionKey,
		WorkerCount: workerCount, RunsJobsInline: true, ConnectionLimit: maxChannelCount,
	}, time.Now())
	pool.server = r.frontend
}

func (d *frontendDriver) GetCredentials() *service.Credentials {
	return &d.credentials.Load().Credentials
}

func (d *frontendDriver) SubmitRequest(event node.RequestReceived) bool {
	return d.inbox.pushRequest(event)
}

// StartDiskRead leaves the goroutine to end by itself: it fails at once on a closed store.
func (d *frontendDriver) StartDiskRead(read func()) { go read() }

func (d *frontendDriver) RecordReads(reads *audit.ReadBuffer) { d.audit.RecordReads(reads) }

func (d *frontendDriver) RecordRefusal(reason wire.RefusalReason, cause error) {
	d.monitor.recordRefusal(reason, cause)
}

// submitOutcomes runs on the node loop and never blocks. The clients of dropped outcomes continue with a
// new attempt (W4).
func (d *frontendDriver) submitOutcomes(blocks []*node.SignedBlock, refused []*operation.Request) {
	if len(blocks) == 0 && len(refused) == 0 {
		return
	}
	select {
	case d.outcomes <- writeOutcomes{blocks: blocks, refused: refused}:
	default:
		d.monitor.incrementCounter("client.dropped_outcomes")
	}
}

func (d *frontendDriver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range cap(d.starts) {
		workers.Go(func() { d.runWorker(ctx) })
	}
	workers.Go(func() { d.sendOutcomes(ctx) })
	ticker := time.NewTicker(frontend.TickInterval)
	defer ticker.Stop()
	for effects := (&frontend.Effects{}); ; effects.Flush(nil) {
		select {
		case <-ticker.C:
			effects.Now = time.Now()
			d.frontend.HandleTick(effects)
		case <-ctx.Done():
			return
		}
	}
}

func (d *frontendDriver) sendOutcomes(ctx context.Context) {
	for effects := (&frontend.Effects{}); ; effects.Flush(nil) {
		select {
		case outcomes := <-d.outcomes:
			effects.Now = time.Now()
			d.frontend.HandleOutcomes(outcomes.blocks, outcomes.refused, effects)
			for range len(d.outcomes) { // Under load, one write per connection covers many blocks.
				outcomes = <-d.outcomes
				d.frontend.HandleOutcomes(outcomes.blocks, outcomes.refused, effects)
			}
		case <-ctx.Done():
			return
		}
	}
}

// announceBinding binds the client connections, one after another, with keys that the replica is about
// to use. Otherwise all would sign and verify at the moment of the change, with requests waiting. Nil
// stands for the current credentials or key. It returns early once the change is urgent, and the
// remaining connections are bound at their next use.
func (r *replica) announceBinding(ctx context.Context, credentials *channelCredentials, key *node.SigningKey) {
	// The second of two announcements must include the result of the first.
	r.announcementMutex.Lock()
	defer r.announcementMutex.Unlock()
	clients, startTime, effects := r.frontend.ListConnections(), time.Now(), &frontend.Effects{}
	duration := min(time.Duration(len(clients))*announcementStep, maxAnnouncementTime, time.Duration(r.genesis.Message.Parameters.RotationIntervalNs)/8)
	for index, client := range clients {
		serving := r.node.GetServingState()
		hasLostKey := len(serving.Epoch.GetMemberKeys(r.self).StandbyKey) == 0 // M6.
		if hasLostKey || r.frontend.CheckServing(serving, time.Now()) != nil {
			return
		}
		client.AnnounceBinding(&cmp.Or(credentials, r.credentials.Load()).Credentials, cmp.Or(key, serving.ActiveKey), effects)
		effects.Flush(nil)
		if !retry.SleepFor(ctx, time.Until(startTime.Add(duration*time.Duration(index+1)/time.Duration(len(clients))))) {
			return
		}
	}
}
