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

	token := provider.SignToken(claimMap{"_claim_names": claimMap{"groups": "directory"}})
	login, err = verifier.VerifyToken(t.Context(), token, "")
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err, "groups=%v", login.Groups) })
}
