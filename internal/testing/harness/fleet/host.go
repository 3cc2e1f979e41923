package fleet

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// host is one run of a client with its workloads and watchers.
type host struct {
	process *process
	// index counts the hosts of the whole fleet.
	index  int
	name   string
	client *client.Client
	// ctx ends when the host is lost with its site.
	ctx    context.Context
	cancel context.CancelFunc
	// sessions holds nil for a workload that has not logged in. The first one runs the watchers.
	sessions []atomic.Pointer[client.Session]
	// loginDeadline is when the requests of a restarted host count even if their workload has not logged in.
	loginDeadline time.Time

	watcherMutex  sync.Mutex
	watcherRandom *rand.Rand
	// watchers starts with that of the broadcast key, if the workload has one.
	watchers []*watcher
	// watcherGroup also covers the watchers that have been removed.
	watcherGroup sync.WaitGroup
}

// newHost returns the host with this index in the share, without a workload.
func (p *process) newHost(ctx context.Context, slot int) (created *host, err error) {
	index := p.share.FirstHost + slot
	created = &host{
		process: p, index: index, name: formatHostName(index),
		sessions:      make([]atomic.Pointer[client.Session], p.plan.getHostPart(p.plan.SessionCount, index)),
		watcherRandom: rand.New(rand.NewPCG(p.plan.Seed, watcherStream+uint64(index))),
	}
	created.ctx, created.cancel = context.WithCancel(ctx)
	created.client, err = p.newClient()
	return created, err
}

// ensureSession logs in the workload of a slot, unless it has a session.
func (h *host) ensureSession(ctx context.Context, slot int) (session *client.Session, err error) {
	if session = h.sessions[slot].Load(); session == nil {
		session, err = h.process.logIn(ctx, h.client, h.name, h.process.allocateWorkloadName(), false)
		h.sessions[slot].Store(session)
	}
	return session, err
}

// warmUp brings the host to its steady state: with all sessions, data keys and watches.
func (h *host) warmUp(ctx context.Context) error {
	namespaces := []string{controlNamespace}
	for _, namespace := range h.process.plan.hostNamespaces[h.index] {
		namespaces = append(namespaces, h.process.plan.dataset.Namespaces[namespace])
	}
	var group errgroup.Group
	group.SetLimit(warmUpWorkloadCount)
	for slot := range h.sessions {
		part := namespaces[slot*len(namespaces)/len(h.sessions) : (slot+1)*len(namespaces)/len(h.sessions)]
		group.Go(func() error {
			return retryStep(ctx, func(ctx context.Context) error {
				session, err := h.ensureSession(ctx, slot)
				if err != nil {
					return err
				}
				return session.Prefetch(ctx, part...)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	h.adjustWatchers()
	return retryStep(ctx, func(context.Context) error { return h.checkWatchersStarted() })
}

// restartWorkloads starts the workloads of a host that has moved. Each is a new workload with cold caches.
// drawKey returns the first secret of each.
func (h *host) restartWorkloads(intendedTime time.Time, drawKey func() uint32) {
	for slot := range h.sessions {
		key := drawKey()
		h.process.requests.Go(func() {
			readSecret := func(ctx context.Context) error {
				session, err := h.ensureSession(ctx, slot)
				if err == nil {
					_, err = h.process.readKey(ctx, session, key)
				}
				return err
			}
			if h.measureOperation(history.FirstSecretClass, intendedTime, readSecret) != nil {
				_ = retryStep(h.ctx, readSecret) // The requests of a workload without a session fail.
			}
			h.adjustWatchers()
		})
	}
}
