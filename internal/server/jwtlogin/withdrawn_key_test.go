package jwtlogin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestUnusableKeySetWithdrawsKeysThatItLacks(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	token, keySet := provider.SignToken(nil), string(provider.EncodeKeySet())
	provider.RotateKey()
	addExcessKeys := func(keySet string) string {
		return strings.Replace(keySet, "[", "["+strings.Repeat(`{"kty":"future"},`, maxKeyCount), 1)
	}
	for laterKeySet, isKept := range map[string]bool{
		strings.Replace(keySet, `"sig"`, `"enc"`, 1):   false,
		`{"keys":[{"kty":"OKP","crv":"Ed448"}]}`:       false,
		`{"keys":null}`:                                false,
		addExcessKeys(string(provider.EncodeKeySet())): false,
		addExcessKeys(keySet):                          true,
		`{"error":"unavailable"}`:                      true,
	} {
		synctest.Test(t, func(t *testing.T) {
			servedKeySet := keySet
			cache := newKeyCacheWith(discoveryPolicy, discardLogger, func(context.Context) ([]jose.JSONWebKey, error) { return decodeKeySet([]byte(servedKeySet)) })
			_, err := cache.verifySignature(t.Context(), token)
			require.NoError(t, err)
			servedKeySet = laterKeySet
			time.Sleep(discoveryPolicy.refreshAge)
			_, err = cache.verifySignature(t.Context(), token)
			require.Equal(t, isKept, err == nil, "key_set=%.100s error=%v", laterKeySet, err)
		})
	}
}
