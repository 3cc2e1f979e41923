package jwtlogin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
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

// A block applies only to the groups in the certificate, and the issuer does not know which groups are blocked.
func TestLoginKeepsGroupThatMayBeBlocked(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	complete := provider.BuildRule("person")
	filtered, constant := complete, complete
	complete.Groups = []string{"staff", "{groups}"}
	filtered.Role, filtered.Groups, filtered.AllowedGroups = "filtered", complete.Groups, []string{"sre"}
	constant.Role, constant.Groups = "constant", []string{"staff"}
	verifier := newTestVerifier(t, complete, filtered, constant)
	token := provider.SignToken(claimMap{"groups": "contractors"})
	listGroups := func(role string) []string {
		login, err := verifier.VerifyToken(t.Context(), token, role)
		require.NoError(t, err)
		require.Contains(t, login.Groups, "staff")
		return login.Groups
	}
	require.Contains(t, listGroups(""), "contractors")
	for _, role := range []string{filtered.Role, constant.Role} {
		groups := listGroups(role)
		knownbugtest.ExpectFailure(t, `{"staff"} does not contain "contractors"`, func(t require.TestingT) {
			require.Contains(t, groups, "contractors", role)
		})
	}
}
