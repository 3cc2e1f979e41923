package endtoend

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// loadInterval is the minimum duration of one iteration of a worker. It bounds the number of saved
// writes, all of which are read back, on a fast machine.
const loadInterval = 10 * time.Millisecond

// SavedWrite is a write for which the client obtained a receipt.
type SavedWrite struct {
	Key     string
	Value   []byte
	Receipt client.ReceiptInfo
}

// Load runs closed-loop workers that write and read through the public client.
type Load struct {
	t              *testing.T
	cancel         context.CancelFunc
	workers        sync.WaitGroup
	iterationCount []atomic.Int64

	mutex       sync.Mutex
	savedWrites []SavedWrite
	firstError  error
}

// StartLoad starts workerCount workers on each session, in the default namespace of its company.
// Any error or wrong answer before Stop fails the test.
func StartLoad(t *testing.T, workerCount int, sessions ...*client.Session) *Load {
	ctx, cancel := context.WithCancel(t.Context())
	load := &Load{t: t, cancel: cancel, iterationCount: make([]atomic.Int64, workerCount*len(sessions))}
	for index := range load.iterationCount {
		load.workers.Go(func() {
			err := load.runWorker(ctx, sessions[index/workerCount], &load.iterationCount[index])
			load.mutex.Lock()
			defer load.mutex.Unlock()
			if ctx.Err() == nil && load.firstError == nil {
				load.firstError = err
			}
		})
	}
	t.Cleanup(load.workers.Wait)
	return load
}

// runWorker returns at the first error. Each iteration creates one key, which shows a lost write
// later, and replaces another by compare-and-swap, which shows a repeated write or a stale read at once.
func (l *Load) runWorker(ctx context.Context, session *client.Session, iterationCount *atomic.Int64) error {
	counterKey := fmt.Sprintf("%s/default/load-%s", session.GetCompany(), rand.Text())
	ticker := time.NewTicker(loadInterval)
	defer ticker.Stop()
	for version := uint64(0); ; version++ {
		if err := l.runIteration(ctx, session, counterKey, version); err != nil {
			return fmt.Errorf("key=%s version=%d time=%s: %w", counterKey, version, time.Now().Format(time.StampMilli), err)
		}
		iterationCount.Add(1)
		<-ticker.C
	}
}

func (l *Load) runIteration(ctx context.Context, session *client.Session, counterKey string, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, OperationTimeout)
	defer cancel()
	key, value := fmt.Sprintf("%s/%d", counterKey, version), []byte(rand.Text())
	result, err := session.Commit(ctx, client.NewPut(counterKey, value).WithExpectedVersion(version), client.NewPut(key, value))
	if err != nil {
		return fmt.Errorf("write: %w", err)
	}
	if err := result.Receipt.Verify(session.GetClient().GetTrust()); err != nil {
		return fmt.Errorf("verify receipt: %w", err)
	}
	l.mutex.Lock()
	l.savedWrites = append(l.savedWrites, SavedWrite{Key: key, Value: value, Receipt: result.Receipt.GetInfo()})
	l.mutex.Unlock()
	secret, err := session.Get(ctx, counterKey)
	if err != nil {
		return fmt.Errorf("read: %w", err)
	}
	if secret.Version != version+1 || !bytes.Equal(secret.Value, value) {
		return fmt.Errorf("read version=%d value=%q, expected version=%d value=%q", secret.Version, secret.Value, version+1, value)
	}
	return nil
}

// RequireNoError fails the test if a worker has failed.
func (l *Load) RequireNoError() {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.NoError(l.t, l.firstError)
}

// WaitForProgress waits until every worker has completed count iterations that began after the call.
func (l *Load) WaitForProgress(count int64) {
	l.t.Helper()
	targets := make([]int64, len(l.iterationCount))
	for index := range targets {
		targets[index] = l.iterationCount[index].Load() + count + 1
	}
	WaitUntil(l.t, func() error {
		l.RequireNoError()
		for index, target := range targets {
			if actual := l.iterationCount[index].Load(); actual < target {
				return fmt.Errorf("worker %d completed %d iterations, expected %d", index, actual, target)
			}
		}
		return nil
	})
}

// Stop cancels the outstanding operations and returns the saved writes.
func (l *Load) Stop() []SavedWrite {
	l.t.Helper()
	l.cancel()
	l.workers.Wait()
	l.RequireNoError()
	return l.savedWrites
}

// RequireSavedWrites reads every write back.
func RequireSavedWrites(t *testing.T, session *client.Session, writes []SavedWrite) {
	t.Helper()
	require.NotEmpty(t, writes)
	for _, write := range writes {
		RequireValue(t, session, write.Key, write.Value)
	}
}
