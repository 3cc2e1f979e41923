package accounting

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	quotaReloadInterval = time.Second
	// DelayedRateSeconds is how long unused rate stays available to delayed reads.
	DelayedRateSeconds = 10
	// roundsPerRequest covers a gateway's alignment beside two Byzantine members (R5).
	roundsPerRequest = 4
)

// RateBuckets limit one group of identities. They are nil, and admit everything, until the replica has read the quota.
//
// An outage or a Byzantine gateway makes hosts release many reads together, although their rate is within the quota.
// So delayed reads are charged only to Total, which holds DelayedRateSeconds of the rate. Prompt holds one second.
type RateBuckets struct{ Prompt, Total atomic.Pointer[rate.Limiter] }

// SetRate takes requests per second.
func (b *RateBuckets) SetRate(limit int) {
	if current := b.Prompt.Load(); current == nil || current.Burst() != limit {
		b.Prompt.Store(rate.NewLimiter(rate.Limit(limit), limit))
		b.Total.Store(rate.NewLimiter(rate.Limit(limit), DelayedRateSeconds*limit))
	}
}

// Rates has separate buckets for each company's workloads and operators, so that the former cannot lock the latter out.
// Rounds pays for the later rounds on the company's links.
type Rates struct {
	Companies  [wire.MaxMemberCount]struct{ Workloads, Operators, Rounds RateBuckets }
	reloadTime time.Time
}

// GetBuckets returns those that pay for identity.
func (r *Rates) GetBuckets(identity *membership.Identity) *RateBuckets {
	if identity.Role == pki.RoleWorkload {
		return &r.Companies[identity.Member].Workloads
	}
	return &r.Companies[identity.Member].Operators
}

// ChargeRequest takes cost from the rate of the identity's company, or returns service.ErrRateLimited.
func (r *Rates) ChargeRequest(identity *membership.Identity, cost int, now time.Time) error {
	charges := make(RateCharges, 0, 2)
	if !charges.HasTokens(r.GetBuckets(identity), false, now) {
		return service.ErrRateLimited
	}
	charges.AddCost(r.GetBuckets(identity), false, cost, now)
	charges.Settle(now)
	return nil
}

// ReloadQuotas follows the replicated quotas, at most once per quotaReloadInterval. Its calls must not overlap.
func (r *Rates) ReloadQuotas(source service.Node, now time.Time) {
	if now.Sub(r.reloadTime).Abs() < quotaReloadInterval {
		return
	}
	r.reloadTime = now
	query := &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}
	for member := range source.GetServingState().Epoch.Members {
		// A replica that cannot read answers no client either, and keeps the previous rate.
		result, _ := service.ReadLocally(source, &membership.Identity{Member: member}, query)
		limit, buckets := int(result.GetQuota().GetQuota().GetMaxRequestsPerSecond()), &r.Companies[member]
		if limit > 0 {
			buckets.Workloads.SetRate(limit)
			buckets.Operators.SetRate(limit)
			buckets.Rounds.SetRate(roundsPerRequest * limit)
		}
	}
}

// rateCharge is what one turn spends from one bucket, whose lock it so takes only twice.
type rateCharge struct {
	bucket    *rate.Limiter
	available float64
	cost      int
}

func newRateCharge(bucket *rate.Limiter, now time.Time) rateCharge {
	if bucket == nil {
		return rateCharge{}
	}
	return rateCharge{bucket: bucket, available: bucket.TokensAt(now)}
}

// hasTokens lets the last request leave the bucket in debt, so a request of any cost passes at any rate.
func (c *rateCharge) hasTokens() bool { return c.bucket == nil || c.available-float64(c.cost) >= 1 }

func (c *rateCharge) settle(now time.Time) {
	for c.bucket != nil && c.cost > 0 {
		part := min(c.cost, c.bucket.Burst())
		c.bucket.ReserveN(now, part)
		c.cost -= part
	}
}

// RateCharges collects the costs of one turn. It belongs to one goroutine at a time.
type RateCharges []rateCharge

func (c *RateCharges) findCharge(bucket *rate.Limiter, now time.Time) *rateCharge {
	for index := range *c {
		if (*c)[index].bucket == bucket {
			return &(*c)[index]
		}
	}
	*c = append(*c, newRateCharge(bucket, now))
	return &(*c)[len(*c)-1]
}

// Settle takes the collected costs from their buckets.
func (c *RateCharges) Settle(now time.Time) {
	for index := range *c {
		(*c)[index].settle(now)
	}
	*c = (*c)[:0]
}

// HasTokens reports whether buckets can pay for one more request.
func (c *RateCharges) HasTokens(buckets *RateBuckets, isDelayed bool, now time.Time) bool {
	return c.findCharge(buckets.Total.Load(), now).hasTokens() &&
		(isDelayed || c.findCharge(buckets.Prompt.Load(), now).hasTokens())
}

// AddCost takes cost in requests.
func (c *RateCharges) AddCost(buckets *RateBuckets, isDelayed bool, cost int, now time.Time) {
	c.findCharge(buckets.Total.Load(), now).cost += cost
	if !isDelayed {
		c.findCharge(buckets.Prompt.Load(), now).cost += cost
	}
}
