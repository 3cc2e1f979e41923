package frontend

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const quotaReloadInterval = time.Second

// rateBucket holds one second of its rate. It is nil, and admits everything, until the replica has read the quota.
type rateBucket = atomic.Pointer[rate.Limiter]

// companyBuckets has two buckets per company, so that its workloads cannot lock its operators out.
type companyBuckets [wire.MaxMemberCount]struct{ workloads, operators rateBucket }

func (b *companyBuckets) getBucket(identity *membership.Identity) *rate.Limiter {
	if identity.Role == pki.RoleWorkload {
		return b[identity.Member].workloads.Load()
	}
	return b[identity.Member].operators.Load()
}

// requestRates keeps what a relay forwards out of the buckets that decide a client's own requests. A relay chooses
// when a ticket arrives, so it could empty those with stored ones (R8).
type requestRates struct {
	// companies pay for what arrives on client connections. totals pay for that too, and for relayed reads, which
	// are all that they refuse.
	companies, totals companyBuckets
	reloadTime        time.Time // Only HandleTick uses it.
}

func (r *requestRates) getBucket(identity *membership.Identity) *rate.Limiter {
	return r.companies.getBucket(identity)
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

func (c *rateCharges) hasTokens(rates *requestRates, identity *membership.Identity, isRelayed bool, now time.Time) bool {
	return c.findCharge(rates.getBucket(identity), now).hasTokens() && (!isRelayed || c.findCharge(rates.totals.getBucket(identity), now).hasTokens())
}

func (c *rateCharges) addCost(rates *requestRates, identity *membership.Identity, isRelayed bool, cost int, now time.Time) {
	if c.findCharge(rates.totals.getBucket(identity), now).cost += cost; !isRelayed {
		c.findCharge(rates.getBucket(identity), now).cost += cost
	}
}

// computeRateCost spares the start of a watch, which scans no page. Hosts poll with it, and the lowest quota must cover that.
func computeRateCost(query *wire.Query) int {
	if changes := query.GetChanges(); changes.GetIsStart() && !changes.GetPinsStart() {
		return 1
	}
	return operation.ComputeQueryCost(query)
}

// ChargeRequest takes cost from the rate of the identity's company, or returns ErrRateLimited.
func (s *Server) ChargeRequest(identity *membership.Identity, cost int, now time.Time) error {
	charges := make(rateCharges, 0, 2)
	if !charges.hasTokens(&s.rates, identity, false, now) {
		return ErrRateLimited
	}
	charges.addCost(&s.rates, identity, false, cost, now)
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
		if current := buckets.workloads.Load(); limit > 0 && (current == nil || current.Burst() != limit) {
			totals := &s.rates.totals[member]
			for _, bucket := range []*rateBucket{&buckets.workloads, &buckets.operators, &totals.workloads, &totals.operators} {
				bucket.Store(rate.NewLimiter(rate.Limit(limit), limit))
			}
		}
	}
}
