package frontend

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	refusedBytesPerSecond = 16 << 20
	// maxBlockedWriteBytesPerIdentity covers the writes that exceed PendingBytes or WaitingWriteCost.
	maxBlockedWriteBytesPerIdentity = 256 << 20
)

// account adds what only connections with streams need.
type account struct {
	*accounting.Account
	blockedWriteBytes, bufferedBytes accounting.Quota
	company                          *companyAccount
	pacedTime                        *scheduling.TimeBudget
	subscriptionChanges              subscriptionAllowance
	issuerChecks                     *rate.Limiter
	// writeTracker.mutex guards blockedWrites, which is in order of arrival.
	blockedWrites []waiterKey
}

// IsIdle implements accounting.Extension.
func (a *account) IsIdle() bool { return a.blockedWriteBytes.GetUsed() == 0 }

type groupAccount struct {
	blockedWriteBytes, bufferedBytes accounting.Quota
	pacedTime                        scheduling.TimeBudget
}

type companyAccount struct {
	workloads, operators groupAccount
	refusedBytes         *rate.Limiter
	unverifiedWrites     submission.UnverifiedWrites
	diskReadCount        atomic.Int64
}

type accountIndex struct {
	*accounting.Index
	// anonymous pays for connections without a session.
	anonymous *account
	companies [wire.MaxMemberCount + 1]companyAccount
}

func (i *accountIndex) initialize(jobs *scheduling.Scheduler, connectionLimit int) {
	i.Index = accounting.NewIndex(jobs, connectionLimit)
	for index := range i.companies {
		company := &i.companies[index]
		for _, group := range []*groupAccount{&company.workloads, &company.operators} {
			group.blockedWriteBytes.Limit = 2 * maxBlockedWriteBytesPerIdentity
			group.bufferedBytes.Limit = 2 * maxBufferedBytesPerIdentity
		}
		company.refusedBytes = rate.NewLimiter(refusedBytesPerSecond, 2*wire.MaxClientMessageBytes)
	}
	i.ExtendAccount = func(created *accounting.Account) accounting.Extension {
		return i.extendAccount(created, created.Group == i.Companies[created.Member].Workloads)
	}
	i.anonymous = i.extendAccount(accounting.NewGroup(jobs.NewCompany()).NewAccount(wire.MaxMemberCount), true)
}

func (i *accountIndex) extendAccount(created *accounting.Account, isWorkload bool) *account {
	company := &i.companies[created.Member]
	group := &company.operators
	if isWorkload {
		group = &company.workloads
	}
	return &account{
		Account: created, company: company, pacedTime: &group.pacedTime,
		issuerChecks:      rate.NewLimiter(maxUnpacedIssuerCheckCount, maxUnpacedIssuerCheckCount),
		blockedWriteBytes: accounting.Quota{Limit: maxBlockedWriteBytesPerIdentity, Parent: &group.blockedWriteBytes},
		bufferedBytes:     accounting.Quota{Limit: maxBufferedBytesPerIdentity, Parent: &group.bufferedBytes},
	}
}
