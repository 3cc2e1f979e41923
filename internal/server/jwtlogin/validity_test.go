package jwtlogin

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestEarlierFailedLoadDoesNotKeepRemovedKey(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	token, servedKeySet := provider.SignToken(nil), provider.EncodeKeySet()
	provider.RotateKey()
	newKeySet := provider.EncodeKeySet()
	synctest.Test(t, func(t *testing.T) {
		cache := newKeyCacheWith(discoveryPolicy, discardLogger, func(context.Context) ([]jose.JSONWebKey, error) {
			if servedKeySet == nil {
				return nil, errors.New("status 503")
			}
			return decodeKeySet(servedKeySet)
		})
		for _, nextKeySet := range [][]byte{nil, newKeySet} {
			_, err := cache.verifySignature(t.Context(), token)
			require.NoError(t, err)
			servedKeySet = nextKeySet
			time.Sleep(discoveryPolicy.refreshAge)
		}
		_, err := cache.verifySignature(t.Context(), token)
		require.ErrorContains(t, err, "matches no key")
	})
}

func TestClaimInAnotherCaseDoesNotChangeValidity(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	keySet, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}})
	require.NoError(t, err)
	rule := config.JWTLogin{Issuer: "cluster", Audience: "heptad", AllowsAnySubject: true, Workload: "ci", JWKSFile: filepath.Join(t.TempDir(), "jwks.json")}
	require.NoError(t, os.WriteFile(rule.JWKSFile, keySet, 0o600))
	verifier := newTestVerifier(t, rule)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, nil)
	require.NoError(t, err)
	signClaims := func(claims string) string { // The order of the claims matters, so they are text.
		past, future := time.Now().Add(-24*time.Hour).Unix(), time.Now().Add(24*time.Hour).Unix()
		claims = strings.NewReplacer("PAST", fmt.Sprint(past), "FUTURE", fmt.Sprint(future)).Replace(claims)
		signed, err := signer.Sign([]byte(`{"iss":"cluster","aud":"heptad",` + claims + "}"))
		require.NoError(t, err)
		token, err := signed.CompactSerialize()
		require.NoError(t, err)
		return token
	}
	requireWorkloadName(t, verifier, signClaims(`"exp":FUTURE,"nbf":PAST`), "ci")
	requireWorkloadName(t, verifier, signClaims(`"exp":FUTURE,"Exp":"soon","Iss":"other","AUD":"other","Nbf":FUTURE`), "ci")
	requireRefusal(t, verifier, signClaims(`"exp":PAST,"Exp":FUTURE`), "expired")
	requireRefusal(t, verifier, signClaims(`"EXP":FUTURE`), "lacks the claim exp")
	requireRefusal(t, verifier, signClaims(`"exp":FUTURE,"nbf":FUTURE,"Nbf":PAST`), "not valid before")
}
