// Package accounting bounds what each identity and company may use of a replica: memory, channels, sessions and
// requests per second (L3). It has no I/O, clock or goroutine, and is safe for concurrent use.
package accounting

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// IdentitiesPerQuota is how many times as much as one identity a company may hold, which that so cannot exhaust.
	IdentitiesPerQuota     = 8
	maxSessionsPerIdentity = 4 * wire.MaxSessionsPerConnection
	// MaxPendingBytesPerIdentity covers the requests that wait for a worker or are held.
	MaxPendingBytesPerIdentity = 16 << 20
	// PendingOverheadBytes is the memory of such a request apart from its message.
	PendingOverheadBytes = 1 << 10
	// MaxWaitingWriteCostPerIdentity is in the units of operation.Request.ComputeCost. The request queue has space for it
	// even if the company's other workloads hold as much, so that queue need not refuse a write.
	MaxWaitingWriteCostPerIdentity  = 10 << 20
	maxSubscriptionBytesPerIdentity = 32 << 20
	// SubscriptionOverheadBytes is the memory of a subscription apart from its key.
	SubscriptionOverheadBytes = 384
)

// Quotas bounds the memory of an identity or of a Group.
type Quotas struct {
	Sessions, PendingBytes, WaitingWriteCost, SubscriptionBytes Quota
}

// Group is a company's workloads or its operators. Workloads cannot exhaust what those need who would revoke them.
type Group struct {
	Quotas
	company    *scheduling.Company
	workerTime scheduling.TimeBudget
}

// NewGroup returns a group whose jobs are in the share of company.
func NewGroup(company *scheduling.Company) *Group {
	group := &Group{company: company}
	group.Sessions.Limit = 4 * maxSessionsPerIdentity
	group.PendingBytes.Limit = IdentitiesPerQuota * MaxPendingBytesPerIdentity
	group.WaitingWriteCost.Limit = 2 * MaxWaitingWriteCostPerIdentity
	group.SubscriptionBytes.Limit = IdentitiesPerQuota * maxSubscriptionBytesPerIdentity
	return group
}

// Account pays for the channels whose first session has one identity. Hosts are free to create, so they have no share
// of their own.
type Account struct {
	Quotas
	scheduling.Source
	Group *Group
	// Member is the index of the company.
	Member int
	// WriteExecutionTimeNs is when one of the account's waiting writes last executed.
	WriteExecutionTimeNs atomic.Int64
	// HasSpoiledBatch reports an invalid signature in a batch, which made that batch a loss.
	HasSpoiledBatch atomic.Bool
	// Extension is what Index.ExtendAccount has returned.
	Extension Extension

	id string
	// Index.mutex guards channelCount.
	channelCount int
}

// Extension is what the user of an Index keeps per account.
type Extension interface {
	// IsIdle reports that it holds no memory.
	IsIdle() bool
}

// NewAccount returns an account that no Index knows.
func (g *Group) NewAccount(member int) *Account {
	created := &Account{Group: g, Member: member}
	created.Company, created.GroupBudget = g.company, &g.workerTime
	created.Sessions = Quota{Limit: maxSessionsPerIdentity, Parent: &g.Sessions}
	created.PendingBytes = Quota{Limit: MaxPendingBytesPerIdentity, Parent: &g.PendingBytes}
	created.WaitingWriteCost = Quota{Limit: MaxWaitingWriteCostPerIdentity, Parent: &g.WaitingWriteCost}
	created.SubscriptionBytes = Quota{Limit: maxSubscriptionBytesPerIdentity, Parent: &g.SubscriptionBytes}
	return created
}

// Company holds the groups of one member.
type Company struct {
	Jobs                 *scheduling.Company
	Workloads, Operators *Group
	// Index.mutex guards reservedCount, which counts the channels in the company's own part of the limit.
	reservedCount int
}

// Index holds the accounts, and shares out a limit of channels. Half of that is reserved for the companies in equal
// parts, and the rest goes to whoever comes first.
type Index struct {
	Companies [wire.MaxMemberCount]Company
	// ExtendAccount, if not nil, is called for each new account.
	ExtendAccount func(created *Account) Extension

	mutex    sync.Mutex
	accounts map[string]*Account
	// unconnected holds the accounts that have no channel, but requests in progress.
	unconnected              map[string]*Account
	sharedLimit, sharedCount int
}

// NewIndex returns an index without accounts.
func NewIndex(jobs *scheduling.Scheduler, channelLimit int) *Index {
	i := &Index{accounts: map[string]*Account{}, unconnected: map[string]*Account{}, sharedLimit: channelLimit / 2}
	for member := range i.Companies {
		flows := jobs.NewCompany()
		i.Companies[member] = Company{Jobs: flows, Workloads: NewGroup(flows), Operators: NewGroup(flows)}
	}
	return i
}

// GetGroup returns the group of identity.
func (i *Index) GetGroup(identity *membership.Identity) *Group {
	if identity.Role == pki.RoleWorkload {
		return i.Companies[identity.Member].Workloads
	}
	return i.Companies[identity.Member].Operators
}

// AcquireChannel returns the account of identity, or service.ErrOverloaded. It lets no identity take more than an
// eighth of its company's part or three quarters of the shared one. Workloads leave a quarter of the company's part, so
// that its operators can connect to revoke them.
func (i *Index) AcquireChannel(
	identity *membership.Identity, companyCount int,
) (owner *Account, isReserved bool, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	company, reservedLimit := &i.Companies[identity.Member], max(1, i.sharedLimit/companyCount)
	if owner = i.accounts[identity.ID]; owner == nil {
		owner = i.GetGroup(identity).NewAccount(identity.Member)
		owner.id = identity.ID
		if i.ExtendAccount != nil {
			owner.Extension = i.ExtendAccount(owner)
		}
	}
	usableLimit := reservedLimit
	if identity.Role == pki.RoleWorkload {
		usableLimit -= reservedLimit / 4
	}
	isReserved = company.reservedCount < usableLimit && owner.channelCount <= reservedLimit/8
	switch {
	case isReserved:
		company.reservedCount++
	case i.sharedCount < i.sharedLimit && owner.channelCount < i.sharedLimit*3/4:
		i.sharedCount++
	default:
		return nil, false, fmt.Errorf("%w: %s has %d connections, and no more are free for it",
			service.ErrOverloaded, identity.ID, owner.channelCount)
	}
	owner.channelCount++
	i.accounts[identity.ID] = owner
	delete(i.unconnected, identity.ID)
	return owner, isReserved, nil
}

// ReleaseChannel takes the results of AcquireChannel.
func (i *Index) ReleaseChannel(owner *Account, isReserved bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isReserved {
		i.Companies[owner.Member].reservedCount--
	} else {
		i.sharedCount--
	}
	owner.channelCount--
	if owner.channelCount == 0 {
		i.unconnected[owner.id] = owner
		i.removeIfIdle(owner)
	}
}

// removeIfIdle keeps an account while it holds memory, so that reconnecting gives no identity new quotas.
func (i *Index) removeIfIdle(owner *Account) {
	isIdle := owner.PendingBytes.GetUsed() == 0 && owner.WaitingWriteCost.GetUsed() == 0
	if isIdle && (owner.Extension == nil || owner.Extension.IsIdle()) {
		delete(i.accounts, owner.id)
		delete(i.unconnected, owner.id)
	}
}

// RemoveIdleAccounts forgets those that have neither a channel nor a request.
func (i *Index) RemoveIdleAccounts() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, owner := range i.unconnected {
		i.removeIfIdle(owner)
	}
}

// HasAccount reports whether the identity with this SPIFFE ID has one.
func (i *Index) HasAccount(id string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.accounts[id] != nil
}

// GetCounts returns the numbers of accounts and of their channels.
func (i *Index) GetCounts() (accountCount, channelCount int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for member := range i.Companies {
		channelCount += i.Companies[member].reservedCount
	}
	return len(i.accounts), channelCount + i.sharedCount
}
