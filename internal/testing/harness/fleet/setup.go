package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

const (
	// controlNamespace holds the broadcast key and the barriers. Every company may use it.
	controlNamespace = "org1/harness"
	loaderHostName   = "loader"

	// stepTimeout bounds an unmeasured step with all its attempts, and barrierTimeout the wait for other processes.
	stepTimeout    = 3 * time.Minute
	barrierTimeout = 30 * time.Minute
	retryInterval  = 100 * time.Millisecond

	loadWorkerCount = 8
	// fleetLoadWorkerCount bounds the transactions that the whole fleet loads at a time, beyond one per process.
	fleetLoadWorkerCount = 128
	// fleetWarmUpCount hosts of the whole fleet connect and fetch data keys at a time, each with warmUpWorkloadCount
	// workloads.
	fleetWarmUpCount    = 1000
	warmUpWorkloadCount = 3
	maxLoadBatchKeys    = 256
	maxLoadBatchBytes   = 64 << 10
)

// retryStep repeats an unmeasured step until it succeeds, is denied or is invalid.
func retryStep(ctx context.Context, attempt func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		isFinal := err == nil || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid)
		if isFinal || !SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return err
		}
	}
}

// passBarrier returns once the first processCount processes have called it with this name. The processes signal
// each other through the cluster, which is all that separate machines have in common.
func (p *process) passBarrier(ctx context.Context, name string, processCount int) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	formatKey := func(index int) string { return fmt.Sprintf("%s/%s-%d", controlNamespace, name, index) }
	if p.getProcessIndex() < processCount {
		if err := retryStep(ctx, func(ctx context.Context) error {
			_, err := p.loader.Put(ctx, formatKey(p.getProcessIndex()), []byte(name))
			return err
		}); err != nil {
			return fmt.Errorf("enter the barrier %q: %w", name, err)
		}
	}
	title := fmt.Sprintf("wait for other generators at the barrier %q", name)
	return p.log.RunTasks(ctx, title, processCount, loadWorkerCount, func(ctx context.Context, _, index int) error {
		for {
			if _, err := p.loader.Get(ctx, formatKey(index)); err == nil || !SleepUntil(ctx, time.Now().Add(retryInterval)) {
				return err
			}
		}
	})
}

// waitForControlNamespace returns once the first process has created controlNamespace with its grants.
func (p *process) waitForControlNamespace(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		_, err := p.loader.Get(ctx, controlNamespace+"/absent")
		if err == nil || errors.Is(err, client.ErrNotFound) {
			return nil
		}
		if !SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return fmt.Errorf("wait for the creation of %s: %w", controlNamespace, err)
		}
	}
}

func (p *process) setUpShare(ctx context.Context) error {
	loaderClient, err := p.newClient()
	if err != nil {
		return err
	}
	if err := retryStep(ctx, func(ctx context.Context) (err error) {
		p.loader, err = p.logIn(ctx, loaderClient, loaderHostName, p.allocateWorkloadName(), false)
		return err
	}); err != nil || p.IsStandby {
		return err
	}
	if err := p.loadNamespaces(ctx); err != nil {
		return err
	}
	if err := p.waitForControlNamespace(ctx); err != nil {
		return err
	}
	if err := p.passBarrier(ctx, "loaded", len(p.plan.Shares)); err != nil {
		return err
	}
	workerCount := max(1, fleetWarmUpCount*len(p.hosts) / *p.plan.HostCount)
	return p.log.RunTasks(ctx, "start hosts", len(p.hosts), workerCount, func(taskContext context.Context, _, slot int) error {
		started, err := p.newHost(ctx, slot)
		if err != nil {
			return err
		}
		p.hosts[slot].Store(started)
		return started.warmUp(taskContext)
	})
}

// loadNamespaces creates and fills this share's part of its company's namespaces.
func (p *process) loadNamespaces(ctx context.Context) error {
	var grantsToAll []client.Grant
	for company := range p.plan.ReplicaCount {
		grantsToAll = append(grantsToAll, newGrant(formatIdentityPrefix(company)))
	}
	if p.ShareIndex == 0 {
		if err := p.createNamespace(ctx, controlNamespace, grantsToAll); err != nil {
			return fmt.Errorf("create %s (a cluster serves only one run): %w", controlNamespace, err)
		}
		if err := p.loadKeys(ctx, []uint32{p.plan.getBroadcastKey()}); err != nil {
			return err
		}
	}
	namespaces, grantsByNamespace := p.listLoadedNamespaces()
	workerCount := min(max(1, fleetLoadWorkerCount/len(p.plan.Shares)), loadWorkerCount)
	return p.log.RunTasks(ctx, "load namespaces", len(namespaces), workerCount, func(ctx context.Context, _, index int) error {
		namespace, grants := namespaces[index], grantsByNamespace[namespaces[index]]
		if p.plan.isShared(int(namespace)) {
			grants = grantsToAll
		}
		if err := p.createNamespace(ctx, p.plan.dataset.Namespaces[namespace], grants); err != nil {
			return err
		}
		var keys []uint32
		for key := int(namespace); key < p.plan.KeyCount; key += *p.plan.NamespaceCount {
			keys = append(keys, uint32(key))
		}
		return p.loadKeys(ctx, keys)
	})
}

func newGrant(prefix string) client.Grant {
	return client.Grant{Grantee: prefix, Permission: client.PermissionReadWrite}
}

// listLoadedNamespaces returns the namespaces that this process creates, each with grants to the hosts that use it.
func (p *process) listLoadedNamespaces() (namespaces []uint32, grants map[uint32][]client.Grant) {
	company := p.share.Company
	shares := slices.DeleteFunc(slices.Clone(p.plan.Shares), func(share Share) bool { return share.Company != company })
	grants = map[uint32][]client.Grant{}
	for namespace, owner := range p.plan.namespaceOwners {
		if owner == company && shares[namespace%len(shares)] == p.share {
			namespaces = append(namespaces, uint32(namespace))
			grants[uint32(namespace)] = []client.Grant{newGrant(formatHostPrefix(company, loaderHostName))}
		}
	}
	for _, share := range shares {
		for host := share.FirstHost; host < share.FirstHost+share.HostCount; host++ {
			grant := newGrant(formatHostPrefix(company, formatHostName(host)))
			for _, namespace := range p.plan.hostNamespaces[host] {
				if grants[namespace] != nil {
					grants[namespace] = append(grants[namespace], grant)
				}
			}
		}
	}
	return namespaces, grants
}

func (p *process) createNamespace(ctx context.Context, name string, grants []client.Grant) error {
	addGrants := p.operator.CreateNamespace
	for batch := range slices.Chunk(grants, client.MaxTransactionOperations/8) {
		if err := retryStep(ctx, func(ctx context.Context) error {
			_, err := addGrants(ctx, name, batch...)
			return err
		}); err != nil {
			return err
		}
		addGrants = p.operator.Grant
	}
	return nil
}

// loadKeys writes keys in transactions. Each attempt has values of its own, since a failed one may take effect.
func (p *process) loadKeys(ctx context.Context, keys []uint32) error {
	for len(keys) > 0 {
		var puts []history.Operation
		if err := retryStep(ctx, func(ctx context.Context) error {
			puts = nil
			for byteCount := 0; len(puts) < min(len(keys), maxLoadBatchKeys) && byteCount < maxLoadBatchBytes; {
				put := p.newPut(keys[len(puts)])
				byteCount += len(p.plan.dataset.BuildValue(put.WriteID))
				puts = append(puts, put)
			}
			return p.commitPuts(ctx, p.loader, puts)
		}); err != nil {
			return err
		}
		keys = keys[len(puts):]
	}
	return nil
}
