package replica

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/responder"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/network/eventloop"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxLoopCount bounds a replica's loops. It has three per four cores, because a link stays on its loop, and only the
// load shows which links are busy. A loop without busy links costs almost nothing.
const maxLoopCount = 8

// responderDriver gives package responder its loops, workers and timer. It implements responder.Driver.
type responderDriver struct {
	*replica
	*workerPool
	*responder.Server
	loops []responderLoop
	// acceptedLinkCounts spreads each company's links over the loops.
	acceptedLinkCounts [wire.MaxMemberCount]atomic.Uint32
}

type responderLoop struct {
	events *eventloop.Loop
	core   *responder.Loop
}

// openResponder opens descriptors, which only run releases.
func (r *replica) openResponder() error {
	loopCount := min(max(1, getCoreCount()*3/4), maxLoopCount)
	workerCount := max(1, min(getCoreCount(), runtime.GOMAXPROCS(0))/2)
	r.workers, r.watches = newWorkerPool(workerCount), watching.NewTracker(r.node, r.hasPendingHints.signal)
	d, now := &responderDriver{replica: r, workerPool: r.workers}, time.Now()
	r.path, r.counters = d, &service.Counters{}
	d.Server = responder.NewServer(responder.Config{
		Genesis: r.genesis, Self: r.self, Node: r.node, Driver: d, ResumptionKey: r.resumptionKey,
		RequestVerifier: r.verifier, Watches: r.watches, Counters: r.counters, WorkerCount: workerCount,
		ChannelLimit: maxChannelCount, ObserveRequest: r.observeFrame, IsPrimary: r.node.IsPrimary,
	}, now)
	for range loopCount {
		events, err := eventloop.New(eventloop.Options{})
		if err != nil {
			return fmt.Errorf("open an event loop: %w", err)
		}
		d.loops = append(d.loops, responderLoop{events: events, core: d.NewLoop(events.Wake, now)})
	}
	return nil
}

func (d *responderDriver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, loop := range d.loops {
		// The turn's own time precedes the reads, which can take long after a pause of the process.
		endTurn := eventloop.HandlerFunc(func(time.Time) time.Time { return loop.core.EndTurn(time.Now()) })
		workers.Go(func() { loop.events.Run(ctx, endTurn) })
	}
	for range cap(d.starts) {
		worker := &responder.Worker{}
		runNextJob := func(now time.Time) bool { return d.RunNextJob(worker, now) }
		workers.Go(func() { d.runWorker(ctx, jobWorker{Worker: &worker.Worker, runNextJob: runNextJob, flush: func() {}}) })
	}
	callPeriodically(ctx, responder.TickInterval, d.HandleTick)
}

func (d *responderDriver) GetCredentials() *service.Credentials {
	return &d.credentials.Load().Credentials
}

func (d *responderDriver) SubmitRequest(event node.RequestReceived) bool {
	return d.inbox.pushRequest(event)
}

func (d *responderDriver) RecordReads(reads *audit.ReadBuffer) { d.audit.RecordReads(reads) }

func (d *responderDriver) RecordRefusal(reason wire.RefusalReason, cause error) {
	d.monitor.recordRefusal(reason, cause)
}

// linkReceiver passes the events of a link's connection to the core.
type linkReceiver struct {
	loop     *eventloop.Loop
	conn     *eventloop.Conn
	link     *responder.Link
	onClose  func()
	onDefect func(cause error)
}

func (r *linkReceiver) HandleMessage(message []byte) {
	if err := r.link.HandleMessage(message, r.loop.GetTime()); err != nil {
		r.onDefect(err)
		r.conn.Close(err)
	}
}

// HandleClose logs nothing, because the gateway reports the cause.
func (r *linkReceiver) HandleClose(error) {
	r.link.Close()
	r.onClose()
}

func (d *responderDriver) serveLink(
	ctx context.Context, server *linkServer, conn *transport.Conn, company int, memberListVersion uint64,
) {
	gatewaylink.AnswerRequest(conn, nil)
	conn.SetOptions(gatewayloop.BuildLinkOptions(exchange.MaxRequestMessageBytes))
	loop := d.loops[(uint32(company)+d.acceptedLinkCounts[company].Add(1))%uint32(len(d.loops))]
	closed, address := make(chan struct{}), conn.GetRemoteAddress().String()
	receiver := &linkReceiver{
		loop: loop.events, onClose: func() { close(closed) },
		onDefect: func(cause error) { d.monitor.recordRejection("G2", address, cause) },
	}
	err := loop.events.AdoptAcceptedLink(conn, &server.stripes, func(adopted *eventloop.Conn) eventloop.Receiver {
		receiver.conn = adopted
		var sink exchange.Sink = gatewayloop.Sink{Conn: adopted}
		if d.wrapLinkSink != nil {
			sink = d.wrapLinkSink(sink)
		}
		receiver.link = loop.core.AddLink(sink, company, memberListVersion)
		return receiver
	})
	if err != nil {
		return
	}
	select {
	case <-closed:
	case <-ctx.Done():
		loop.events.Post(func() { receiver.conn.Close(nil) }) // A loop that has stopped closes it by itself.
		<-closed
	}
}

func (d *responderDriver) StartHandshake(handshake *responder.Handshake) channel.Pipe {
	return d.gatewayLinks.startHandshake(handshake.GetCompany(), handshake.Send, handshake.End)
}

// StartDiskRead leaves the goroutine to end by itself: it fails at once on a closed store.
func (d *responderDriver) StartDiskRead(read func(now time.Time)) { go func() { read(time.Now()) }() }

func (d *responderDriver) HandleCall(
	control *wire.RequestControl, caller *membership.Identity, reply func(*wire.MemberMessage, error),
) {
	var err error
	switch call := control.Call.(type) {
	case *wire.RequestControl_AuditFetch:
		err = d.startAuditFetch(caller, call.AuditFetch, func(page *wire.AuditPage, cause error) {
			reply(&wire.MemberMessage{AuditPage: page}, cause)
		})
	case *wire.RequestControl_BackupFetch:
		err = d.startBackupFetch(caller, call.BackupFetch, func(part *wire.BackupPart, cause error) {
			reply(&wire.MemberMessage{BackupPart: part}, cause)
		})
	default:
		report, cause := d.buildStatusReport(d.gatewayLinks.ctx)
		reply(&wire.MemberMessage{StatusReport: report}, cause)
	}
	if err != nil {
		reply(nil, err)
	}
}

func (d *responderDriver) handleReadStateChange() { d.HandleReadStateChange() }

func (d *responderDriver) handleOutcomes(batches []writeOutcomes) {
	for _, outcomes := range batches {
		d.HandleOutcomes(outcomes.blocks, outcomes.refused, time.Now())
	}
}

func (d *responderDriver) runHintRound() bool { return d.RunHintRound(time.Now()) }

func (d *responderDriver) announceKeys(
	credentials *service.Credentials, key *node.SigningKey, waitUntil func(time.Time) bool,
) {
	if now := time.Now(); waitUntil(now) {
		waitUntil(now.Add(d.StartAnnouncement(credentials, key, now)))
		d.EndAnnouncement()
	}
}
