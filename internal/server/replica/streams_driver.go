//go:build streams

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
	"github.com/rivenmoor/heptad/internal/core/terminator"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A link's reader runs jobs itself for maxInlineDuration, which saves a hand-off each. A longer backlog, and nearly
	// all of a saturated replica's, must wait in the scheduler, which is fair.
	maxInlineDuration       = workerFlushInterval
	saturatedInlineDuration = maxInlineDuration / 10
	// A batch that is read within maxPipelineGap of the previous one's return was already buffered.
	maxPipelineGap = 20 * time.Microsecond
)

// frontendDriver gives the front end and the terminator their goroutines and timers. It implements clientPath and their
// Driver interfaces.
type frontendDriver struct {
	pathDriver
	*frontend.Server
	terminator      *terminator.Terminator
	channelCounters terminator.Counters
	// resumed holds the channels whose connections are no longer blocked.
	resumed *workQueue[*terminator.Channel]
}

func openFrontend(r *replica) {
	workerCount := max(1, min(getCoreCount(), runtime.GOMAXPROCS(0)-1)) // Consensus always finds a free processor.
	r.workers, r.watches = newWorkerPool(workerCount), watching.NewTracker(r.node, r.hasPendingHints.signal)
	d := &frontendDriver{pathDriver: pathDriver{r, r.workers}}
	d.Server = frontend.NewServer(frontend.Config{
		RequestVerifier: r.verifier, ObserveFrame: r.observeFrame,

		Genesis: r.genesis, Self: r.self, Node: r.node, Driver: d, ResumptionKey: r.resumptionKey,
		WorkerCount: workerCount, RunsJobsInline: true, ConnectionLimit: maxChannelCount,
	}, time.Now())
	d.terminator, d.resumed = terminator.New(d, &d.channelCounters), newWorkQueue[*terminator.Channel]()
	r.path, r.counters = d, &d.Counters
}

// StartDiskRead leaves the goroutine to end by itself: it fails at once on a closed store.
func (d *frontendDriver) StartDiskRead(read func()) { go read() }

func (d *frontendDriver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range cap(d.starts) {
		worker := &frontend.Worker{}
		workers.Go(func() {
			d.runWorker(ctx, jobWorker{
				Worker: &worker.Worker, flush: func() { worker.Flush(nil) },
				runNextJob: func(now time.Time) bool { return d.RunNextJob(worker, now) },
			})
		})
	}
	workers.Go(func() { d.resumeChannels(ctx) })
	workers.Go(func() {
		callPeriodically(ctx, terminator.TickInterval, func(now time.Time) {
			effects := &frontend.Effects{Now: now, IsBusy: true}
			d.terminator.HandleTick(effects)
			effects.Flush(nil)
		})
	})
	callPeriodically(ctx, frontend.TickInterval, func(now time.Time) {
		effects := &frontend.Effects{Now: now}
		d.HandleTick(effects)
		effects.Flush(nil)
	})
}

func (d *frontendDriver) handleReadStateChange() { d.HandleReadStateChange(time.Now()) }

func (d *frontendDriver) handleOutcomes(batches []writeOutcomes) {
	effects := &frontend.Effects{Now: time.Now()}
	for _, outcomes := range batches {
		d.HandleOutcomes(outcomes.blocks, outcomes.refused, effects)
	}
	effects.Flush(nil)
}

// runHintRound flushes a gateway's link once for all its hosts' hints.
func (d *frontendDriver) runHintRound() bool {
	effects := &frontend.Effects{Now: time.Now()}
	defer effects.Flush(nil)
	return d.watches.RunRound(effects)
}

func (d *frontendDriver) announceKeys(
	credentials *service.Credentials, key *node.SigningKey, waitUntil func(time.Time) bool,
) {
	const step, maxDuration = time.Millisecond, 2 * time.Second
	clients, startTime := d.ListConnections(), time.Now()
	rotationInterval := time.Duration(d.genesis.Message.Parameters.RotationIntervalNs)
	duration := min(time.Duration(len(clients))*step, maxDuration, rotationInterval/8)
	for index, client := range clients {
		if !waitUntil(startTime.Add(duration * time.Duration(index) / time.Duration(len(clients)))) {
			return
		}
		if next := cmp.Or(key, d.node.GetServingState().ActiveKey); next != nil {
			effects := &frontend.Effects{Now: time.Now()}
			client.AnnounceBinding(cmp.Or(credentials, &d.credentials.Load().Credentials), next, effects)
			effects.Flush(nil)
		}
	}
	waitUntil(startTime.Add(duration))
}

func (d *frontendDriver) resumeChannels(ctx context.Context) {
	effects := &frontend.Effects{IsBusy: true}
	for ctx.Err() == nil {
		for _, resumed := range d.resumed.takeAll(ctx) {
			effects.Now = time.Now()
			resumed.DeliverMessages(effects)
		}
		effects.Flush(nil)
	}
}

func (d *frontendDriver) serveLink(
	ctx context.Context, server *linkServer, conn *transport.Conn, company int, memberListVersion uint64,
) {
	link := gatewaynet.AcceptLink(conn, &server.stripes)
	var stepSender sync.WaitGroup
	defer stepSender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stepSender.Go(func() { d.sendMemberListSteps(ctx, link, memberListVersion) })
	d.receivePackets(link, company)
}

// sendMemberListSteps sends the steps that follow version (R7), and closes the link when ctx ends.
func (d *frontendDriver) sendMemberListSteps(ctx context.Context, link channel.Sink, version uint64) {
	defer link.Close()
	for isRunning := true; isRunning; isRunning = retry.SleepFor(ctx, frontend.TickInterval) {
		for steps := d.replica.node.GetServingState().MemberListSteps; version < uint64(len(steps)); version++ {
			link.QueuePacket(channel.Packet{Kind: channel.MemberListPacket, Body: wire.Encode(steps[version])})
			link.Flush()
		}
	}
}

func (d *frontendDriver) StartHandshake(route *terminator.Route) channel.Pipe {
	return d.gatewayLinks.startHandshake(route.Link.Company, route.SendHandshake, func(exporter channel.Exporter) {
		effects := &frontend.Effects{Now: time.Now()}
		route.EndHandshake(exporter, effects)
		effects.Flush(nil)
	})
}

func (d *frontendDriver) AcceptChannel(accepted *terminator.Channel, exporter channel.Exporter) terminator.Connection {
	client := &clientConn{replica: d.replica, driver: d, channel: accepted}
	client.Connection = d.Accept(accepted, exporter, client)
	return client.Connection
}

func (d *frontendDriver) receivePackets(conn *gatewaynet.PacketConn, company int) {
	link, effects := d.terminator.AddLink(conn, company), &frontend.Effects{}
	// The reader has had a backlog from busyTime to returnTime.
	var busyTime, returnTime time.Time
	_ = conn.ReceiveBatches(func(batch []channel.Packet) error { // The gateway reports the cause of the end.
		inlineDuration := maxInlineDuration
		if effects.Now = time.Now(); d.isSaturated(effects.Now) {
			inlineDuration = saturatedInlineDuration
		}
		if effects.Now.Sub(returnTime) > maxPipelineGap {
			busyTime = effects.Now
		}
		for index, packet := range batch {
			if index > 0 {
				effects.Now = time.Now()
			}
			effects.IsBusy = effects.Now.Sub(busyTime) > inlineDuration
			link.HandlePacket(packet, effects)
		}
		effects.Flush(nil)
		returnTime = time.Now()
		return nil
	})
	effects.Now = time.Now()
	link.Close(effects)
	effects.Flush(nil)
}

func startPacketGateway(g *embeddedGateway, links gatewaylink.Config) {
	gateway := gatewaynet.NewGateway(links, nil)
	g.workers.Go(func() { gateway.Run(g.ctx) })
	g.serveFunc = func(conn *transport.Conn, accepted *acceptor.Conn, onClose func()) {
		defer onClose()
		gateway.ServeHost(conn, accepted)
	}
}

// addChannelCounters adds the terminator's counters to values, if the replica runs one.
func addChannelCounters(r *replica, values map[string]uint64) {
	if d, isFrontend := r.path.(*frontendDriver); isFrontend {
		values["channel.attachments"] = d.channelCounters.AttachmentCount.Load()
		values["rejected.G3"] = d.channelCounters.ForgedRecordCount.Load()
	}
}
