package frontend

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A company may hold identitiesPerQuota times as much as one identity, which so cannot exhaust it.
	identitiesPerQuota     = 8
	maxSessionsPerIdentity = 4 * wire.MaxSessionsPerConnection
	// maxPendingBytesPerIdentity covers the requests that wait for a worker or are held.
	maxPendingBytesPerIdentity = 16 << 20
	// pendingOverheadBytes is the memory of such a request apart from its message.
	pendingOverheadBytes = 1 << 10
	// maxWaitingWriteCostPerIdentity is in the units of operation.Request.ComputeCost. The request queue has space for it
	// even if the company's other workloads hold as much, so that queue need not refuse a write.
	maxWaitingWriteCostPerIdentity  = 10 << 20
	refusedBytesPerSecond           = 16 << 20
	maxSubscriptionBytesPerIdentity = 32 << 20
	// maxBlockedWriteBytesPerIdentity covers the writes that exceed pendingBytes or waitingWriteCost.
	maxBlockedWriteBytesPerIdentity = 256 << 20
)

// quotas bounds the memory and time of an identity, or of a company's workloads or operators.
type quotas struct {
	sessions, pendingBytes, waitingWriteCost, blockedWriteBytes, bufferedBytes, subscriptionBytes Quota
	// writeExecutionTimeNs is when one of the account's waiting writes last executed.
	writeExecutionTimeNs atomic.Int64
	workerTime           timeBudget
}

// account pays for the connections whose first session has one identity. Hosts are free to create, so
// they have no share of their own.
type account struct {
	quotas
	// flows holds nil for a class that the account has not used.
	flows               [jobClassCount]atomic.Pointer[jobFlow]
	groupWorkerTime     *timeBudget
	id                  string
	member              int
	company             *companyAccount
	pacedTime           *timeBudget
	subscriptionChanges subscriptionAllowance
	issuerChecks        *rate.Limiter
	hasSpoiledBatch     atomic.Bool
	// accountIndex.mutex guards connectionCount.
	connectionCount int
	// writeTracker.mutex guards blockedWrites, which is in order of arrival.
	blockedWrites []waiterKey
}

type companyAccount struct {
	flows [jobClassCount]jobFlow
	// Workloads cannot exhaust the memory of the operators who would revoke them.
	workloads, operators                 quotas
	pacedWorkloadTime, pacedOperatorTime timeBudget
	refusedBytes                         *rate.Limiter
	unverifiedWrites                     unverifiedWrites
	diskReadCount                        atomic.Int64
}

// connectionPool shares out a limit. Half is reserved for the companies in equal parts, and the
// rest goes to whoever comes first.
type connectionPool struct {
	sharedLimit, sharedCount int
	// reservedCounts holds, by company, the connections that count against its own part.
	reservedCounts [wire.MaxMemberCount]int
}

// accountIndex holds the accounts, and shares out the connections.
type accountIndex struct {
	// anonymous pays for connections without a session.
	anonymous *account
	companies [wire.MaxMemberCount + 1]companyAccount

	mutex    sync.Mutex
	accounts map[string]*account
	// unconnected holds the accounts that have no connection, but requests in progress.
	unconnected map[string]*account
	pool        connectionPool
}

func (i *accountIndex) initialize(jobs *scheduler, connectionLimit int) {
	i.accounts, i.unconnected = map[string]*account{}, map[string]*account{}
	i.pool.sharedLimit = connectionLimit / 2
	for index := range i.companies {
		company := &i.companies[index]
		for class := range company.flows {
			company.flows[class].attachFlow(&jobs.classes[class], companyShare)
		}
		jobs.limitWorkers(company)
		for _, group := range []*quotas{&company.workloads, &company.operators} {
			group.sessions.Limit = 2 * maxSessionsPerIdentity
			group.pendingBytes.Limit = identitiesPerQuota * maxPendingBytesPerIdentity
			group.waitingWriteCost.Limit = 2 * maxWaitingWriteCostPerIdentity
			group.blockedWriteBytes.Limit = 2 * maxBlockedWriteBytesPerIdentity
			group.bufferedBytes.Limit = 2 * maxBufferedBytesPerIdentity
			group.subscriptionBytes.Limit = 8 * maxSubscriptionBytesPerIdentity
		}
		company.refusedBytes = rate.NewLimiter(refusedBytesPerSecond, 2*wire.MaxClientMessageBytes)
	}
	i.anonymous = newAccount("", &i.companies[wire.MaxMemberCount], pki.RoleWorkload)
}

func newAccount(id string, company *companyAccount, role pki.Role) *account {
	group, pacedTime := &company.operators, &company.pacedOperatorTime
	if role == pki.RoleWorkload {
		group, pacedTime = &company.workloads, &company.pacedWorkloadTime
	}
	created := &account{id: id, company: company, pacedTime: pacedTime, issuerChecks: rate.NewLimiter(maxUnpacedIssuerCheckCount, maxUnpacedIssuerCheckCount)}
	created.groupWorkerTime = &group.workerTime
	created.sessions = Quota{Limit: maxSessionsPerIdentity, Parent: &group.sessions}
	created.pendingBytes = Quota{Limit: maxPendingBytesPerIdentity, Parent: &group.pendingBytes}
	created.waitingWriteCost = Quota{Limit: maxWaitingWriteCostPerIdentity, Parent: &group.waitingWriteCost}
	created.blockedWriteBytes = Quota{Limit: maxBlockedWriteBytesPerIdentity, Parent: &group.blockedWriteBytes}
	created.bufferedBytes = Quota{Limit: maxBufferedBytesPerIdentity, Parent: &group.bufferedBytes}
	created.subscriptionBytes = Quota{Limit: maxSubscriptionBytesPerIdentity, Parent: &group.subscriptionBytes}
	return created
}

// getFlow creates the flow of a class at its first use.
func (a *account) getFlow(class jobClass) *jobFlow {
	if flow := a.flows[class].Load(); flow != nil {
		return flow
	}
	created := &jobFlow{identityBudget: &a.workerTime, companyBudget: a.groupWorkerTime}
	created.attachFlow(&a.company.flows[class], identityShare)
	a.flows[class].CompareAndSwap(nil, created)
	return a.flows[class].Load()
}

// acquireConnection lets no identity take more than an eighth of its company's part or three quarters of
// the shared one. Workloads leave a quarter of the company's part, so that its operators can connect to revoke them.
func (i *accountIndex) acquireConnection(identity *membership.Identity, companyCount int) (owner *account, isReserved bool, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	company, reservedLimit := &i.companies[identity.Member], max(1, i.pool.sharedLimit/companyCount)
	if owner = i.accounts[identity.ID]; owner == nil {
		owner = newAccount(identity.ID, company, identity.Role)
		owner.member = identity.Member
	}
	usableLimit := reservedLimit
	if identity.Role == pki.RoleWorkload {
		usableLimit -= reservedLimit / 4
	}
	switch isReserved = i.pool.reservedCounts[identity.Member] < usableLimit && owner.connectionCount <= reservedLimit/8; {
	case isReserved:
		i.pool.reservedCounts[identity.Member]++
	case i.pool.sharedCount < i.pool.sharedLimit && owner.connectionCount < i.pool.sharedLimit*3/4:
		i.pool.sharedCount++
	default:
		return nil, false, fmt.Errorf("%w: %s has %d connections, and no more are free for it", ErrOverloaded, identity.ID, owner.connectionCount)
	}
	owner.connectionCount++
	i.accounts[identity.ID] = owner
	delete(i.unconnected, identity.ID)
	return owner, isReserved, nil
}

func (i *accountIndex) releaseConnection(owner *account, isReserved bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isReserved {
		i.pool.reservedCounts[owner.member]--
	} else {
		i.pool.sharedCount--
	}
	if owner.connectionCount--; owner.connectionCount == 0 {
		i.unconnected[owner.id] = owner
		i.removeIfIdle(owner)
	}
}

// removeIfIdle keeps an account while it holds memory, so that reconnecting gives no identity new quotas.
func (i *accountIndex) removeIfIdle(owner *account) {
	if owner.pendingBytes.used.Load() == 0 && owner.waitingWriteCost.used.Load() == 0 && owner.blockedWriteBytes.used.Load() == 0 {
		delete(i.accounts, owner.id)
		delete(i.unconnected, owner.id)
	}
}

func (i *accountIndex) removeIdleAccounts() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, owner := range i.unconnected {
		i.removeIfIdle(owner)
	}
}
