package jwtlogin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestRuleMustBindClaimOrAllowAnySubject(t *testing.T) {
	rules := []config.JWTLogin{{Issuer: "https://provider.example", Audience: "heptad", Workload: "ci/{sub}"}}
	for _, rules[0].BoundClaims = range []map[string]any{nil, {}, {"aud": "heptad", "/iss": rules[0].Issuer}} {
		_, err := NewVerifier(rules, discardLogger)
		require.ErrorIs(t, err, config.ErrInvalid)
		require.ErrorContains(t, err, "allows_any_subject = true")
	}
	rules = append(rules, rules[0])
	rules[0].AllowsAnySubject, rules[1].BoundClaims = true, map[string]any{"owner": "acme"}
	_, err := NewVerifier(rules, discardLogger)
	require.NoError(t, err)
}

func TestRoleSelectsOnlyItsRules(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rules := []config.JWTLogin{provider.BuildRule("writer"), provider.BuildRule("reader"), provider.BuildRule("admin")}
	rules[1].Role = "read-only"
	rules[2].Role, rules[2].BoundClaims = "admin", map[string]any{"sub": "root"}
	verifier, err := NewVerifier(rules, discardLogger)
	require.NoError(t, err)
	token := provider.SignToken(map[string]any{"sub": "app"})
	for role, expectedName := range map[string]string{"": "writer", "read-only": "reader"} {
		login, err := verifier.VerifyToken(t.Context(), token, role)
		require.NoError(t, err)
		require.Equal(t, expectedName, login.WorkloadName)
	}
	for role, expectedMessage := range map[string]string{"other": `add role = "other"`, "admin": "jwt_login[2]"} {
		_, err := verifier.VerifyToken(t.Context(), token, role)
		require.ErrorContains(t, err, expectedMessage)
	}
}
