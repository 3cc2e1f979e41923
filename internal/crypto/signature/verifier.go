package signature

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/rivenmoor/heptad/internal/base/generational"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	cacheDomain             wire.Domain = "signature-cache"
	cofactorlessCacheDomain wire.Domain = "cofactorless-signature-cache"
)

const (
	// MinBatchSize is where a batch saves more than its tables cost the garbage collector
	// (journal/consensus/0061-signature-verification.md).
	MinBatchSize = 8
	// expandedKeyCount covers the active keys of two epochs of the largest cluster.
	expandedKeyCount = 2 * wire.MaxMemberCount
)

// Entry is a signature and what it claims.
type Entry struct {
	PublicKey, Message, Signature []byte
}

func (e *Entry) computeDigest(domain wire.Domain) wire.Digest {
	var lengths [16]byte
	binary.BigEndian.PutUint64(lengths[:], uint64(len(e.PublicKey)))
	binary.BigEndian.PutUint64(lengths[8:], uint64(len(e.Signature)))
	return wire.ComputeDigest(domain, lengths[:], e.PublicKey, e.Signature, e.Message)
}

// Verifier is Verify with a bounded cache of valid signatures, keyed by public key, signature and
// message together. It is safe for concurrent use. A nil *Verifier verifies without a cache.
type Verifier struct {
	mutex        sync.Mutex
	capacity     int
	validDigests generational.Map[wire.Digest, struct{}]

	expandedKeys *cache.Verifier
	// The writes of one block wait for the same signatures at the same time. A lock, chosen by the
	// entry's digest, lets one of them verify each.
	entryLocks [16]sync.Mutex
}

// NewVerifier returns a Verifier that remembers between capacity and 2*capacity signatures.
func NewVerifier(capacity int) *Verifier {
	return &Verifier{
		capacity:     capacity,
		expandedKeys: cache.NewVerifier(cache.NewLRUCache(expandedKeyCount)),
	}
}

// Verify reports whether signature is valid for message under publicKey.
func (v *Verifier) Verify(publicKey, message, signature []byte) bool {
	return v.FindInvalid([]Entry{{PublicKey: publicKey, Message: message, Signature: signature}}) == nil
}

// VerifyMemberSignature is Verify for a replica's key. It keeps the key in expanded form, which
// makes later checks faster.
func (v *Verifier) VerifyMemberSignature(publicKey, message, signature []byte) bool {
	if v == nil || len(publicKey) != Ed25519KeySize {
		return v.Verify(publicKey, message, signature)
	}
	return v.verifyWithExpandedKey(&Entry{PublicKey: publicKey, Message: message, Signature: signature}, cacheDomain, ed25519Options)
}

// VerifyCofactorless is VerifyMemberSignature for a signature that every Ed25519 library must accept.
func (v *Verifier) VerifyCofactorless(publicKey, message, signature []byte) bool {
	switch {
	case len(publicKey) != Ed25519KeySize:
		return false
	case v == nil:
		return voi.VerifyWithOptions(publicKey, message, signature, cofactorlessOptions)
	default:
		return v.verifyWithExpandedKey(&Entry{PublicKey: publicKey, Message: message, Signature: signature}, cofactorlessCacheDomain, cofactorlessOptions)
	}
}

func (v *Verifier) verifyWithExpandedKey(entry *Entry, domain wire.Domain, options *voi.Options) bool {
	digest := entry.computeDigest(domain)
	lock := &v.entryLocks[int(digest[0])%len(v.entryLocks)]
	lock.Lock()
	defer lock.Unlock()
	if v.hasDigest(digest) {
		return true
	}
	if !v.expandedKeys.VerifyWithOptions(entry.PublicKey, entry.Message, entry.Signature, options) {
		return false
	}
	v.addDigest(digest)
	return true
}

type uncachedEntry struct {
	index  int
	digest wire.Digest
}

// FindInvalid returns the indexes of the entries that Verify would refuse, or nil. It verifies
// many Ed25519 signatures as one batch.
func (v *Verifier) FindInvalid(entries []Entry) (invalidIndexes []int) {
	uncached := make([]uncachedEntry, 0, 1)
	for index := range entries {
		if digest := entries[index].computeDigest(cacheDomain); !v.hasDigest(digest) {
			uncached = append(uncached, uncachedEntry{index: index, digest: digest})
		}
	}
	isBatchValid := len(uncached) >= MinBatchSize && verifyEd25519Batch(entries, uncached)
	for _, candidate := range uncached {
		entry := &entries[candidate.index]
		if isBatchValid && len(entry.PublicKey) == Ed25519KeySize || Verify(entry.PublicKey, entry.Message, entry.Signature) {
			v.addDigest(candidate.digest)
		} else {
			invalidIndexes = append(invalidIndexes, candidate.index)
		}
	}
	return invalidIndexes
}

var batchPool = sync.Pool{New: func() any { return voi.NewBatchVerifier() }}

// verifyEd25519Batch reports whether all selected entries with an Ed25519 key are valid. As in
// BIP 340, the batch's coefficients derive from a hash of all its input, so it needs no randomness.
func verifyEd25519Batch(entries []Entry, selected []uncachedEntry) bool {
	batch := batchPool.Get().(*voi.BatchVerifier)
	defer batchPool.Put(batch)
	batch.Reset().ForceNoPublicKeyExpansion()
	seed := sha256.New()
	for index := range selected {
		if entry := &entries[selected[index].index]; len(entry.PublicKey) == Ed25519KeySize {
			batch.AddWithOptions(entry.PublicKey, entry.Message, entry.Signature, ed25519Options)
			seed.Write(selected[index].digest[:])
		}
	}
	return batch.VerifyBatchOnly(bytes.NewReader(seed.Sum(nil)))
}

func (v *Verifier) hasDigest(digest wire.Digest) bool {
	if v == nil {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, isPresent := v.validDigests.GetValue(digest)
	return isPresent
}

func (v *Verifier) addDigest(digest wire.Digest) {
	if v == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.validDigests.CountCurrentEntries() >= v.capacity {
		v.validDigests.RotateGenerations()
	}
	v.validDigests.SetValue(digest, struct{}{})
}
