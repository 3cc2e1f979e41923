// Package replica is the replica process: sockets, disks and timers around one node.Node. It makes
// no protocol decision.
//
// One goroutine, the node loop, feeds events to the node and hands its effects to workers: the WAL
// writer, the job lanes, the reply sender and the callers of the issuer. Reads never enter the
// loop. The clientPath answers them, on its link's goroutine or on a worker.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/server/reload"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// verifierCapacity covers the requests between their arrival from a client and their proposal.
const verifierCapacity = 128 << 10

// reopenDelay keeps a disk whose errors come and go from causing a busy loop.
const reopenDelay = 100 * time.Millisecond

type replica struct {
	genesis       *membership.Genesis
	self          int
	members       *memberTracker
	verifier      *signature.Verifier
	issuer        *issuerapi.Caller
	positionQuery *issuerapi.PositionQuery
	enrollment    membership.Credential
	resumptionKey *channel.ResumptionKey
	monitor       *monitor
	wrapLinkSink  func(sink exchange.Sink) exchange.Sink
	// runningGateway is the embedded one, or nil before its first host.
	runningGateway atomic.Pointer[gatewayloop.Gateway]

	node           Node
	inbox          *inbox
	statusRequests chan chan node.Status
	statusCache    statusCache
	proofs         *proofStore
	// isRunning reports that the node loop answers statusRequests.
	isRunning, isLeaving, isIssuerReachable atomic.Bool
	store                                   atomic.Pointer[kvstore.Store]
	// isWALDamaged reports that the last scrub has found a frame that a segment and its mirror have both lost.
	isWALDamaged atomic.Bool

	walWriter          *walWriter
	lanes              [node.LaneCount]*workQueue[node.Job]
	keyRequests        *workQueue[node.KeyRequest]
	interimKeyRequests *workQueue[node.InterimKeyRequest]
	keyErasures        *workQueue[[]byte]
	position           atomic.Pointer[node.Position]
	issuerPosition     atomic.Pointer[issuerPosition]
	// unacknowledgedSince is nil unless a report of the position is in progress.
	unacknowledgedSince atomic.Pointer[time.Time]

	credentials          atomic.Pointer[channelCredentials]
	mustRenew            wakeup
	links                *peerLinks
	path                 *responderDriver
	counters             *service.Counters
	workers              *workerPool
	outcomes             chan writeOutcomes
	gatewayLinks         *linkServer
	fileLimit            int
	gatewayDialAddresses map[string]string
	watches              *watching.Tracker
	hasPendingHints      wakeup
	audit                *auditlog.Recorder
	// announcementMutex lets one announceBinding run at a time.
	announcementMutex sync.Mutex
	// backupReadCount counts the parts of a backup that are being read.
	backupReadCount  atomic.Int32
	auditFetchCounts [wire.MaxMemberCount]atomic.Int32
	// These were counted before the disk was last reopened.
	inheritedIndexRepairCount, inheritedAuditLossBytes uint64
}

func newReplica(genesis *membership.Genesis, members *membership.MemberList, self int, dialAddresses map[string]string, logger *slog.Logger) *replica {
	tracker := newMemberTracker(members)
	r := &replica{
		members:            tracker,
		genesis:            genesis,
		self:               self,
		verifier:           signature.NewVerifier(verifierCapacity),
		monitor:            newMonitor(logger, tracker),
		inbox:              newInbox(members.GetMemberCount()),
		statusRequests:     make(chan chan node.Status),
		keyRequests:        newWorkQueue[node.KeyRequest](),
		interimKeyRequests: newWorkQueue[node.InterimKeyRequest](),
		keyErasures:        newWorkQueue[[]byte](),
		outcomes:           make(chan writeOutcomes, maxOutcomeBatches),
		hasPendingHints:    newWakeup(),
		mustRenew:          newWakeup(),
		fileLimit:          transport.GetFileLimit(),
	}
	for lane := range r.lanes {
		r.lanes[lane] = newWorkQueue[node.Job]()
	}
	r.links = newPeerLinks(genesis, tracker, self, dialAddresses, &r.credentials, r.monitor)
	r.proofs = newProofStore(r)
	return r
}

// Run runs a replica until ctx ends, hands over, and then returns nil. It returns an error if the replica
// cannot start or must stop (O6, C6). It waits for its issuer as long as necessary (C3).
func Run(ctx context.Context, settings *config.Replica, logger *slog.Logger) error {
	return RunWith(ctx, settings, logger, NewDependencies())
}

// RunWith is Run with the caller's dependencies.
func RunWith(ctx context.Context, settings *config.Replica, logger *slog.Logger, dependencies Dependencies) error {
	var mustReopen, mustVerifyState, isForked bool
	openNode := dependencies.OpenNode
	dependencies.OpenNode = func(nodeConfig node.Config, now time.Time) (Node, error) {
		nodeConfig.MustVerifyState, nodeConfig.IsForked = mustVerifyState, isForked
		return openNode(nodeConfig, now)
	}
	var previous *replica
	for {
		r, err := loadReplica(settings, logger)
		if err != nil {
			return err
		}
		if previous != nil {
			r.inheritFrom(previous)
		}
		previous, r.wrapLinkSink = r, dependencies.WrapLinkSink
		err = r.runOneNode(ctx, settings, dependencies)
		mustReopen, mustVerifyState = node.MustReopen(err)
		isForked = errors.Is(err, node.ErrForked)
		if !mustReopen || !errors.Is(err, errNodeFailed) {
			return err
		}
		logger.Warn("the replica opens its disk again", "rule", "C7", "is_state_damaged", mustVerifyState,
			"cause", err)
		if !retry.SleepFor(ctx, reopenDelay) {
			return nil
		}
	}
}

// loadReplica reads the files that settings name.
func loadReplica(settings *config.Replica, logger *slog.Logger) (*replica, error) {
	genesis, err := config.LoadSignedGenesis(settings.GenesisFile)
	if err != nil {
		return nil, config.NewFieldError("genesis_file", err)
	}
	members, err := config.LoadServerMembers(settings.TrustFile, genesis)
	if err != nil {
		return nil, err
	}
	self, err := config.FindCompany(members, settings.Company, settings.DialAddresses)
	if err != nil {
		return nil, err
	}
	if _, err := config.FindCompany(members, settings.Company, settings.GatewayDialAddresses); err != nil {
		return nil, fmt.Errorf("gateway_dial_addresses: %w", err)
	}
	r := newReplica(genesis, members, self, settings.DialAddresses, logger)
	r.gatewayDialAddresses = settings.GatewayDialAddresses
	if err := r.loadEnrollment(settings.EnrollmentCredentialFile, members.Members[self].TrustDomain); err != nil {
		return nil, config.NewFieldError("enrollment_credential_file", err)
	}
	return r, nil
}

func (r *replica) runOneNode(ctx context.Context, settings *config.Replica, dependencies Dependencies) (err error) {
	r.issuer = issuerapi.NewCaller(issuerapi.Config{
		Address: settings.IssuerAddress.String(), ClusterID: r.genesis.ClusterID, Members: r.members.Load(),
		Company: settings.Company, Enrollment: r.enrollment.Signer,
	})
	defer r.issuer.Close()
	r.positionQuery = r.issuer.NewPositionQuery()
	stopMonitoring, err := monitoring.Start(settings.Monitoring, r.buildMonitoredProcess(), r.monitor.logger)
	if err != nil {
		return err
	}
	defer stopMonitoring()

	if r.issuerPosition.Load() == nil && !r.fetchPosition(ctx) {
		return nil
	}
	disk, err := r.openNode(settings, dependencies)
	if err != nil {
		return fmt.Errorf("open data_directory %s: %w", settings.DataDirectory, err)
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	defer r.node.Close()
	r.audit = r.newAuditRecorder(settings, dependencies.FileSystem, disk.directory.GetAuditSpoolPath())
	defer r.audit.Start()()
	r.followMembers()
	if r.credentials.Load() == nil {
		credentials := r.obtainCredentials(ctx)
		if credentials == nil {
			return nil
		}
		r.credentials.Store(credentials)
	}
	return r.listenAndServe(ctx, settings, disk)
}

// listenAndServe listens only now, so that clients of a starting replica fail at once instead of
// waiting in the kernel's backlog. It returns once every goroutine has ended.
func (r *replica) listenAndServe(ctx context.Context, settings *config.Replica, disk *disk) error {
	clientListener, err := net.Listen("tcp", settings.ClientListenAddress)
	if err != nil {
		return fmt.Errorf("client_listen_address: %w", err)
	}
	defer clientListener.Close()
	peerListener, err := net.Listen("tcp", settings.PeerListenAddress)
	if err != nil {
		return fmt.Errorf("peer_listen_address: %w", err)
	}
	defer peerListener.Close()
	if err := r.openResponder(); err != nil {
		return err
	}
	reload.ReportStarted(ctx)
	r.monitor.logLimited(slog.LevelInfo, "replica is listening", "company", settings.Company,
		"client_address", clientListener.Addr().String(), "peer_address", peerListener.Addr().String())

	shutdownRequested := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	r.proofs.load(settings.DataDirectory)
	r.store.Store(disk.store)
	isAwaitingIssuers := r.node.GetStatus(time.Now()).IsAwaitingIssuers
	group, ctx := errgroup.WithContext(ctx)
	r.isRunning.Store(true)
	defer r.isRunning.Store(false)
	group.Go(func() error { return r.serveNetwork(ctx, clientListener, peerListener) })
	group.Go(func() error { return r.walWriter.run(ctx) })
	group.Go(func() error { return r.createKeys(ctx, disk.directory) })
	group.Go(func() error { return r.eraseKeys(ctx, disk.directory) })
	group.Go(func() error { return r.watchMovedData(ctx, disk.fileSystem, settings.DataDirectory) })
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, lane := range r.lanes {
		workers.Go(func() { r.runLane(ctx, lane) })
	}
	workers.Go(func() { disk.store.RunErasure(ctx) })
	workers.Go(func() { disk.store.RunFileScrub(ctx) })
	workers.Go(func() { r.scrubDirectory(ctx, disk) })
	workers.Go(func() { r.markMovedData(ctx, disk, settings.DataDirectory) })
	workers.Go(func() { r.reportPositions(ctx) })
	if isAwaitingIssuers {
		workers.Go(func() { r.waitForAllIssuers(ctx) })
	}
	workers.Go(func() { r.persistMembers(ctx, settings.TrustFile) })
	workers.Go(func() { r.renewCredentials(ctx) })
	workers.Go(func() { r.recertifyActiveKey(ctx) })
	workers.Go(func() { r.createInterimKeys(ctx) })
	workers.Go(func() { r.proofs.run(ctx) })
	workers.Go(func() {
		defer stop()
		select {
		case <-shutdownRequested:
			r.handOver(ctx)
		case <-ctx.Done():
		}
	})
	err = group.Wait()
	_ = disk.closeStore() // Ends the jobs that wait for space. disk.close reports the error.
	return err
}

// serveNetwork runs the node loop and everything that connects it to peers and clients.
func (r *replica) serveNetwork(ctx context.Context, clientListener, peerListener net.Listener) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.gatewayLinks = r.newLinkServer(ctx, transport.NewHandshakeLimiter(getCoreCount()/2))
	workers.Go(func() { r.links.run(ctx) })
	workers.Go(func() { r.servePeers(ctx, peerListener) })
	workers.Go(func() { r.serveClients(ctx, clientListener) })
	workers.Go(func() { r.runClientPath(ctx) })
	return r.runNodeLoop(ctx)
}
