package frontend

import (
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// signatureBatchSize has nearly all the gain of batching, and bounds what one job does for others to half a millisecond.
const signatureBatchSize = 16

// unverifiedWrites lists the small writes of one company's hosts that wait for a worker, oldest first. A job verifies
// the signatures of those behind it in one batch, and their own jobs find them in the verifier's cache (W6). So no
// write waits for a batch, and no company pays for another's.
type unverifiedWrites struct {
	mutex sync.Mutex
	// jobs can also hold some that are no longer unverified. count omits those.
	jobs  []*messageJob
	count int
}

func (u *unverifiedWrites) addJob(job *messageJob) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.jobs, u.count, job.isUnverified = append(u.jobs, job), u.count+1, true
}

// takeBatch removes running, and returns a batch that starts with it, or nil if too few writes wait.
func (u *unverifiedWrites) takeBatch(running *messageJob) (batch []*messageJob) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !running.isUnverified {
		return nil
	}
	if u.count >= signature.MinBatchSize {
		batch = append(make([]*messageJob, 0, signatureBatchSize), running)
	}
	running.isUnverified = false
	u.count--
	for ; len(u.jobs) > 0; u.jobs[0], u.jobs = nil, u.jobs[1:] {
		if next := u.jobs[0]; next.isUnverified {
			if len(batch) == cap(batch) {
				break
			}
			batch, u.count, next.isUnverified = append(batch, next), u.count-1, false
		}
	}
	if len(u.jobs) > 2*u.count+signatureBatchSize { // Finished jobs have piled up behind one that waits.
		u.jobs = slices.DeleteFunc(u.jobs, func(job *messageJob) bool { return !job.isUnverified })
	}
	return batch
}

// offerToBatch takes a write that is about to be scheduled.
func (j *messageJob) offerToBatch() {
	owner := j.connection.account
	if len(j.message.GetWrite()) <= maxInlineBytes && j.connection.server.config.RequestVerifier != nil && !owner.hasSpoiledBatch.Load() {
		owner.company.unverifiedWrites.addJob(j)
	}
}

// verifyBatch decides nothing: each write is still checked by its own job. An invalid signature makes the
// batch a loss, so the identity that sent it takes part in no later one.
func (j *messageJob) verifyBatch() {
	batch := j.connection.account.company.unverifiedWrites.takeBatch(j)
	if batch == nil {
		return
	}
	server := j.connection.server
	clusterID := server.node.GetServingState().Epoch.ClusterID
	entries, owners := make([]signature.Entry, 0, len(batch)), make([]*account, 0, len(batch))
	for _, job := range batch {
		parsed, err := operation.ParseRequest(job.message.GetWrite(), clusterID)
		if err != nil {
			continue
		}
		// The last signature is the request's own. Any others are delegations, which the cache usually has.
		if entry := parsed.Signatures[len(parsed.Signatures)-1]; len(entry.PublicKey) == signature.Ed25519KeySize {
			entries, owners = append(entries, entry), append(owners, job.connection.account)
		}
	}
	for _, index := range server.config.RequestVerifier.FindInvalid(entries) {
		owners[index].hasSpoiledBatch.Store(true)
	}
}
