package jwtlogin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestBoundClaimMatchesAnyElementAndAlternative(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("person")
	rule.BoundClaims = claimMap{"groups": "sre", "level": []any{"lead", int64(3)}}
	verifier := newTestVerifier(t, rule)
	requireWorkloadName(t, verifier, provider.SignToken(claimMap{"groups": []any{claimMap{}, "sre"}, "level": 3}), "person")
	requireWorkloadName(t, verifier, provider.SignToken(claimMap{"groups": "sre", "level": []any{1, "lead"}}), "person")
	for _, groups := range []any{[]any{}, []any{"sre2"}, []any{[]any{"sre"}}, claimMap{"sre": true}} {
		requireRefusal(t, verifier, provider.SignToken(claimMap{"groups": groups, "level": 3}), `bound claim "groups"`)
	}
	requireRefusal(t, verifier, provider.SignToken(claimMap{"groups": "sre", "level": "3"}), `bound claim "level"`)
}

func TestNameAcceptsEmailAddressAndSPIFFEID(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	verifier := newTestVerifier(t, provider.BuildRule("id/{sub}"))
	for subject, expected := range map[string]string{
		"ann+x@acme.example":         "id/ann._plus_.x._at_.acme.example",
		"ann_at_acme.example":        "id/ann_at_acme.example",
		"spiffe://acme.example/ns/a": "id/._spiffe_.acme.example/ns/a",
		"auth0|123":                  "id/auth0._bar_.123",
	} {
		requireWorkloadName(t, verifier, provider.SignToken(claimMap{"sub": subject}), expected)
	}
	for _, subject := range []string{"ann._at_.acme.example", "._at_@"} {
		requireRefusal(t, verifier, provider.SignToken(claimMap{"sub": subject}), "reserved escape sequence")
	}
}

func FuzzDifferentClaimsYieldDifferentNames(f *testing.F) {
	f.Add("._at_@", "@_at_.")
	f.Add("spiffe://a", "spiffe._colon_.//a")
	f.Fuzz(func(t *testing.T, first, second string) {
		firstName, firstErr := claimSet{}.escapeValue("sub", first)
		for _, other := range []string{second, firstName} {
			otherName, otherErr := claimSet{}.escapeValue("sub", other)
			if firstErr == nil && otherErr == nil {
				require.Equal(t, first == other, firstName == otherName)
			}
		}
	})
}

func TestUnverifiedEmailAddressNamesAndMatchesNothing(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	boundRule := provider.BuildRule("people/ann._at_.acme.example")
	boundRule.BoundClaims = claimMap{"/email": "ann@acme.example"}
	for _, rule := range []config.JWTLogin{provider.BuildRule("people/{email}"), boundRule} {
		verifier := newTestVerifier(t, rule)
		signToken := func(verification any) string {
			return provider.SignToken(claimMap{"email": "ann@acme.example", "email_verified": verification})
		}
		requireWorkloadName(t, verifier, signToken(true), "people/ann._at_.acme.example")
		requireWorkloadName(t, verifier, signToken("true"), "people/ann._at_.acme.example")
		for _, verification := range []any{false, "false", nil, []any{true}} {
			requireRefusal(t, verifier, signToken(verification), "email_verified")
		}
	}
}

func TestGroupsComeOnlyFromTheRulesTemplates(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	manyGroups := make([]any, pki.MaxGroupCount+1)
	for index := range manyGroups {
		manyGroups[index] = fmt.Sprint("g", index)
	}
	for name, test := range map[string]struct {
		templates, allowed, expected []string
		claim                        any
	}{
		"no template": {claim: []any{"sre"}},
		"empty array": {templates: []string{"staff", "{groups}"}, claim: []any{}, expected: []string{"staff"}},
		"string":      {templates: []string{"team/{groups}"}, claim: "sre", expected: []string{"team/sre"}},
		"array": {
			templates: []string{"{groups}"}, claim: []any{"sre", "/eng/db", "Domain Admins", "sre", 7, "../x", "", nil, "é"},
			expected: []string{"7", "Domain._space_.Admins", "eng/db", "sre"},
		},
		"filter": {
			templates: []string{"staff", "{groups}"}, allowed: []string{"g1", "g3*"}, claim: manyGroups,
			expected: []string{"g1", "g3", "g30", "g31", "g32", "staff"},
		},
	} {
		rule := provider.BuildRule("person")
		rule.Groups, rule.AllowedGroups = test.templates, test.allowed
		login, err := newTestVerifier(t, rule).VerifyToken(t.Context(), provider.SignToken(claimMap{"groups": test.claim}), "")
		require.NoError(t, err, name)
		require.Equal(t, test.expected, login.Groups, name)
	}
	rule := provider.BuildRule("person")
	rule.Groups = []string{"{groups}"}
	requireRefusal(t, newTestVerifier(t, rule, provider.BuildRule("other")), provider.SignToken(claimMap{"groups": manyGroups}), "allowed_groups")
	for _, template := range []string{"", "{a}/{b}", "team//{a}", "team/{a"} {
		rule.Groups = []string{template}
		_, err := NewVerifier([]config.JWTLogin{rule}, discardLogger)
		require.ErrorContains(t, err, "jwt_login[0]: groups", template)
	}
}
