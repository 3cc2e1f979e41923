package client

import (
	"context"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hintedFetchTimeout bounds a fetch that outlasts the request that started it.
const hintedFetchTimeout = 5 * time.Second

// keyHint is one member's unverified statement that a namespace has a new data key. It only starts a fetch early (S5).
type keyHint struct {
	member  int
	version uint64
}

// addHint ignores a namespace that the client has not used, and a member whose recent hint led to no key.
func (c *dataKeyCache) addHint(member int, hint *wire.DataKeyHint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached := c.keys[issuerapi.DataKeyName{Namespace: hint.GetNamespace(), Version: hint.GetVersion()}]
	if isCached || !c.knownNamespaces[hint.GetNamespace()] || time.Since(c.hintFailureTimes[member]) < prefetchBackoff {
		return
	}
	evictIfFull(c.hints)
	c.hints[strings.Clone(hint.GetNamespace())] = keyHint{member: member, version: hint.GetVersion()}
}

func (c *dataKeyCache) takeHint(namespace string) (hint keyHint, isPresent bool) {
	c.mutex.RLock()
	_, isPresent = c.hints[namespace]
	c.mutex.RUnlock()
	if !isPresent {
		return keyHint{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hint, isPresent = c.hints[namespace]
	delete(c.hints, namespace)
	return hint, isPresent
}

func (c *dataKeyCache) recordHintFailure(member int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hintFailureTimes[member] = time.Now()
}

// startHintedFetch returns at once. A request that needs the key waits for this fetch, and repeats it after a failure.
func (s *Session) startHintedFetch(ctx context.Context, namespace string) {
	cache := s.client.dataKeys
	hint, isPresent := cache.takeHint(namespace)
	name := issuerapi.DataKeyName{Namespace: namespace, Version: hint.version}
	if !isPresent || cache.startFetch(name) != nil {
		return
	}
	go func() {
		defer cache.endFetch(name)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), hintedFetchTimeout)
		defer cancel()
		if _, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{name}); err != nil {
			cache.recordHintFailure(hint.member)
		}
	}()
}
