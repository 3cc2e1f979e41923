package jwtlogin

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

// buildFileRule returns a rule with a jwks_file of the provider's current keys.
func buildFileRule(t *testing.T, provider *jwtlogintest.Provider, workload string) config.JWTLogin {
	rule := provider.BuildRule(workload)
	rule.JWKSFile = filepath.Join(t.TempDir(), "jwks.json")
	require.NoError(t, os.WriteFile(rule.JWKSFile, provider.EncodeKeySet(), config.PrivateFileMode))
	return rule
}

func TestTokenOfLaterRuleDoesNotWaitForLoadOfOtherKeys(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	first := buildFileRule(t, provider, "first")
	provider.RotateKey()
	second := buildFileRule(t, provider, "second")
	var tokens []string
	for index := range 2 * loadBurst {
		tokens = append(tokens, provider.SignToken(claimMap{"number": index}))
	}
	signingTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(signingTime))
		verifier := newTestVerifier(t, first, second)
		for _, token := range tokens {
			requireWorkloadName(t, verifier, token, "second")
		}
	})
}

func TestLoadBetweenTwoRulesDoesNotSelectLaterOne(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	verifier := newTestVerifier(t, provider.BuildRule("first"), provider.BuildRule("second"))
	servedKeySet := provider.EncodeKeySet()
	provider.RotateKey()
	verifier.rules[0].keys.loadKeys = func(context.Context) ([]jose.JSONWebKey, error) {
		defer func() { servedKeySet = provider.EncodeKeySet() }()
		return decodeKeySet(servedKeySet)
	}
	token := provider.SignToken(nil)
	requireRefusal(t, verifier, token, "matches no key")
	requireWorkloadName(t, verifier, token, "first")
}
