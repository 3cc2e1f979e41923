package jwtlogin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const (
	loadTimeout = 5 * time.Second
	// loadBurst lets a few rotations in quick succession take effect at once.
	loadBurst = 5
	// maxMismatchCount bounds keyCache.mismatches. An evicted token only waits for another load.
	maxMismatchCount = 1 << 14
)

// errLoadPending reports a token that matches none of the keys, which are older than its first presentation.
var errLoadPending = fmt.Errorf("%w: the next load is limited by rate", ErrKeysUnavailable)

// cachePolicy bounds how often a provider's keys are loaded, and how long a removed key is accepted.
type cachePolicy struct {
	// loadInterval is the mean time between loads, whatever tokens arrive.
	loadInterval time.Duration
	// Keys are loaded again before a use after refreshAge. If that fails, they serve until maxAge.
	refreshAge, maxAge time.Duration
}

var (
	discoveryPolicy = cachePolicy{loadInterval: 5 * time.Second, refreshAge: time.Minute, maxAge: 24 * time.Hour}
	// filePolicy outlasts a rewrite in place, but not the removal of the file.
	filePolicy = cachePolicy{loadInterval: 100 * time.Millisecond, refreshAge: time.Second, maxAge: 10 * time.Second}
)

// keyCache follows one provider's keys. oidc.RemoteKeySet would instead fetch for every invalid token,
// and keep a removed key until such a token arrives.
type keyCache struct {
	loadKeys func(context.Context) ([]jose.JSONWebKey, error)
	policy   cachePolicy
	limiter  *rate.Limiter
	logger   *slog.Logger

	mutex sync.Mutex
	state keyState
	// loadDone is closed when the load in progress ends. It is nil if there is none.
	loadDone chan struct{}
	// loadCount is the number of loads that have started.
	loadCount uint64
	// mismatches holds loadCount as of the first presentation of each token that has matched no key.
	mismatches *simplelru.LRU[[sha256.Size]byte, uint64]
}

type keyState struct {
	keys     []jose.JSONWebKey
	loadTime time.Time
	// loadNumber is keyCache.loadCount as of the load that returned keys.
	loadNumber uint64
	// loadErr is the failure of the latest load, which ended at failureTime.
	loadErr     error
	failureTime time.Time
}

func newKeyCache(settings *config.JWTLogin, logger *slog.Logger) (*keyCache, error) {
	logger = logger.With("jwt_issuer", settings.Issuer)
	if settings.JWKSFile == "" {
		if err := providerhttp.CheckURL(settings.Issuer); err != nil {
			return nil, fmt.Errorf("issuer: without jwks_file: %w", err)
		}
		return newKeyCacheWith(discoveryPolicy, logger, func(ctx context.Context) ([]jose.JSONWebKey, error) {
			return discoverKeys(ctx, settings.Issuer, settings.CAFile)
		}), nil
	}
	loadKeys := func(context.Context) ([]jose.JSONWebKey, error) {
		return config.LoadFile(settings.JWKSFile, decodeKeySet)
	}
	if _, err := loadKeys(context.Background()); err != nil {
		return nil, fmt.Errorf("jwks_file: %w", err)
	}
	return newKeyCacheWith(filePolicy, logger, loadKeys), nil
}

func newKeyCacheWith(policy cachePolicy, logger *slog.Logger, loadKeys func(context.Context) ([]jose.JSONWebKey, error)) *keyCache {
	mismatches, _ := simplelru.NewLRU[[sha256.Size]byte, uint64](maxMismatchCount, nil) // Fails only for a size below 1.
	return &keyCache{loadKeys: loadKeys, policy: policy, limiter: rate.NewLimiter(rate.Every(policy.loadInterval), loadBurst), logger: logger, mismatches: mismatches}
}

// verifySignature returns the payload of token if one of the provider's keys has signed it.
func (c *keyCache) verifySignature(ctx context.Context, token string) ([]byte, error) {
	signed, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	state, loadCount := c.state, c.loadCount
	c.mutex.Unlock()
	// While the provider is failing, the keys at hand are used without waiting for it. An older failure proves no outage.
	isFailing := state.loadErr != nil && time.Since(state.failureTime) < c.policy.refreshAge
	isMismatch := false
	if age := time.Since(state.loadTime); age < c.policy.maxAge {
		payload, err := state.verifySignature(signed)
		if isMismatch = err != nil; !isMismatch && (age < c.policy.refreshAge || isFailing) {
			if age >= c.policy.refreshAge {
				c.startLoad()
			}
			return payload, nil
		}
	}
	if isMismatch {
		loadCount = c.recordMismatch(token, loadCount)
	}
	if done, isNew := c.startLoad(); done != nil {
		// The token may be forged, and a call that waits holds one of its host's few connections to the issuer.
		if isMismatch && !isNew {
			return nil, errors.Join(fmt.Errorf("%w: a load is in progress", ErrKeysUnavailable), state.loadErr)
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrKeysUnavailable, ctx.Err())
		}
	}
	c.mutex.Lock()
	state = c.state
	c.mutex.Unlock()
	if time.Since(state.loadTime) >= c.policy.maxAge {
		return nil, errors.Join(ErrKeysUnavailable, state.loadErr)
	}
	payload, err := state.verifySignature(signed)
	if err != nil && state.loadErr != nil {
		// The key may be a new one.
		return nil, errors.Join(ErrKeysUnavailable, state.loadErr)
	}
	// Forged tokens can use up the loads. A refusal is final, so it needs keys from after the token's arrival.
	if err != nil && state.loadNumber <= loadCount {
		return nil, fmt.Errorf("%w: %w", errLoadPending, err)
	}
	return payload, err
}

// recordMismatch returns loadCount as of the token's first presentation.
func (c *keyCache) recordMismatch(token string, loadCount uint64) uint64 {
	digest := sha256.Sum256([]byte(token))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if firstLoadCount, isKnown := c.mismatches.Get(digest); isKnown {
		return firstLoadCount
	}
	c.mismatches.Add(digest, loadCount)
	return loadCount
}

// startLoad returns the completion of a new load or of the one in progress, or nil at the rate limit.
func (c *keyCache) startLoad() (done <-chan struct{}, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isNew = c.loadDone == nil && c.limiter.Allow(); isNew {
		c.loadDone = make(chan struct{})
		c.loadCount++
		go c.runLoad()
	}
	return c.loadDone, isNew
}

func (c *keyCache) runLoad() {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	keys, err := c.loadKeys(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.state = keyState{keys: keys, loadTime: time.Now(), loadNumber: c.loadCount}
	} else {
		if c.state.loadErr == nil {
			c.logger.Warn("cannot load the JWT provider's keys", "error", err)
		}
		c.state.loadErr, c.state.failureTime = err, time.Now()
		if unusable, isWellFormed := errors.AsType[unusableKeySetError](err); isWellFormed {
			c.state.keys = slices.DeleteFunc(slices.Clone(c.state.keys), unusable.lacksKey)
		}
	}
	close(c.loadDone)
	c.loadDone = nil
}

func (s keyState) verifySignature(signed *jose.JSONWebSignature) ([]byte, error) {
	header := signed.Signatures[0].Header
	for _, key := range s.keys {
		if header.KeyID != "" && key.KeyID != "" && key.KeyID != header.KeyID || key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		if payload, err := signed.Verify(key.Key); err == nil {
			return payload, nil
		}
	}
	return nil, fmt.Errorf("the JWT's signature matches no key of the provider: kid=%.100q alg=%s "+
		"(keys that are malformed, weak or not for signatures are skipped)", header.KeyID, header.Algorithm)
}
