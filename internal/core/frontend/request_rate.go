package frontend

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	quotaReloadInterval = time.Second
	// delayedRateSeconds is how long unused rate stays available to delayed reads.
	delayedRateSeconds = 10
)

// rateBuckets limit one group of identities. They are nil, and admit everything, until the replica has read the quota.
//
// An outage or a Byzantine gateway makes hosts release many reads together, although their rate is within the quota.
// So delayed reads are charged only to total, which holds delayedRateSeconds of the rate. prompt holds one second.
type rateBuckets struct{ prompt, total atomic.Pointer[rate.Limiter] }

func (b *rateBuckets) setRate(limit int) {
	if current := b.prompt.Load(); current == nil || current.Burst() != limit {
		b.prompt.Store(rate.NewLimiter(rate.Limit(limit), limit))
		b.total.Store(rate.NewLimiter(rate.Limit(limit), delayedRateSeconds*limit))
	}
}

// requestRates has two groups per company, so that its workloads cannot lock its operators out.
type requestRates struct {
	companies  [wire.MaxMemberCount]struct{ workloads, operators rateBuckets }
	reloadTime time.Time // Only HandleTick uses it.
}

func (r *requestRates) getBuckets(identity *membership.Identity) *rateBuckets {
	if identity.Role == pki.RoleWorkload {
		return &r.companies[identity.Member].workloads
	}
	return &r.companies[identity.Member].operators
}

// rateCharge is what one frame spends from one bucket, whose lock it so takes only twice.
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

type rateCharges []rateCharge

func (c *rateCharges) findCharge(bucket *rate.Limiter, now time.Time) *rateCharge {
	for index := range *c {
		if (*c)[index].bucket == bucket {
			return &(*c)[index]
		}
	}
	*c = append(*c, newRateCharge(bucket, now))
	return &(*c)[len(*c)-1]
}

func (c *rateCharges) settle(now time.Time) {
	for index := range *c {
		(*c)[index].settle(now)
	}
	*c = (*c)[:0]
}

func (c *rateCharges) hasTokens(buckets *rateBuckets, isDelayed bool, now time.Time) bool {
	return c.findCharge(buckets.total.Load(), now).hasTokens() && (isDelayed || c.findCharge(buckets.prompt.Load(), now).hasTokens())
}

func (c *rateCharges) addCost(buckets *rateBuckets, isDelayed bool, cost int, now time.Time) {
	c.findCharge(buckets.total.Load(), now).cost += cost
	if !isDelayed {
		c.findCharge(buckets.prompt.Load(), now).cost += cost
	}
}

// ChargeRequest takes cost from the rate of the identity's company, or returns ErrRateLimited.
func (s *Server) ChargeRequest(identity *membership.Identity, cost int, now time.Time) error {
	charges := make(rateCharges, 0, 2)
	if !charges.hasTokens(s.rates.getBuckets(identity), false, now) {
		return ErrRateLimited
	}
	charges.addCost(s.rates.getBuckets(identity), false, cost, now)
	charges.settle(now)
	return nil
}

// ReadLocally evaluates a query for the replica's own use.
func (s *Server) ReadLocally(reader *membership.Identity, query *wire.Query) (*wire.QueryResult, error) {
	answer, err := s.node.Read(reader, query, mvcc.Latest, true)
	if err != nil {
		return nil, err
	}
	return wire.DecodeQueryResult(answer.Result)
}

func (s *Server) updateRates(now time.Time) {
	if now.Sub(s.rates.reloadTime).Abs() < quotaReloadInterval {
		return
	}
	s.rates.reloadTime = now
	for member := range s.node.GetServingState().Epoch.Members {
		// A replica that cannot read answers no client either, and keeps the previous rate.
		result, _ := s.ReadLocally(&membership.Identity{Member: member}, &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}})
		limit, buckets := int(result.GetQuota().GetQuota().GetMaxRequestsPerSecond()), &s.rates.companies[member]
		if limit > 0 {
			buckets.workloads.setRate(limit)
			buckets.operators.setRate(limit)
		}
	}
}
