package client

import (
	"errors"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

const (
	// maxDebtPerKey is how long one key of a multi-get empties a replica's bucket at the lowest quota, 10 requests per second.
	maxDebtPerKey = 100 * time.Millisecond
	// repeatedUnwrapBatchSize keeps the debt of decryptionConcurrency reads of commitments within the longest delay of a connpool.RetryGate.
	repeatedUnwrapBatchSize = 8
	// refusalLifetime exceeds the longest delay of a connpool.RetryGate.
	refusalLifetime = 4 * time.Second
)

// snapshotRate fits a snapshot's multi-gets to its company's request rate. A replica charges one that it admits,
// even if too few others do, so retries of a large one can keep each replica's bucket in debt at another time.
type snapshotRate struct {
	mutex     sync.Mutex
	batchSize int
	// debtEndTime is when the snapshot's own multi-gets are paid for at any quota.
	debtEndTime time.Time
	refusalTime time.Time
	refusalErr  error
}

func (r *snapshotRate) getBatchSize() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.batchSize
}

// recordBatch takes the outcome of a multi-get. Refusals extend debtEndTime only while they shrink the batches.
func (r *snapshotRate) recordBatch(keyCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		r.batchSize = max(r.batchSize, min(2*keyCount, MaxGetManyKeys))
	case errors.Is(err, hostapi.ErrRateLimited) && keyCount > 1:
		r.batchSize = min(r.batchSize, (keyCount+3)/4)
	default:
		return
	}
	if endTime := time.Now().Add(time.Duration(keyCount) * maxDebtPerKey); endTime.After(r.debtEndTime) {
		r.debtEndTime = endTime
	}
}

// recordRequest takes the outcome of any attempt.
func (r *snapshotRate) recordRequest(err error) {
	if errors.Is(err, hostapi.ErrRateLimited) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.refusalTime, r.refusalErr = time.Now(), err
	}
}

// getRecentRefusal returns nil unless the rate has refused a request within refusalLifetime.
func (r *snapshotRate) getRecentRefusal() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.refusalTime) > refusalLifetime {
		return nil
	}
	return r.refusalErr
}

// mayBeInDebt reports that the snapshot's own multi-gets can explain a refusal.
func (r *snapshotRate) mayBeInDebt() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.debtEndTime)
}
