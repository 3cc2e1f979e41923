package jwtlogin

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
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

// exhaustLoads presents forged tokens until the next load is limited by rate.
func exhaustLoads(t *testing.T, verifyToken func(string) error, genuine string) {
	for index := range 2 * loadBurst {
		require.ErrorContains(t, verifyToken(forgeToken(genuine, index)), "matches no key")
	}
}

func forgeToken(genuine string, number int) string {
	return genuine[:strings.LastIndexByte(genuine, '.')+1] + base64.RawURLEncoding.EncodeToString(fmt.Append(nil, number))
}

// A client repeats a login after ErrKeysUnavailable, and after no other error.
func TestNewKeyIsAcceptedAfterForgedTokens(t *testing.T) {
	runWithRotation(t, func(t *testing.T, verifyToken func(string) error, oldToken, newToken string, rotateKey func()) {
		exhaustLoads(t, verifyToken, oldToken)
		rotateKey()
		startTime, forgedCount := time.Now(), 2*loadBurst
		for err := verifyToken(newToken); err != nil; err = verifyToken(newToken) {
			require.ErrorIs(t, err, ErrKeysUnavailable)
			require.Less(t, time.Since(startTime), discoveryPolicy.loadInterval)
			time.Sleep(time.Second / 10)
			forgedCount++
			require.Error(t, verifyToken(forgeToken(oldToken, forgedCount))) // It takes the next load.
		}
	})
}

func TestInvalidTokenIsRefusedAfterNextLoad(t *testing.T) {
	runWithRotation(t, func(t *testing.T, verifyToken func(string) error, oldToken, invalidToken string, _ func()) {
		exhaustLoads(t, verifyToken, oldToken)
		require.ErrorIs(t, verifyToken(invalidToken), ErrKeysUnavailable)
		time.Sleep(discoveryPolicy.loadInterval)
		exhaustLoads(t, verifyToken, oldToken)
		err := verifyToken(invalidToken)
		require.ErrorContains(t, err, "matches no key")
		require.NotErrorIs(t, err, ErrKeysUnavailable)
	})
}
