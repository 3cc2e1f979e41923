package jwtlogin

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
)

const slowLoadDuration = 800 * time.Millisecond

// runWithRotation passes a cache that has loaded the keys of oldToken. rotateKey makes its provider serve those of newToken.
func runWithRotation(t *testing.T, run func(t *testing.T, verifyToken func(string) error, oldToken, newToken string, rotateKey func())) {
	provider := jwtlogintest.NewProvider(t)
	oldToken, servedKeySet := provider.SignToken(nil), provider.EncodeKeySet()
	provider.RotateKey()
	newToken, newKeySet := provider.SignToken(nil), provider.EncodeKeySet()
	synctest.Test(t, func(t *testing.T) {
		cache := newKeyCacheWith(discoveryPolicy, discardLogger, func(context.Context) ([]jose.JSONWebKey, error) {
			time.Sleep(slowLoadDuration)
			return decodeKeySet(servedKeySet)
		})
		verifyToken := func(token string) error {
			_, err := cache.verifySignature(t.Context(), token)
			return err
		}
		require.NoError(t, verifyToken(oldToken))
		run(t, verifyToken, oldToken, newToken, func() { servedKeySet = newKeySet })
	})
}

func TestOnlyOneUnverifiedTokenWaitsForLoad(t *testing.T) {
	runWithRotation(t, func(t *testing.T, verifyToken func(string) error, oldToken, newToken string, rotateKey func()) {
		rotateKey()
		var waiter sync.WaitGroup
		defer waiter.Wait()
		var isAccepted atomic.Bool
		waiter.Go(func() { isAccepted.Store(verifyToken(newToken) == nil) })
		synctest.Wait()
		startTime := time.Now()
		require.ErrorIs(t, verifyToken(newToken), ErrKeysUnavailable, "expected a temporary error, because the key may be a new one")
		require.NoError(t, verifyToken(oldToken))
		require.Zero(t, time.Since(startTime))

		waiter.Wait()
		require.True(t, isAccepted.Load())
		require.NoError(t, verifyToken(newToken))
	})
}

// Known issue: only a load tells a new key from a forged one, and loads are limited by rate.
func TestNewKeyIsAcceptedAfterForgedTokens(t *testing.T) {
	runWithRotation(t, func(t *testing.T, verifyToken func(string) error, _, newToken string, rotateKey func()) {
		for range 2 * loadBurst {
			require.ErrorContains(t, verifyToken(newToken), "matches no key")
		}
		rotateKey()
		err := verifyToken(newToken)
		knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}
