package client

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// earlyFetchTimeout bounds a fetch that may outlast the read for which it started.
const earlyFetchTimeout = 5 * time.Second

// keyFetcher is a session as a host.KeyFetcher. It fetches a data key while the read that needs it waits for its quorum
// (D1). Nothing depends on that: a read whose key is still missing afterwards asks for it, and reports any error.
type keyFetcher struct{ *Session }

// GetHeldKeys returns false while the first fetch in the key's namespace runs, and after a false report.
func (f keyFetcher) GetHeldKeys(key string) (held exchange.HeldKeys, isFetchAllowed bool) {
	cache, namespace := f.client.dataKeys, operation.CutNamespace(key)
	scope := cache.findKnownScope(key, namespace)
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	isDistrusted := !cache.falseReportTime.IsZero() && time.Since(cache.falseReportTime) < prefetchBackoff
	return cache.heldKeys[scope], cache.prefetches[namespace] == nil && !isDistrusted
}

// StartFetch has the issuer and the replicas authorize the session as for any other fetch (S3).
func (f keyFetcher) StartFetch(key string, scopeLength uint32, version uint64) {
	cache, namespace := f.client.dataKeys, operation.CutNamespace(key)
	scope := operation.GetDataKeyScope(key, namespace, scopeLength)
	isPrefixOfKey := len(scope) > len(namespace) && strings.HasSuffix(scope, "/")
	if scope != namespace && scope != key && !isPrefixOfKey {
		return
	}
	name := issuerapi.DataKeyName{Namespace: scope, Version: version}
	f.startEarlyFetch(name, func(err error) {
		isOutage := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrRateLimited)
		if !isOutage && !errors.Is(err, ErrClosed) {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			cache.falseReportTime = time.Now()
		}
	})
}

// startEarlyFetch returns at once. A request that needs the key waits for this fetch, and repeats it after a failure.
func (s *Session) startEarlyFetch(name issuerapi.DataKeyName, onFailure func(error)) {
	cache := s.client.dataKeys
	if cache.startFetch(name, s) != nil {
		return
	}
	go func() {
		defer cache.endFetch(name)
		ctx, cancel := context.WithTimeout(context.Background(), earlyFetchTimeout)
		defer cancel()
		if _, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{name}); err != nil {
			onFailure(err)
		}
	}()
}
