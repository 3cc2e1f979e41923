package jwtlogin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestDiscoveryTrustsPrivateCAOnlyWithCAFile(t *testing.T) {
	provider := jwtlogintest.NewTLSProvider(t)
	rule, token := provider.BuildRule("job"), provider.SignToken(nil)
	requireWorkloadName(t, newTestVerifier(t, rule), token, "job")
	rule.CAFile = ""
	_, err := newTestVerifier(t, rule).VerifyToken(t.Context(), token, "")
	require.ErrorIs(t, err, ErrKeysUnavailable)
	require.ErrorContains(t, err, "x509")
}

func TestNewRulesShareDiscoveredKeysAndCheckTheirFiles(t *testing.T) {
	provider := jwtlogintest.NewTLSProvider(t)
	previous, token := newTestVerifier(t, provider.BuildRule("old")), provider.SignToken(nil)
	requireWorkloadName(t, previous, token, "old")
	rules := []config.JWTLogin{provider.BuildRule("new")}
	next, err := previous.WithRules(rules, discardLogger)
	require.NoError(t, err)
	requireWorkloadName(t, next, token, "new")
	requireWorkloadName(t, previous, token, "old")
	require.EqualValues(t, 1, provider.KeyRequestCount.Load())

	require.NoError(t, os.Truncate(provider.CAFile, 0))
	_, err = next.WithRules(rules, discardLogger)
	require.ErrorIs(t, err, config.ErrInvalid)
	require.ErrorContains(t, err, "ca_file")
}
