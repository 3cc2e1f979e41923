package accounting

import "sync/atomic"

// Quota bounds a resource. An identity's quota has its company's as parent, so an identity cannot
// exhaust its company, and a company cannot exhaust another.
type Quota struct {
	Limit  int64
	Parent *Quota
	used   atomic.Int64
}

// Acquire takes amount from the quota and its parent, or takes nothing and returns false.
func (q *Quota) Acquire(amount int) bool {
	if q.used.Add(int64(amount)) <= q.Limit && (q.Parent == nil || q.Parent.Acquire(amount)) {
		return true
	}
	q.used.Add(-int64(amount))
	return false
}

// Release returns what Acquire took.
func (q *Quota) Release(amount int) {
	for ; q != nil; q = q.Parent {
		q.used.Add(-int64(amount))
	}
}

// GetUsed returns what was acquired and not released.
func (q *Quota) GetUsed() int64 { return q.used.Load() }
