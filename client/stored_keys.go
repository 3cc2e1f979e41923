package client

import (
	"context"
	"path"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A client's first read in a namespace fetches its data keys meanwhile, which saves a round trip to the quorum.
// Nothing depends on that: a read whose key is still missing afterwards asks for that version, and reports any error.
const (
	// maxPrefetchCount leaves half of the connection to an issuer for other calls.
	maxPrefetchCount = issuerapi.MaxConcurrentCallCount / 2
	// After a failure, a session starts no prefetch for prefetchBackoff, so its denied reads do not load the issuer.
	prefetchBackoff = time.Minute
)

// prefetchDataKeys precedes a request for key, and returns at once with the result of findKnownScope.
func (s *Session) prefetchDataKeys(ctx context.Context, key, namespace string) (scope string) {
	scope = s.client.dataKeys.findKnownScope(key, namespace)
	if scope == namespace {
		s.startFirstFetch(ctx, key, namespace)
	}
	return scope
}

// findKnownScope returns the innermost scope of key of which the cache has had a data key, or else namespace.
func (c *dataKeyCache) findKnownScope(key, namespace string) string {
	if !c.hasInnerScopes.Load() {
		return namespace
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for scope := key; len(scope) > len(namespace)+1; scope, _ = path.Split(scope[:len(scope)-1]) {
		if c.isKnown(scope) {
			return scope
		}
	}
	return namespace
}

// startFirstFetch fetches the data keys of the scope of key, if that is the client's first key in namespace.
func (s *Session) startFirstFetch(ctx context.Context, key, namespace string) {
	if last := s.prefetchFailureTime.Load(); last != nil && time.Since(*last) < prefetchBackoff {
		return
	}
	cache := s.client.dataKeys
	if !cache.startPrefetch(namespace, s) {
		return
	}
	go func() {
		defer cache.endPrefetch(namespace)
		if s.fetchStoredKeys(ctx, key, namespace) != nil {
			s.prefetchFailureTime.Store(new(time.Now()))
		}
	}()
}

// fetchStoredKeys caches only keys that match their commitments in the log, like unwrapCommittedKeys.
func (s *Session) fetchStoredKeys(ctx context.Context, keyName, namespace string) error {
	if err := s.replicas.CheckOpen(); err != nil {
		return err
	}
	var keys map[uint64]envelope.DataKey
	var issuerErr error
	var issuerCall sync.WaitGroup
	issuerCall.Go(func() { keys, issuerErr = s.issuer.UnwrapStoredKeys(ctx, s.replicas.GetCredential(), keyName) })
	query := &wire.CommitmentsQuery{StoredNamespace: namespace, StoredKey: keyName}
	answer, err := s.read(ctx, namespace, &wire.Query{Kind: &wire.Query_Commitments{Commitments: query}})
	issuerCall.Wait()
	if err != nil {
		return err
	}
	scope := operation.GetDataKeyScope(keyName, namespace, answer.Result.ScopeLength)
	s.client.dataKeys.narrowKnownScope(namespace, scope)
	for _, stored := range answer.Result.StoredDataKeys {
		name := issuerapi.DataKeyName{Namespace: scope, Version: stored.GetDataKey().GetVersion()}
		id, err := buildDataKeyID(answer.Result.OriginClusterId, name)
		if err != nil {
			return err
		}
		if key, isPresent := keys[name.Version]; isPresent && envelope.CheckCommitment(id, key, stored.DataKey.GetCommitment()) == nil {
			s.client.dataKeys.addEntry(name, cachedKey{key: key})
		}
	}
	return issuerErr
}

// startPrefetch reports whether the caller must fetch the namespace's keys, and then call endPrefetch.
func (c *dataKeyCache) startPrefetch(namespace string, session *Session) bool {
	c.mutex.RLock()
	isKnown := c.isKnown(namespace)
	c.mutex.RUnlock()
	if isKnown {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isKnown(namespace) || c.prefetches[namespace] != nil || len(c.prefetches) == maxPrefetchCount {
		return false
	}
	c.markNamespace(namespace)
	c.prefetches[namespace] = &fetch{session: session, done: make(chan struct{})}
	return true
}

func (c *dataKeyCache) endPrefetch(namespace string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.prefetches[namespace].done)
	delete(c.prefetches, namespace)
}

// narrowKnownScope follows a prefetch that has covered only scope, so that another scope of namespace gets one too.
func (c *dataKeyCache) narrowKnownScope(namespace, scope string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if scope != namespace {
		delete(c.heldKeys, namespace)
	}
	c.markNamespace(scope)
}

// isKnown reports whether scope has had a key or a prefetch. It requires c.mutex.
func (c *dataKeyCache) isKnown(scope string) bool {
	_, isKnown := c.heldKeys[scope]
	return isKnown
}

// markNamespace requires c.mutex.
func (c *dataKeyCache) markNamespace(namespace string) {
	if !c.isKnown(namespace) {
		evictIfFull(c.heldKeys)
		c.heldKeys[namespace] = exchange.HeldKeys{}
		c.hasInnerScopes.CompareAndSwap(false, isInnerScope(namespace))
	}
}

// waitForPrefetch waits for the first fetch in the namespace of scope, if that is in progress.
func (c *dataKeyCache) waitForPrefetch(ctx context.Context, scope string, session *Session) error {
	name, _ := operation.ParseScope(scope)
	c.mutex.RLock()
	running := c.prefetches[name.Namespace]
	c.mutex.RUnlock()
	if running == nil {
		return nil
	}
	return running.waitForEnd(ctx, session)
}
