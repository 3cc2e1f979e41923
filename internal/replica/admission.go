package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// Each company may have this much waiting for the verification of its signatures.
	maxUnverifiedWriteCount = 8 << 10
	maxUnverifiedWriteBytes = 16 << 20
	// A batch is large enough for the fastest method of verification, and takes about 3 ms.
	maxAdmissionBatchCount = 128
	maxAdmissionBatchBytes = 1 << 20
	// A larger write would take the share of many others in a batch.
	maxBatchedWriteBytes = 64 << 10
)

type unverifiedWrite struct {
	waiter  writeWaiter
	encoded []byte
}

type companyWrites struct {
	writes    []unverifiedWrite
	byteCount int
}

// admissionQueue verifies clients' writes apart from their connections, so that reads do not wait for
// signatures. Batches form by themselves under load, with an equal share for each company.
type admissionQueue struct {
	tracker *writeTracker
	// hasWrites wakes the first worker, and hasBacklog one of the others.
	hasWrites, hasBacklog wakeup

	mutex     sync.Mutex
	companies [wire.MaxMemberCount]companyWrites
	// waitingCompanies lists the companies with writes, in the order in which they are served.
	waitingCompanies []int
	writeCount       int
}

func newAdmissionQueue(tracker *writeTracker) *admissionQueue {
	return &admissionQueue{tracker: tracker, hasWrites: newWakeup(), hasBacklog: newWakeup()}
}

// pushWrite runs on the connection's goroutine, retains encoded, and returns the reason for a refusal.
func (q *admissionQueue) pushWrite(client *clientConn, requestID uint64, encoded []byte) error {
	member := client.firstIdentity.Member
	waiter := writeWaiter{client: client, requestID: requestID, deadline: time.Now().Add(writeWaitTimeout)}
	if !q.canShareBatch(encoded) {
		q.tracker.admitWrites([]unverifiedWrite{{waiter: waiter, encoded: encoded}}, flushSet{}) // The connection flushes by itself.
		return nil
	}
	q.mutex.Lock()
	company := &q.companies[member]
	if len(company.writes) >= maxUnverifiedWriteCount || company.byteCount >= maxUnverifiedWriteBytes {
		q.mutex.Unlock()
		return fmt.Errorf("%w: too many writes wait for verification", errOverloaded)
	}
	if len(company.writes) == 0 {
		q.waitingCompanies = append(q.waitingCompanies, member)
	}
	company.writes, company.byteCount = append(company.writes, unverifiedWrite{waiter: waiter, encoded: encoded}), company.byteCount+len(encoded)
	q.writeCount++
	hasBacklog := q.writeCount >= maxAdmissionBatchCount || company.byteCount >= maxAdmissionBatchBytes
	q.mutex.Unlock()
	if q.hasWrites.signal(); hasBacklog {
		q.hasBacklog.signal()
	}
	return nil
}

// canShareBatch reports that a write costs little more than its signature, since all companies wait for
// a batch. It puts a valid chain into the cache, which usually has it from the session.
func (q *admissionQueue) canShareBatch(encoded []byte) bool {
	if len(encoded) > maxBatchedWriteBytes {
		return false
	}
	chain := operation.PeekSignerChain(encoded)
	if len(chain.GetCertificates()) == 0 {
		return true
	}
	_, err := q.tracker.replica.node.VerifyChain(chain, time.Now(), pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer)
	return err == nil
}

// takeBatch appends writes to batch, one of each company in turn.
func (q *admissionQueue) takeBatch(batch []unverifiedWrite) []unverifiedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for byteCount := 0; q.writeCount > 0 && len(batch) < maxAdmissionBatchCount && byteCount < maxAdmissionBatchBytes; q.writeCount-- {
		member := q.waitingCompanies[0]
		company := &q.companies[member]
		write := company.writes[0]
		company.writes[0], company.writes = unverifiedWrite{}, company.writes[1:]
		company.byteCount, byteCount, batch = company.byteCount-len(write.encoded), byteCount+len(write.encoded), append(batch, write)
		if q.waitingCompanies = q.waitingCompanies[:copy(q.waitingCompanies, q.waitingCompanies[1:])]; len(company.writes) > 0 {
			q.waitingCompanies = append(q.waitingCompanies, member)
		}
	}
	if q.writeCount > 0 {
		q.hasWrites.signal()
	}
	return batch
}

// run leaves one core to the node loop and to reads.
func (q *admissionQueue) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range getCoreCount() - 2 {
		workers.Go(func() { q.runWorker(ctx, q.hasBacklog) })
	}
	q.runWorker(ctx, q.hasWrites)
}

func (q *admissionQueue) runWorker(ctx context.Context, hasWork wakeup) {
	var batch []unverifiedWrite
	clients := flushSet{}
	for {
		select {
		case <-hasWork:
		case <-ctx.Done():
			return
		}
		batch = q.takeBatch(batch[:0])
		q.tracker.admitWrites(batch, clients)
		clients.flushAll()
		clear(batch)
	}
}
