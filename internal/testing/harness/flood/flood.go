// Package flood overloads a cluster with one kind of request, through the public client or without it. Each
// public client has its own flow control, so many together are limited only by the replicas.
package flood

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	requestTimeout = 10 * time.Second
	// errorBackoff keeps refused workers from taking the generator's cores.
	errorBackoff = 10 * time.Millisecond
	// minWorkersPerClient keeps the window of each of many clients full.
	minWorkersPerClient = 4
	// keyGroupCount bounds the keys that a flood writes, and so its stored bytes.
	keyGroupCount   = 64
	smallValueBytes = 64
	leakWorkerCount = 64
	leakTimeout     = 2 * time.Second
)

// Config describes the clients of one process.
type Config struct {
	// Mode is one of workload.FloodModes.
	Mode                     string
	TrustPath, IssuerAddress string
	// Each client has one session, with the next credential of CredentialPaths.
	CredentialPaths []string
	ClientCount     int
	// Namespace receives the writes and the reads, and ListedNamespace the lists.
	Namespace, ListedNamespace string
	// Genesis is encoded. These are for byzantine.ClientConfig.
	Genesis          []byte
	Company, Primary int
}

// Task is the flood of one process.
var Task = child.Task[Config]{Subcommand: "flood", Run: runFlood}

// behavior keeps outstandingCount requests outstanding, which are spread over the clients.
type behavior struct {
	outstandingCount, valueBytes int
	isRead                       bool
	sendRequest                  func(f *flooder, ctx context.Context, session *client.Session, worker int) error
}

var behaviors = map[string]behavior{
	workload.Transactions: {512, smallValueBytes, false, (*flooder).commitTransaction},
	workload.LargePuts:    {64, client.MaxValueBytes, false, (*flooder).putValue},
	workload.SmallPuts:    {8192, smallValueBytes, false, (*flooder).putValue},
	workload.Lists:        {256, 0, false, (*flooder).listNames},
	workload.LargeReads:   {256, client.MaxValueBytes, true, (*flooder).getValue},
	workload.SmallReads:   {8192, smallValueBytes, true, (*flooder).getValue},
}

type flooder struct {
	Config
	trust       *client.Trust
	credentials []client.Credential
	value       []byte

	answeredCount, refusedCount, deniedCount, failedCount atomic.Int64
}

// runFlood closes no client, since its process ends with it.
func runFlood(ctx context.Context, config Config) (_ map[string]int, err error) {
	f := &flooder{Config: config}
	if f.trust, err = client.LoadTrust(config.TrustPath); err != nil {
		return nil, err
	}
	for _, path := range config.CredentialPaths {
		credential, err := client.LoadCredential(path)
		if err != nil {
			return nil, err
		}
		f.credentials = append(f.credentials, credential)
	}
	if slices.Contains(workload.RawFloodModes, config.Mode) {
		return f.runRawClients(ctx)
	}
	sessions := make([]*client.Session, config.ClientCount)
	for index := range sessions {
		if sessions[index], err = f.createSession(index); err != nil {
			return nil, err
		}
	}
	if config.Mode == workload.LeakedClients {
		f.leakClients(ctx, sessions)
	} else if err := f.sendRequests(ctx, sessions); err != nil {
		return nil, err
	}
	counts := map[string]int{
		"answered": int(f.answeredCount.Load()), "refused": int(f.refusedCount.Load()), "denied": int(f.deniedCount.Load()), "failed": int(f.failedCount.Load()),
	}
	// A flood that the cluster never served would leave the others unharmed for the wrong reason.
	counts[fault.EffectCountDetail] = counts["answered"]
	return counts, nil
}

func (f *flooder) createSession(index int) (*client.Session, error) {
	host, err := client.New(f.trust, client.Options{})
	if err != nil {
		return nil, err
	}
	return host.NewSession(client.SessionConfig{Credential: f.credentials[index%len(f.credentials)], IssuerAddress: f.IssuerAddress, IsRenewalDisabled: true})
}

// countOutcome sends one request, and counts it unless the end of the flood interrupts it.
func (f *flooder) countOutcome(ctx context.Context, timeout time.Duration, send func(context.Context) error) {
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch err := send(requestContext); {
	case err == nil:
		f.answeredCount.Add(1)
		return
	case ctx.Err() != nil:
		return
	case errors.Is(err, client.ErrRateLimited):
		f.refusedCount.Add(1)
	case errors.Is(err, client.ErrDenied):
		f.deniedCount.Add(1)
	default:
		f.failedCount.Add(1)
	}
	time.Sleep(errorBackoff)
}

// leakClients connects each client to every replica, and leaves it idle.
func (f *flooder) leakClients(ctx context.Context, sessions []*client.Session) {
	var workers sync.WaitGroup
	for worker := range leakWorkerCount {
		workers.Go(func() {
			for index := worker; index < len(sessions) && ctx.Err() == nil; index += leakWorkerCount {
				f.countOutcome(ctx, leakTimeout, func(ctx context.Context) error { return sessions[index].Prefetch(ctx) })
			}
		})
	}
	workers.Wait()
	<-ctx.Done()
}

func (f *flooder) sendRequests(ctx context.Context, sessions []*client.Session) error {
	mode, isKnown := behaviors[f.Mode]
	if !isKnown {
		return fmt.Errorf("mode is %q, expected one of %q", f.Mode, workload.FloodModes)
	}
	f.value = make([]byte, mode.valueBytes)
	rand.Read(f.value)
	if mode.isRead {
		if err := f.putValue(ctx, sessions[0], 0); err != nil {
			return fmt.Errorf("put the value that the flood reads: %w", err)
		}
	}
	var workers sync.WaitGroup
	for worker := range max(mode.outstandingCount, minWorkersPerClient*len(sessions)) {
		workers.Go(func() {
			for ctx.Err() == nil {
				f.countOutcome(ctx, requestTimeout, func(ctx context.Context) error {
					return mode.sendRequest(f, ctx, sessions[worker%len(sessions)], worker)
				})
			}
		})
	}
	workers.Wait()
	return nil
}

func (f *flooder) buildKey(worker, index int) string {
	return fmt.Sprintf("%s/%d-%d", f.Namespace, worker%keyGroupCount, index)
}

func (f *flooder) commitTransaction(ctx context.Context, session *client.Session, worker int) error {
	operations := make([]client.Operation, client.MaxTransactionOperations)
	for index := range operations {
		operations[index] = client.NewPut(f.buildKey(worker, index), f.value)
	}
	_, err := session.Commit(ctx, operations...)
	return err
}

func (f *flooder) putValue(ctx context.Context, session *client.Session, worker int) error {
	_, err := session.Put(ctx, f.buildKey(worker, 0), f.value)
	return err
}

func (f *flooder) getValue(ctx context.Context, session *client.Session, _ int) error {
	_, err := session.Get(ctx, f.buildKey(0, 0))
	return err
}

// listNames reads one full page. The generator's key names start with hexadecimal digits, so the pages cover the namespace.
func (f *flooder) listNames(ctx context.Context, session *client.Session, _ int) error {
	after := fmt.Sprintf("%s/%04x", f.ListedNamespace, mathrand.IntN(1<<16))
	_, err := session.ListPage(ctx, f.ListedNamespace, client.ListOptions{IsRecursive: true, After: after})
	return err
}
