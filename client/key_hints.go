package client

import (
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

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
	if isCached || !c.isKnown(hint.GetNamespace()) || time.Since(c.hintFailureTimes[member]) < prefetchBackoff {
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

// startHintedFetch starts the fetch for the hint of namespace, if there is one.
func (s *Session) startHintedFetch(namespace string) {
	cache := s.client.dataKeys
	if hint, isPresent := cache.takeHint(namespace); isPresent {
		name := issuerapi.DataKeyName{Namespace: namespace, Version: hint.version}
		s.startEarlyFetch(name, func(error) { cache.recordHintFailure(hint.member) })
	}
}
