package state

import (
	"hash/maphash"
	"runtime"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	cacheLineBytes = 64
	// The hardware prefetches the rest of a longer transaction while it is hashed.
	prefetchedTransactionBytes = 5 * cacheLineBytes
)

// prefetchKeys and prefetchOutcomes load what the writes will probably read into the CPU cache, in the manner
// of mvcc.Prefetcher. They change no state.
func (e *executor) prefetchKeys(bodies []*wire.RequestBody) {
	var sum byte
	for _, body := range bodies {
		for offset := 0; offset < min(len(body.Transaction), prefetchedTransactionBytes); offset += cacheLineBytes {
			sum += body.Transaction[offset]
		}
	}
	runtime.KeepAlive(sum)
	var group [mvcc.MaxPrefetchCount]uint64
	nameHashes := group[:0]
	for _, body := range bodies {
		if name := peekPutKey(body.Transaction); name != nil {
			nameHashes = append(nameHashes, e.queueKeyPrefetch(name))
		}
	}
	e.writes.batch.Prefetch(&e.prefetcher)
	e.digests.prefetchSlots(nameHashes)
}

// prefetchPuts is prefetchKeys for the leading operations of one transaction.
func (e *executor) prefetchPuts(operations []*wire.Operation) {
	var group [mvcc.MaxPrefetchCount]uint64
	nameHashes := group[:0]
	for _, entry := range operations[:min(len(operations), len(group))] {
		if put := entry.GetPut(); put != nil && len(put.Key) <= wire.MaxKeyBytes {
			nameHashes = append(nameHashes, e.queueKeyPrefetch(e.scratch.buildKey(tableKey, put.Key)[1:]))
		}
	}
	e.writes.batch.Prefetch(&e.prefetcher)
	e.digests.prefetchSlots(nameHashes)
}

func (e *executor) queueKeyPrefetch(name []byte) (nameHash uint64) {
	e.prefetcher.AddKey(tableKey, name)
	return maphash.Bytes(hashSeed, name)
}

func (e *executor) prefetchOutcomes(bodies []*wire.RequestBody) {
	signers := e.prefetchedSigners[:len(bodies)]
	clear(signers)
	e.signers.mutex.RLock()
	for index, body := range bodies {
		if len(body.SignerKey) == len(signerKey{}) {
			signers[index] = e.signers.identities[signerKey(body.SignerKey)]
		}
	}
	e.signers.mutex.RUnlock()
	sum := 0
	for _, signer := range signers {
		if signer != nil && signer.ID != "" {
			sum += int(signer.ID[0]) + signer.NotAfter.Nanosecond() + signer.Member
		}
	}
	runtime.KeepAlive(sum)
	var group [mvcc.MaxPrefetchCount]outcomeID
	ids := group[:0]
	for index, signer := range signers {
		if signer != nil {
			e.prefetchedIDs[index] = admittedSigner{Identity: signer}.computeOutcomeID(bodies[index])
			ids = append(ids, e.prefetchedIDs[index])
		}
	}
	e.outcomes.prefetchSlots(ids)
}

// getOutcomeID takes the current request, whose ID prefetchOutcomes has computed unless its signer has changed since.
func (e *executor) getOutcomeID(signer admittedSigner, body *wire.RequestBody) outcomeID {
	if index := e.requestIndex % mvcc.MaxPrefetchCount; e.prefetchedSigners[index] == signer.Identity {
		return e.prefetchedIDs[index]
	}
	return signer.computeOutcomeID(body)
}

// peekPutKey returns the key of an encoded transaction's first operation if that is a put, or else nil.
func peekPutKey(encoded []byte) []byte {
	for range 3 {
		encoded, _ = cutFirstField(encoded)
	}
	return encoded[:min(len(encoded), wire.MaxKeyBytes)]
}

// prefetchSlots belongs to execution, which is the only writer of the field that it reads.
func (c *digestCache) prefetchSlots(nameHashes []uint64) {
	var slots [mvcc.MaxPrefetchCount]*digestSlot
	for index, nameHash := range nameHashes {
		slots[index] = c.getSlotByHash(nameHash)
	}
	var sum uint64
	for _, slot := range slots[:len(nameHashes)] {
		sum += slot.invalidationSequence
	}
	runtime.KeepAlive(sum)
}

// prefetchSlots belongs to execution, which is the only writer of the index.
func (i *outcomeIndex) prefetchSlots(ids []outcomeID) {
	var group [mvcc.MaxPrefetchCount]*outcomeSlot
	slots := group[:0]
	for _, id := range ids {
		if shard, tag := i.getShard(id); shard.slots != nil {
			slots = append(slots, &shard.slots[shard.getFirstIndex(tag)])
		}
	}
	var sum uint32
	for _, slot := range slots {
		sum += slot.tag
	}
	runtime.KeepAlive(sum)
}
