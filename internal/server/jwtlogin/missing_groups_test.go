package jwtlogin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

// A login without the person's groups would escape the blocks of those groups.
func TestTokenWithDistributedGroupsClaimIsRefused(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("person")
	rule.Groups = []string{"staff", "{groups}"}
	verifier := newTestVerifier(t, rule)
	login, err := verifier.VerifyToken(t.Context(), provider.SignToken(claimMap{"groups": "contractors"}), "")
	require.NoError(t, err)
	require.Equal(t, []string{"contractors", "staff"}, login.Groups)

	sources := claimMap{"groups": "directory"}
	for _, claims := range []claimMap{{"_claim_names": sources}, {"_claim_names": sources, "groups": []any{"sre"}}} {
		requireRefusal(t, verifier, provider.SignToken(claims), "_claim_names")
	}
}

func TestTokenWithUnknownGroupsIsRefused(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	for _, test := range []struct {
		template, expected string
		claims             claimMap
	}{
		{"{groups}", `need the claim "groups"`, nil},
		{"{groups}", `need the claim "groups"`, claimMap{"groups": true}},
		{"{groups}", `need the claim "groups"`, claimMap{"groups": claimMap{"contractors": true}}},
		{"{/realm/roles}", `need the claim "/realm/roles"`, claimMap{"realm": claimMap{}}},
		{"{/realm/roles}", "_claim_names", claimMap{"_claim_names": claimMap{"realm": "directory"}}},
		{"mail/{email}", "email_verified", claimMap{"email": "ann@org1.example", "email_verified": false}},
	} {
		rule := provider.BuildRule("person")
		rule.Groups = []string{"staff", test.template}
		// The later rule, which has no groups, must not take over.
		verifier := newTestVerifier(t, rule, provider.BuildRule("other"))
		requireRefusal(t, verifier, provider.SignToken(test.claims), test.expected)
	}
}
