// Package recorder loads a cluster and records what the clients send and receive. It uses only the
// public client package and the two binaries, and judges nothing.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

// Options are the settings of a run.
type Options struct {
	OutputDirectory string
	Seed            uint64
	// WorkerCount is the number of workloads that keep their access; at least MinWorkerCount.
	WorkerCount int
}

// MinWorkerCount gives each of the four watching workers a client that it shares with other workloads.
const MinWorkerCount = 16

type recorder struct {
	Options
	cluster   *cluster
	random    *rand.Rand
	startTime time.Time
	operators []*client.Session
	hosts     []*client.Client
	// earlierAuditEntryCount counts the entries that precede the run, such as the first write of `heptad dev`.
	earlierAuditEntryCount uint64
	// actors includes removedGrantees and revokedWorkloads, which lose their access during the run.
	actors, removedGrantees, revokedWorkloads []*actor
	// burstSenders holds, for each revoked workload, the workloads of its company on its host that send only bursts.
	burstSenders [][]*actor
	// removalCount is the number of removals of access in progress.
	removalCount atomic.Int32
	requestCount atomic.Int64

	mutex    sync.Mutex
	events   []*history.Event
	receipts map[*history.Event]*client.Receipt
	// lastSavedWrite is the write of keys that returned last, or nil.
	lastSavedWrite *history.Event
}

func newRecorder(options Options, target *cluster) *recorder {
	return &recorder{
		Options: options, cluster: target,
		random: rand.New(rand.NewPCG(options.Seed, 0)), startTime: time.Now(), receipts: map[*history.Event]*client.Receipt{},
	}
}

// Run creates a loopback cluster in the output directory, and records one run in which it applies the
// faults itself. After a failure in the run it returns the history so far together with the error.
func Run(ctx context.Context, binaryDirectory string, options Options) (*history.History, error) {
	r := newRecorder(options, &cluster{binaryDirectory: binaryDirectory, directory: filepath.Join(options.OutputDirectory, "cluster")})
	defer r.cluster.stopAll()
	if err := r.cluster.startDev(ctx); err != nil {
		return nil, err
	}
	if err := r.createActors(ctx); err != nil {
		return nil, err
	}
	err := errors.Join(r.runLoad(ctx, r.runFaults), r.addReceiptFiles(ctx))
	err = errors.Join(err, r.cluster.killServers(ctx, roleReplica, allMembers...), r.cluster.killServers(ctx, roleIssuer, allMembers...), r.scanFiles(options.OutputDirectory))
	recorded, historyErr := r.buildHistory()
	return recorded, errors.Join(err, historyErr)
}

func (r *recorder) buildHistory() (*history.History, error) {
	trust, err := os.ReadFile(r.cluster.getPath(0, "trust.toml"))
	recorded := &history.History{FormatVersion: history.FormatVersion, Seed: r.Seed, StartTime: r.startTime, Trust: string(trust)}
	for _, event := range r.listEvents() {
		recorded.Events = append(recorded.Events, *event)
	}
	return recorded, err
}

func (r *recorder) createActors(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, member := range allMembers {
		operator, err := client.Open(r.cluster.getPath(member, "client.toml"))
		if err != nil {
			return err
		}
		r.operators = append(r.operators, operator)
	}
	for range r.WorkerCount / 2 {
		host, err := client.New(r.operators[0].GetClient().GetTrust(), client.Options{})
		if err != nil {
			return err
		}
		r.hosts = append(r.hosts, host)
	}
	// Workloads with and without access share hosts, and so connections and the reads of their watches.
	// Members 0 to 2 keep their access. Members 3 to 5 each have one grant, and member 6 has none.
	for index := range r.WorkerCount {
		r.actors = append(r.actors, &actor{name: fmt.Sprint("worker", index), member: index % 3, hostIndex: index % len(r.hosts)})
	}
	for index := range 3 {
		r.removedGrantees = append(r.removedGrantees, &actor{name: fmt.Sprint("grantee", index), member: 3 + index, hostIndex: index})
		r.revokedWorkloads = append(r.revokedWorkloads, &actor{name: fmt.Sprint("revoked", index), member: index, hostIndex: index + 1})
		r.burstSenders = append(r.burstSenders, nil)
		for number := range burstSessionCount {
			r.burstSenders[index] = append(r.burstSenders[index], &actor{name: fmt.Sprint("burst", index, "-", number), member: index, hostIndex: index + 1})
		}
	}
	r.actors = slices.Concat(r.actors, r.removedGrantees, r.revokedWorkloads, []*actor{{name: history.ActorOutsider, member: 6}})
	var grants []client.Grant
	for _, enrolled := range slices.Concat(r.actors, slices.Concat(r.burstSenders...)) {
		if err := r.enrollActor(ctx, enrolled); err != nil {
			return fmt.Errorf("enroll %s: %w", enrolled.name, err)
		}
		if enrolled.name != history.ActorOutsider {
			grants = append(grants, client.Grant{Grantee: enrolled.session.GetID(), Permission: client.PermissionReadWrite})
		}
	}
	summary, err := r.operators[0].ListAudit(ctx, client.AuditOptions{LastCount: 1}, func(client.AuditEntry) error { return nil })
	if err != nil {
		return err
	}
	r.earlierAuditEntryCount = summary.HeadIndex
	_, err = r.operators[0].CreateNamespace(ctx, namespace, grants...)
	return err
}

func (r *recorder) enrollActor(ctx context.Context, enrolled *actor) error {
	content, err := os.ReadFile(r.cluster.getPath(enrolled.member, "client.toml"))
	if err != nil {
		return err
	}
	var settings struct {
		IssuerAddresses []string `toml:"issuer_address"`
	}
	if err := toml.Unmarshal(content, &settings); err != nil {
		return err
	}
	operator, issuerAddress := r.operators[enrolled.member], strings.Join(settings.IssuerAddresses, ",")
	trust := operator.GetClient().GetTrust()
	token, err := operator.CreateEnrollmentToken(ctx, enrolled.name, time.Minute)
	if err != nil {
		return err
	}
	credential, err := client.Enroll(ctx, trust, issuerAddress, token)
	if err != nil {
		return err
	}
	enrolled.session, err = r.hosts[enrolled.hostIndex].NewSession(client.SessionConfig{Credential: credential, IssuerAddress: issuerAddress})
	return err
}

// runLoad sends requests while runFaults runs, and then records the final state.
func (r *recorder) runLoad(ctx context.Context, runFaults func(context.Context) error) error {
	var watchers, senders sync.WaitGroup
	defer watchers.Wait()
	watchContext, stopWatchers := context.WithCancel(ctx)
	defer stopWatchers()
	for _, sender := range slices.Concat(r.actors[:4], r.removedGrantees, r.revokedWorkloads) {
		startContext, cancel := context.WithTimeout(ctx, time.Minute)
		watcher, err := sender.session.Watch(startContext, namespace+"/", client.WatchOptions{})
		cancel()
		if err != nil {
			return err
		}
		watchers.Go(func() { r.runWatcher(watchContext, sender, watcher) })
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	for index, sender := range r.actors {
		senders.Go(func() { r.runRequests(loadContext, sender, rand.New(rand.NewPCG(r.Seed, uint64(index+1)))) })
	}
	for _, reader := range r.actors[4 : MinWorkerCount/2] {
		senders.Go(func() { r.followWrites(loadContext, reader) })
		senders.Go(func() { pollStatus(loadContext, reader) })
	}
	for index, revoked := range r.revokedWorkloads {
		random := rand.New(rand.NewPCG(^r.Seed, uint64(index)))
		senders.Go(func() {
			r.runBursts(loadContext, append([]*actor{revoked, r.removedGrantees[(index+1)%3]}, r.burstSenders[index]...), random)
		})
	}
	for _, reader := range []*actor{r.actors[0], r.actors[1], r.revokedWorkloads[1], r.removedGrantees[1]} {
		senders.Go(func() { r.runSnapshots(loadContext, reader) })
	}
	watchers.Go(func() { r.recordAccusations(watchContext) })
	senders.Go(func() { r.checkMembers(loadContext) })
	senders.Go(func() { r.revokeKeys(loadContext) })
	time.Sleep(2 * time.Second)
	err := runFaults(ctx)
	time.Sleep(2 * time.Second)
	stopLoad()
	senders.Wait()
	readContext, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	r.readBack(readContext)
	r.recordProofs(readContext)
	r.recordAudit(readContext)
	err = errors.Join(err, r.recordAuditedReads(readContext))
	time.Sleep(6 * time.Second) // A watcher that got no hint reads within 5 s.
	return err
}

// addReceiptFiles fetches the receipt file of each administrative command, of a sample of the writes, of each
// write that has a new signing key, and of each write in the block of a revoked workload's last ones. Only a file has the request and the certificates.
func (r *recorder) addReceiptFiles(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	knownKeys := map[string]bool{}
	events := r.listEvents()
	sampleInterval := max(10, len(events)/5000)
	isLastBlock := r.findLastBlocks(events)
	for index, event := range events {
		receipt := r.receipts[event]
		if receipt == nil {
			continue
		}
		needsFile := event.Kind != history.KindWrite || index%sampleInterval == 0 || isLastBlock[event.Position.Sequence]
		for _, signer := range receipt.GetInfo().Signers {
			needsFile = needsFile || !knownKeys[signer.PublicKey]
			knownKeys[signer.PublicKey] = true
		}
		var err error
		if event.Receipt, err = receipt.MarshalBinary(); err == nil && needsFile {
			event.ReceiptFile, err = r.operators[0].MarshalReceipt(ctx, receipt)
		}
		if err != nil {
			return fmt.Errorf("receipt of sequence=%d: %w", event.Position.Sequence, err)
		}
	}
	return nil
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) listEvents() []*history.Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.events)
}

// record ends event with the outcome of err. result is nil unless the event is a write.
func (r *recorder) record(event *history.Event, err error, result *client.WriteResult) {
	event.End, event.Outcome = r.getTime(), classifyError(err)
	if err != nil {
		event.Error = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result != nil {
		event.Position = history.Position{Sequence: result.Sequence, Index: uint64(result.Index)}
		r.receipts[event] = result.Receipt
	}
	if event.Kind == history.KindWrite && err == nil {
		r.lastSavedWrite = event
	}
	r.events = append(r.events, event)
}

func classifyError(err error) string {
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.OutcomeUnknown
	case errors.Is(err, client.ErrOverloaded):
		return history.OutcomeOverloaded
	case errors.Is(err, client.ErrConflict):
		return history.OutcomeConflict
	case errors.Is(err, client.ErrDenied):
		return history.OutcomeDenied
	case errors.Is(err, client.ErrNotFound):
		return history.OutcomeNotFound
	case errors.Is(err, client.ErrNoQuorum):
		return history.OutcomeNoQuorum
	}
	return history.OutcomeFailed
}
