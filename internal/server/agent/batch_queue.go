package agent

import (
	"context"
	"errors"
	"iter"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

const (
	// maxPendingBatchBytes bounds the changes that wait for one subscriber. A larger batch waits alone.
	maxPendingBatchBytes = 256 << 10
	// changeBytes is about the size of a client.Change without its key.
	changeBytes = 64
)

// batchQueue passes the changes of all watches of a feed to its subscriber.
type batchQueue struct {
	batches      chan []client.Change
	pendingBytes *semaphore.Weighted
	endFeed      context.CancelCauseFunc
}

func newBatchQueue(endFeed context.CancelCauseFunc) batchQueue {
	return batchQueue{
		batches: make(chan []client.Change), pendingBytes: semaphore.NewWeighted(maxPendingBatchBytes), endFeed: endFeed,
	}
}

// changeLister lists a watch's changes that follow a cursor.
type changeLister func(from client.Cursor) iter.Seq2[client.Change, error]

// sendBatch waits until the subscriber has taken changes, which is not empty. Each of thousands of watches can have a
// page, so it drops a batch that does not fit, and reads it again once it does.
func (q batchQueue) sendBatch(ctx context.Context, changes []client.Change, listChanges changeLister) error {
	var byteCount int64
	for _, change := range changes {
		byteCount += int64(changeBytes + len(change.Key))
	}
	byteCount = min(byteCount, maxPendingBatchBytes)
	if !q.pendingBytes.TryAcquire(byteCount) {
		from, last := changes[0].Cursor, changes[len(changes)-1].Cursor
		from.Offset-- // A change's cursor follows it.
		err := q.pendingBytes.Acquire(ctx, byteCount)
		if err != nil {
			return err
		}
		changes, err = connpool.RetryRequest(ctx, client.ErrRateLimited, func() ([]client.Change, error) {
			return collectChanges(listChanges(from), last)
		})
		if err != nil { // Even a denied or replaced watch ends the feed, because its successor starts after these changes.
			q.endFeed(newStatusError(http.StatusServiceUnavailable, "cannot read a backlog of changes: %v", err))
			return err
		}
	}
	defer q.pendingBytes.Release(byteCount)
	select {
	case q.batches <- changes:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// collectChanges returns the changes through the one with the cursor last.
func collectChanges(changes iter.Seq2[client.Change, error], last client.Cursor) (collected []client.Change, _ error) {
	for change, err := range changes {
		if err != nil {
			return nil, err
		}
		if collected = append(collected, change); change.Cursor == last {
			return collected, nil
		}
	}
	return nil, errors.New("the change log lacks a change that a watch has reported")
}
