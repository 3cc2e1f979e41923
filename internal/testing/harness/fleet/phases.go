package fleet

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// secretsPerLogin is how many secrets a new workload reads, one after the other.
const secretsPerLogin = 5

// arrivals is the Poisson process of one kind of operation in one phase, at the rates of the whole fleet.
type arrivals struct {
	startRate, endRate float64
	release            func(intendedTime time.Time, workers *workerPool)
}

// workerPool spares each operation a new goroutine, whose stack would have to grow several times.
type workerPool = generator.WorkerPool[func()]

// startPhases starts all load. Arrivals for a host that does not run in this process are omitted.
func (p *process) startPhases(ctx context.Context, startTime time.Time) {
	p.start = time.Now().Add(time.Until(startTime))
	p.load.Go(func() error { return p.runArrivals(ctx, requestStream, p.buildRequestArrivals) })
	p.load.Go(func() error { return p.runArrivals(ctx, loginStream, p.buildLoginArrivals) })
	p.requests.Go(func() { p.followWatcherCounts(ctx) })
	p.requests.Go(func() { p.repeatDuringPhases(ctx, p.plan.BroadcastPeriod.Duration, p.changeBroadcastKey) })
	p.requests.Go(func() { p.repeatDuringPhases(ctx, p.plan.WorkloadRevocationPeriod.Duration, p.revokeInTurn) })
}

func (p *process) runArrivals(ctx context.Context, stream uint64, build func(workload.Phase, *rand.Rand) arrivals) error {
	random := rand.New(rand.NewPCG(p.plan.Seed, stream+uint64(p.ShareIndex)))
	var all []arrivals
	for _, phase := range p.plan.Phases {
		all = append(all, build(phase, random))
	}
	workers := &workerPool{RunTask: func(run func()) {
		defer p.outstandingCount.Add(-1)
		run()
	}}
	defer workers.StopWorkers()
	start, fraction := p.start, p.share.LoadFraction
	for index, next := range all {
		duration := p.plan.Phases[index].Duration.Duration
		err := generator.ReleaseArrivals(ctx, start, duration, next.startRate*fraction, next.endRate*fraction, random,
			func(intendedTime time.Time) {
				p.waitWhileIdle(intendedTime)
				next.release(intendedTime, workers)
			})
		if err != nil {
			return err
		}
		start = start.Add(duration)
	}
	return nil
}

// waitWhileIdle lets a process without hosts pass its arrivals in batches, instead of waking for each. Hosts restart
// in the order of their indexes.
func (p *process) waitWhileIdle(intendedTime time.Time) {
	const idleInterval = 20 * time.Millisecond
	if p.hosts[0].Load() == nil && time.Since(intendedTime) < time.Millisecond {
		time.Sleep(idleInterval)
	}
}

func (p *process) newKeySampler(distribution *workload.Distribution, random *rand.Rand) func(hostSlot int) uint32 {
	drawRank := generator.NewSampler(distribution, p.plan.countHostKeys(p.share.FirstHost), random)
	return func(hostSlot int) uint32 { return p.plan.findHostKey(p.share.FirstHost+hostSlot, drawRank()) }
}

func (p *process) buildRequestArrivals(phase workload.Phase, random *rand.Rand) arrivals {
	type sessionSlot struct{ host, session int }
	var slots []sessionSlot
	for host := range p.hosts {
		for session := range p.plan.getHostPart(p.plan.SessionCount, p.share.FirstHost+host) {
			slots = append(slots, sessionSlot{host, session})
		}
	}
	drawSession := generator.NewSampler(phase.Sessions, len(slots), random)
	drawReadKey, drawWriteKey := p.newKeySampler(phase.ReadKeys, random), p.newKeySampler(phase.WriteKeys, random)
	return arrivals{phase.Rate, *phase.EndRate, func(intendedTime time.Time, workers *workerPool) {
		class, drawKey := history.WriteClass, drawWriteKey
		if random.Float64() < phase.Mix.GetReadShare() {
			class, drawKey = history.ReadClass, drawReadKey
		}
		slot := slots[drawSession()]
		key := drawKey(slot.host)
		if sender := p.hosts[slot.host].Load(); sender != nil {
			sender.startOperation(workers, class, intendedTime, func() {
				sender.sendRequest(class, intendedTime, sender.sessions[slot.session].Load(), key)
			})
		}
	}}
}

func (p *process) buildLoginArrivals(phase workload.Phase, random *rand.Rand) arrivals {
	drawKey := p.newKeySampler(phase.ReadKeys, random)
	return arrivals{phase.LoginRate, phase.LoginRate, func(intendedTime time.Time, workers *workerPool) {
		slot, hasNewClient := random.IntN(len(p.hosts)), random.Float64() < phase.NewClientFraction
		var keys [secretsPerLogin]uint32
		for index := range keys {
			keys[index] = drawKey(slot)
		}
		if sender := p.hosts[slot].Load(); sender != nil {
			sender.startOperation(workers, history.FirstSecretClass, intendedTime, func() {
				sender.runTransientWorkload(intendedTime, keys[:], hasNewClient)
			})
		}
	}}
}

// runTransientWorkload logs in and reads keys. It never closes its session. The sockets of a new client are closed,
// as the kernel does when a process ends.
func (h *host) runTransientWorkload(intendedTime time.Time, keys []uint32, hasNewClient bool) {
	var session *client.Session
	hostClient := h.client
	err := h.measureOperation(history.FirstSecretClass, intendedTime, func(ctx context.Context) (err error) {
		if hasNewClient {
			hostClient, err = h.process.newClient()
		}
		if err == nil {
			session, err = h.process.logIn(ctx, hostClient, h.name, h.process.allocateWorkloadName(), true)
		}
		if err == nil {
			_, err = h.process.readKey(ctx, session, keys[0])
		}
		return err
	})
	if hasNewClient && hostClient != nil {
		defer hostClient.Close()
	}
	if err != nil {
		return
	}
	for _, key := range keys[1:] {
		h.sendRequest(history.ReadClass, time.Now(), session, key)
	}
}

// repeatDuringPhases calls run in the middle of each period, or never if period is zero.
func (p *process) repeatDuringPhases(ctx context.Context, period time.Duration, run func(turn int, intendedTime time.Time)) {
	for offset := period / 2; period > 0 && offset < p.plan.GetDuration(); offset += period {
		intendedTime, turn := p.start.Add(offset), int(offset/period)
		if !SleepUntil(ctx, intendedTime) {
			return
		}
		p.requests.Go(func() { run(turn, intendedTime) })
	}
}

// changeBroadcastKey writes the broadcast key if this process runs the fleet's first host.
func (p *process) changeBroadcastKey(_ int, intendedTime time.Time) {
	if sender := p.hosts[0].Load(); sender != nil && sender.index == 0 {
		sender.sendRequest(history.WriteClass, intendedTime, sender.sessions[0].Load(), p.plan.getBroadcastKey())
	}
}

func (p *process) followWatcherCounts(ctx context.Context) {
	start := p.start
	for _, phase := range p.plan.Phases {
		if !SleepUntil(ctx, start) {
			return
		}
		p.watcherCount.Store(int64(phase.WatcherCount))
		for _, running := range p.listHosts() {
			running.adjustWatchers()
		}
		start = start.Add(phase.Duration.Duration)
	}
}

// listHosts returns the hosts that run in this process.
func (p *process) listHosts() (hosts []*host) {
	for slot := range p.hosts {
		if running := p.hosts[slot].Load(); running != nil {
			hosts = append(hosts, running)
		}
	}
	return hosts
}
