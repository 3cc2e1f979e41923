package jwtlogin

import (
	"crypto/ed25519"
	"encoding/base64"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

type claimMap = map[string]any

var discardLogger = slog.New(slog.DiscardHandler)

func newTestVerifier(t *testing.T, rules ...config.JWTLogin) *Verifier {
	verifier, err := NewVerifier(rules, discardLogger)
	require.NoError(t, err)
	return verifier
}

func requireWorkloadName(t *testing.T, verifier *Verifier, token, expected string) {
	t.Helper()
	login, err := verifier.VerifyToken(t.Context(), token, "")
	require.NoError(t, err)
	require.Equal(t, expected, login.WorkloadName)
}

func requireRefusal(t *testing.T, verifier *Verifier, token, expectedMessage string) {
	t.Helper()
	_, err := verifier.VerifyToken(t.Context(), token, "")
	require.ErrorContains(t, err, expectedMessage)
	require.NotErrorIs(t, err, ErrKeysUnavailable)
	for part := range strings.SplitSeq(token, ".") {
		if len(part) > 8 {
			require.NotContains(t, err.Error(), part)
		}
	}
}

func TestInvalidTokensAreRefusedWithTheirCause(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci")
	rule.BoundClaims = claimMap{"owner": "acme", "/run/id": int64(1<<53 + 1), "is_protected": true}
	verifier := newTestVerifier(t, rule)
	buildClaims := func(name string, value any) claimMap {
		claims := claimMap{"owner": "acme", "run": claimMap{"id": 1<<53 + 1}, "is_protected": true}
		claims[name] = value
		return claims
	}
	validClaims := buildClaims("aud", []string{"other", jwtlogintest.Audience})
	validToken := provider.SignToken(validClaims)
	requireWorkloadName(t, verifier, validToken, "ci")

	parts, otherParts := strings.Split(validToken, "."), strings.Split(provider.SignToken(nil), ".")
	_, otherKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for name, test := range map[string]struct{ token, expectedMessage string }{
		"key":              {provider.SignTokenWith(jose.SigningKey{Algorithm: jose.EdDSA, Key: otherKey}, validClaims), "matches no key"},
		"signature":        {parts[0] + "." + parts[1] + "." + otherParts[2], "matches no key"},
		"HMAC":             {provider.SignTokenWith(jose.SigningKey{Algorithm: jose.HS256, Key: provider.EncodeKeySet()}, validClaims), `algorithm "HS256"`},
		"no algorithm":     {base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", `algorithm "none"`},
		"issuer":           {provider.SignToken(buildClaims("iss", "https://other.example")), `issuer "https://other.example"`},
		"audience":         {provider.SignToken(buildClaims("aud", "vault")), `audience ["vault"]`},
		"no audience":      {provider.SignToken(buildClaims("aud", []string{})), "audience"},
		"expired":          {provider.SignToken(buildClaims("exp", time.Now().Add(-time.Second).Unix())), "expired"},
		"no expiry":        {provider.SignToken(buildClaims("exp", nil)), "lacks the claim exp"},
		"not yet valid":    {provider.SignToken(buildClaims("nbf", time.Now().Add(time.Hour).Unix())), "not valid before"},
		"bound value":      {provider.SignToken(buildClaims("owner", "Acme")), `bound claim "owner" is "Acme"`},
		"bound array":      {provider.SignToken(buildClaims("owner", []any{"other", []string{"acme"}})), `bound claim "owner"`},
		"bound type":       {provider.SignToken(buildClaims("is_protected", "true")), `bound claim "is_protected"`},
		"bound large ID":   {provider.SignToken(buildClaims("run", claimMap{"id": 1 << 53})), `bound claim "/run/id"`},
		"bound but absent": {provider.SignToken(buildClaims("run", "id")), `lacks the bound claim "/run/id"`},
		"empty":            {"", "well-formed"},
		"bearer prefix":    {"Bearer " + validToken, "well-formed"},
	} {
		t.Run(name, func(t *testing.T) { requireRefusal(t, verifier, test.token, test.expectedMessage) })
	}
}

func TestNoClaimYieldsReservedNameOrNameOfAnotherRule(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	var rules []config.JWTLogin
	for _, template := range []string{"{a}", "ci/{a}", "ci/release/{a}", "ci/admin", "pod/{a}/{b}", "tie/{a}/x", "tie/{a}x/{b}"} {
		rule := provider.BuildRule(template)
		rule.BoundClaims = claimMap{"rule": template}
		rules = append(rules, rule)
	}
	verifier := newTestVerifier(t, rules...)
	for _, test := range []struct {
		template                      string
		a, b                          any
		expectedName, expectedMessage string
	}{
		{template: "{a}", a: "billing", expectedName: "billing"},
		{template: "{a}", a: 12345678901234567, expectedName: "12345678901234567"},
		{template: "{a}", a: "heptad/operator/admin", expectedMessage: "reserved"},
		{template: "{a}", a: "heptad/issuer", expectedMessage: "reserved"},
		{template: "{a}", a: "ci/api", expectedMessage: "belongs to jwt_login[1]"},
		{template: "ci/{a}", a: "acme/api", expectedName: "ci/acme/api"},
		{template: "ci/{a}", a: "../heptad/operator/admin", expectedMessage: "no workload name"},
		{template: "ci/{a}", a: "%2e%2e/x", expectedMessage: "no workload name"},
		{template: "ci/{a}", a: "{b}", b: "x", expectedMessage: "no workload name"},
		{template: "ci/{a}", a: strings.Repeat("x", 300), expectedMessage: "limit 255"},
		{template: "ci/{a}", a: "", expectedMessage: "non-empty"},
		{template: "ci/{a}", a: []string{"x"}, expectedMessage: "non-empty"},
		{template: "ci/{a}", a: "release/api", expectedMessage: "belongs to jwt_login[2]"},
		{template: "ci/{a}", a: "admin", expectedMessage: "belongs to jwt_login[3]"},
		{template: "ci/release/{a}", a: "api", expectedName: "ci/release/api"},
		{template: "ci/admin", expectedName: "ci/admin"},
		{template: "pod/{a}/{b}", a: "x", b: "y/z", expectedName: "pod/x/y/z"},
		{template: "pod/{a}/{b}", a: "x/y", b: "z", expectedMessage: "only the last claim"},
		{template: "tie/{a}/x", a: "ax", expectedMessage: "belongs to jwt_login[6]"},
		{template: "tie/{a}x/{b}", a: "a", b: "x", expectedMessage: "belongs to jwt_login[5]"},
	} {
		token := provider.SignToken(claimMap{"rule": test.template, "a": test.a, "b": test.b})
		if test.expectedName != "" {
			requireWorkloadName(t, verifier, token, test.expectedName)
		} else {
			requireRefusal(t, verifier, token, test.expectedMessage)
		}
	}
}

func TestUnsafeRulesAreRefused(t *testing.T) {
	buildRule := func(issuer, workload string) config.JWTLogin {
		return config.JWTLogin{Issuer: issuer, Audience: "heptad", Workload: workload, AllowsAnySubject: true}
	}
	first := buildRule("https://ci.example", "ci/{repository}")
	for expectedMessage, second := range map[string]config.JWTLogin{
		"reserved":       buildRule(first.Issuer, "heptad/operator/{sub}"),
		`needs a "/"`:    buildRule(first.Issuer, "pod/{namespace}-{name}"),
		"invalid name":   buildRule(first.Issuer, "pod/{namespace"),
		`"ci/{job}"`:     buildRule(first.Issuer, "ci/{job}"),
		"the same names": buildRule("https://other.example", first.Workload),
		"https URL":      buildRule("http://ci.example", "other/{sub}"),
		"jwks_file":      {Issuer: "cluster", Audience: "heptad", Workload: "pod", JWKSFile: filepath.Join(t.TempDir(), "absent.json")},
	} {
		_, err := NewVerifier([]config.JWTLogin{first, second}, discardLogger)
		require.ErrorIs(t, err, config.ErrInvalid)
		require.ErrorContains(t, err, "jwt_login[1]")
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestKeyRotationIsFollowedByDiscoveryAndInFile(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	fileRule := provider.BuildRule("ci")
	fileRule.JWKSFile = filepath.Join(t.TempDir(), "keys.json")
	require.NoError(t, os.WriteFile(fileRule.JWKSFile, provider.EncodeKeySet(), 0o600))
	verifiers := []*Verifier{newTestVerifier(t, fileRule), newTestVerifier(t, provider.BuildRule("ci"))}
	oldToken := provider.SignToken(nil)
	for _, verifier := range verifiers {
		requireWorkloadName(t, verifier, oldToken, "ci")
		requireWorkloadName(t, verifier, oldToken, "ci")
	}
	require.EqualValues(t, 1, provider.KeyRequestCount.Load())

	provider.RotateKey()
	require.NoError(t, os.WriteFile(fileRule.JWKSFile, provider.EncodeKeySet(), 0o600))
	for _, verifier := range verifiers {
		requireWorkloadName(t, verifier, provider.SignToken(nil), "ci")
		requireRefusal(t, verifier, oldToken, "matches no key")
	}
}

func TestGlobsMatchOnlyWhereTheRuleAsksForThem(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci")
	rule.AllowsAnySubject, rule.BoundClaims = false, claimMap{"repository": []any{"acme/*", "*-tools"}}
	requireRefusal(t, newTestVerifier(t, rule), provider.SignToken(claimMap{"repository": "acme/api"}), "differs")
	rule.HasGlobClaims = true
	verifier := newTestVerifier(t, rule)
	for _, repository := range []any{"acme/api", []any{1, "other/build-tools"}} {
		requireWorkloadName(t, verifier, provider.SignToken(claimMap{"repository": repository}), "ci")
	}
	for _, repository := range []any{"not-acme/api", "acme", claimMap{"acme/api": true}} {
		requireRefusal(t, verifier, provider.SignToken(claimMap{"repository": repository}), "differs")
	}
	rule.BoundClaims = claimMap{"repository": []any{"acme/api", "*"}}
	_, err := NewVerifier([]config.JWTLogin{rule}, discardLogger)
	require.ErrorContains(t, err, "admits every account")
}
