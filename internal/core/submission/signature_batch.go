package submission

import (
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// SignatureBatchSize has nearly all the gain of batching, and bounds what one job does for others to half a
	// millisecond.
	SignatureBatchSize = 16
	maxBatchedBytes    = 4 << 10
)

// UnverifiedWrites lists the small writes of one company's hosts that wait for a worker, oldest first. A job verifies
// the signatures of those behind it in one batch, and their own jobs find them in the verifier's cache (W6). So no
// write waits for a batch, and no company pays for another's. It is safe for concurrent use.
type UnverifiedWrites struct {
	mutex sync.Mutex
	// writes can also hold some that are no longer unverified. count omits those.
	writes []*UnverifiedWrite
	count  int
}

// UnverifiedWrite is an entry of UnverifiedWrites.
type UnverifiedWrite struct {
	encoded []byte
	owner   *accounting.Account
	// UnverifiedWrites.mutex guards isUnverified.
	isUnverified bool
}

// AddWrite retains a write that is about to be scheduled. It returns nil if that takes part in no batch.
func (u *UnverifiedWrites) AddWrite(encoded []byte, owner *accounting.Account) *UnverifiedWrite {
	if len(encoded) > maxBatchedBytes || owner.HasSpoiledBatch.Load() {
		return nil
	}
	added := &UnverifiedWrite{encoded: encoded, owner: owner, isUnverified: true}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.writes, u.count = append(u.writes, added), u.count+1
	return added
}

// GetCounts returns how many writes are unverified, and how many are retained.
func (u *UnverifiedWrites) GetCounts() (unverifiedCount, retainedCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.count, len(u.writes)
}

// takeBatch removes running, and returns a batch that starts with it, or nil if too few writes wait.
func (u *UnverifiedWrites) takeBatch(running *UnverifiedWrite) (batch []*UnverifiedWrite) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !running.isUnverified {
		return nil
	}
	if u.count >= signature.MinBatchSize {
		batch = append(make([]*UnverifiedWrite, 0, SignatureBatchSize), running)
	}
	running.isUnverified = false
	u.count--
	for ; len(u.writes) > 0; u.writes[0], u.writes = nil, u.writes[1:] {
		if next := u.writes[0]; next.isUnverified {
			if len(batch) == cap(batch) {
				break
			}
			batch, u.count, next.isUnverified = append(batch, next), u.count-1, false
		}
	}
	if len(u.writes) > 2*u.count+SignatureBatchSize { // Finished writes have piled up behind one that waits.
		u.writes = slices.DeleteFunc(u.writes, func(write *UnverifiedWrite) bool { return !write.isUnverified })
	}
	return batch
}

// VerifyBatch takes a result of AddWrite when its job runs. It decides nothing: each write is still checked by its own
// job. An invalid signature makes the batch a loss, so the identity that sent it takes part in no later one.
func (u *UnverifiedWrites) VerifyBatch(running *UnverifiedWrite, clusterID wire.Digest, verifier *signature.Verifier) {
	if running == nil {
		return
	}
	batch := u.takeBatch(running)
	if batch == nil {
		return
	}
	entries, owners := make([]signature.Entry, 0, len(batch)), make([]*accounting.Account, 0, len(batch))
	for _, write := range batch {
		parsed, err := operation.ParseRequest(write.encoded, clusterID)
		if err != nil {
			continue
		}
		// The last signature is the request's own. Any others are delegations, which the cache usually has.
		if entry := parsed.Signatures[len(parsed.Signatures)-1]; len(entry.PublicKey) == signature.Ed25519KeySize {
			entries, owners = append(entries, entry), append(owners, write.owner)
		}
	}
	for _, index := range verifier.FindInvalid(entries) {
		owners[index].HasSpoiledBatch.Store(true)
	}
}
