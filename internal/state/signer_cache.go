package state

import (
	"bytes"
	"sync"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxCachedSignerCount = 1 << 18

type signerKey [signature.Ed25519KeySize]byte

// signerCache holds decoded signer records as of the block that is executing. Only execution changes
// it, so it is exact there. Admission can see it one block early, which only queues or refuses a request.
type signerCache struct {
	mutex      sync.RWMutex
	identities map[signerKey]*membership.Identity
}

func (c *signerCache) getIdentity(publicKey []byte) *membership.Identity {
	if len(publicKey) != len(signerKey{}) {
		return nil
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.identities[signerKey(publicKey)]
}

// setIdentity removes the entry if identity is nil.
func (c *signerCache) setIdentity(publicKey []byte, identity *membership.Identity) {
	if len(publicKey) != len(signerKey{}) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if identity == nil {
		delete(c.identities, signerKey(publicKey))
		return
	}
	if c.identities == nil || len(c.identities) == maxCachedSignerCount {
		c.identities = map[signerKey]*membership.Identity{}
	}
	c.identities[signerKey(publicKey)] = identity
}

func (c *signerCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.identities = nil
}

// loadSigner returns the shared identity that the log holds for publicKey, or nil.
func (r *recordReader) loadSigner(signers *signerCache, publicKey []byte) (identity *membership.Identity, isCached bool) {
	if identity = signers.getIdentity(publicKey); identity != nil {
		return identity, true
	}
	key := buildKey(tableSigner, publicKey)
	if isRestoreGuard(key) { // A request can name any bytes as its key.
		return nil, false
	}
	if value, record := r.getBytes(key), (&wire.SignerRecord{}); value != nil && r.decodeRecord(key, bytes.Clone(value), record) {
		identity = r.members.DecodeIdentity(record, key[1:])
	}
	return identity, false
}

// loadAndCacheSigner is loadSigner for execution.
func (e *executor) loadAndCacheSigner(publicKey []byte) *membership.Identity {
	identity, isCached := e.loadSigner(e.signers, publicKey)
	if identity != nil && !isCached {
		e.signers.setIdentity(publicKey, identity)
	}
	return identity
}
