// Package tokenbucket holds a token bucket for costs that are measured afterwards or refunded. Other rate limits use
// golang.org/x/time/rate.
package tokenbucket

import "time"

// Bucket measures tokens by the time that refills them, so its user sets the rate through the costs, and the burst
// through the debt that it accepts. The zero value is full. It is not safe for concurrent use.
type Bucket struct {
	fullTime time.Time
}

// GetDebt returns the time until the bucket is full.
func (b *Bucket) GetDebt(now time.Time) time.Duration { return max(0, b.fullTime.Sub(now)) }

// ChargeCost adds cost to the debt.
func (b *Bucket) ChargeCost(now time.Time, cost time.Duration) {
	b.fullTime = now.Add(b.GetDebt(now) + cost)
}

// RefundCost lowers the debt by up to cost.
func (b *Bucket) RefundCost(cost time.Duration) { b.fullTime = b.fullTime.Add(-cost) }
