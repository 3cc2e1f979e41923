package jwtlogin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/rivenmoor/heptad/internal/network/providerhttp"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestKeyCacheBoundsLoadsAndKeyAge(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	oldToken, servedKeySet := provider.SignToken(nil), provider.EncodeKeySet()
	provider.RotateKey()
	newToken, newKeySet := provider.SignToken(nil), provider.EncodeKeySet()
	synctest.Test(t, func(t *testing.T) {
		loadCount := 0
		cache := newKeyCacheWith(discoveryPolicy, discardLogger, func(ctx context.Context) ([]jose.JSONWebKey, error) {
			if loadCount++; servedKeySet == nil {
				<-ctx.Done()
				return nil, errors.New("the provider does not answer")
			}
			return decodeKeySet(servedKeySet)
		})
		verifyToken := func(token string) error {
			_, err := cache.verifySignature(t.Context(), token)
			return err
		}
		for range 500 {
			require.ErrorContains(t, verifyToken(newToken), "matches no key")
			time.Sleep(discoveryPolicy.loadInterval / 50)
		}
		require.LessOrEqual(t, loadCount, loadBurst+10, "invalid tokens for 10 load intervals")

		// No token with the new key arrives, so only the age of the keys can end the old one.
		require.NoError(t, verifyToken(oldToken))
		servedKeySet = newKeySet
		time.Sleep(discoveryPolicy.refreshAge)
		require.ErrorContains(t, verifyToken(oldToken), "matches no key")

		servedKeySet = nil
		time.Sleep(time.Hour)
		require.NoError(t, verifyToken(newToken))
		startTime := time.Now()
		require.NoError(t, verifyToken(newToken))
		require.Zero(t, time.Since(startTime), "only the first login of an outage waits for the provider")
		require.ErrorIs(t, verifyToken(oldToken), ErrKeysUnavailable)
		time.Sleep(discoveryPolicy.maxAge)
		require.ErrorIs(t, verifyToken(newToken), ErrKeysUnavailable)
	})
}

func TestDiscoveryRefusesOversizedDocument(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"issuer": "http://%s"%s}`, request.Host, strings.Repeat(" ", providerhttp.MaxResponseBytes))
	}))
	defer server.Close()
	_, err := discoverKeys(t.Context(), server.URL, "")
	require.ErrorContains(t, err, "too large")
}

func TestDecodeKeySet(t *testing.T) {
	valid := string(jwtlogintest.NewProvider(t).EncodeKeySet())
	inUTF16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid + "\r\n")
	require.NoError(t, err)
	for _, content := range []string{valid, "\ufeff" + valid, inUTF16, strings.Replace(valid, "[", `[{"kty":"future"},{"kty":"oct","k":"c2VjcmV0"},`, 1)} {
		keys, err := decodeKeySet([]byte(content))
		require.NoError(t, err)
		require.Len(t, keys, 1)
	}
	for content, expectedMessage := range map[string]string{
		"-----BEGIN PUBLIC KEY-----":                     "JWK Set in JSON",
		`{"kty":"RSA"}`:                                  `array "keys"`,
		`{"keys":[{"kty":"oct","k":"c2VjcmV0"}]}`:        "public key",
		`{"keys":[{"kty":"RSA","n":"AQAB","e":"AQAB"}]}`: "17 bits",
		strings.Replace(valid, `"sig"`, `"enc"`, 1):      "for signatures",
	} {
		_, err := decodeKeySet([]byte(content))
		require.ErrorContains(t, err, expectedMessage)
	}
}
