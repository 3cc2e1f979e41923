package jwtlogin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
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

// The issuer does not know which groups are blocked, so a login keeps them all. Only the rule's own match grants.
func TestLoginKeepsGroupThatMayBeBlocked(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	complete := provider.BuildRule("person")
	filtered, constant := complete, complete
	complete.Groups = []string{"staff", "{groups}"}
	filtered.Role, filtered.Groups, filtered.AllowedGroups = "filtered", complete.Groups, []string{"sre"}
	constant.Role, constant.Groups = "constant", []string{"staff"}
	verifier := newTestVerifier(t, complete, filtered, constant)
	token := provider.SignToken(claimMap{"groups": "contractors"})
	logIn := func(token, role string) [2][]string {
		login, err := verifier.VerifyToken(t.Context(), token, role)
		require.NoError(t, err)
		return [2][]string{login.Groups, append([]string{}, login.OmittedGroups...)}
	}
	require.Equal(t, [2][]string{{"contractors", "staff"}, {}}, logIn(token, ""))
	for _, role := range []string{filtered.Role, constant.Role} {
		require.Equal(t, [2][]string{{"staff"}, {"contractors"}}, logIn(token, role), role)
	}
	require.Equal(t, [2][]string{{"staff"}, {pki.AnyGroup}}, logIn(provider.SignToken(nil), constant.Role))
	verifier = newTestVerifier(t, filtered)
	require.Equal(t, [2][]string{{"staff"}, {"contractors"}}, logIn(token, ""))
}

func TestOmittedGroupsComeOnlyFromRulesThatMayMatchTheSubject(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	buildRule := func(workload, group string, boundClaims claimMap) config.JWTLogin {
		rule := provider.BuildRule(workload)
		rule.Groups, rule.BoundClaims = []string{group}, boundClaims
		return rule
	}
	foreign := jwtlogintest.NewProvider(t).BuildRule("foreign")
	foreign.Groups = []string{"other-provider"}
	verifier := newTestVerifier(t, buildRule("person", "own", claimMap{"team": "a"}), foreign,
		buildRule("person", "other-team", claimMap{"team": "b"}), buildRule("job", "matching", claimMap{"team": "a"}),
		buildRule("person", "withheld", claimMap{"site": "x"}), buildRule("job", "other-workload", claimMap{"site": "x"}))
	login, err := verifier.VerifyToken(t.Context(), provider.SignToken(claimMap{"team": "a"}), "")
	require.NoError(t, err)
	require.Equal(t, []string{"matching", "withheld"}, login.OmittedGroups)
}
