package agent

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/heptad/client"
)

// batchSessionIdleTimeout frees the sessions of clients that log in for each request, also on the replicas.
const batchSessionIdleTimeout = 10 * time.Minute

// batchSessionCache holds the sessions of recently used batch tokens. A miss costs one session proof.
type batchSessionCache struct {
	openSession func(client.Credential) (*client.Session, error)

	mutex    sync.Mutex
	byDigest *simplelru.LRU[[sha256.Size]byte, *batchSession]
	owners   map[string]*batchOwner
}

// batchOwner gives all sessions of one SPIFFE ID one budget.
type batchOwner struct {
	workload
	sessionCount int
}

// batchSession is closed when neither the cache nor a request refers to it.
type batchSession struct {
	cache   *batchSessionCache
	owner   *batchOwner
	session *client.Session
	// credential is a result of encodeLoginCredential.
	credential []byte
	// These need cache.mutex.
	referenceCount int
	lastUseTime    time.Time
}

func newBatchSessionCache(capacity int, openSession func(client.Credential) (*client.Session, error)) *batchSessionCache {
	// This fails only for a capacity below 1.
	byDigest, _ := simplelru.NewLRU(capacity, func(_ [sha256.Size]byte, evicted *batchSession) { evicted.removeReference() })
	return &batchSessionCache{openSession: openSession, byDigest: byDigest, owners: map[string]*batchOwner{}}
}

// acquireSession returns the session of credential, which stays open until releaseSession.
func (c *batchSessionCache) acquireSession(credential []byte) (*batchSession, error) {
	digest := sha256.Sum256(credential)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isCached := c.byDigest.Get(digest)
	if !isCached {
		decoded, err := decodeLoginCredential(credential)
		if err != nil {
			return nil, err
		}
		session, err := c.openSession(decoded) // It does no I/O.
		if err != nil {
			return nil, err
		}
		owner := c.owners[session.GetID()]
		if owner == nil {
			owner = &batchOwner{workload: workload{budget: newWorkloadBudget()}}
			c.owners[session.GetID()] = owner
		}
		owner.sessionCount++
		entry = &batchSession{cache: c, owner: owner, session: session, credential: credential, referenceCount: 1}
		c.byDigest.Add(digest, entry)
	}
	entry.referenceCount++
	entry.lastUseTime = time.Now()
	return entry, nil
}

// releaseSession accepts nil.
func (s *batchSession) releaseSession() {
	if s != nil {
		s.cache.mutex.Lock()
		defer s.cache.mutex.Unlock()
		s.removeReference()
	}
}

// removeReference needs the mutex.
func (s *batchSession) removeReference() {
	s.referenceCount--
	if s.referenceCount > 0 {
		return
	}
	closeSession(s.session)
	s.owner.sessionCount--
	if s.owner.sessionCount == 0 {
		delete(s.cache.owners, s.session.GetID())
	}
}

func (c *batchSessionCache) removeIdleSessions(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if _, oldest, exists := c.byDigest.GetOldest(); !exists || now.Sub(oldest.lastUseTime) < batchSessionIdleTimeout {
			return
		}
		c.byDigest.RemoveOldest()
	}
}

// findAnySession returns the unexpired session that expires last, or nil.
func (c *batchSessionCache) findAnySession() (latest *client.Session) {
	c.mutex.Lock()
	entries := c.byDigest.Values()
	c.mutex.Unlock()
	latestTime := time.Now()
	for _, entry := range entries {
		if expiryTime := entry.session.GetExpiryTime(); expiryTime.After(latestTime) {
			latest, latestTime = entry.session, expiryTime
		}
	}
	return latest
}
