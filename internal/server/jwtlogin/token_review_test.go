package jwtlogin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestTokenOfDeletedServiceAccountMatchesNoLaterRule(t *testing.T) {
	provider, apiServer := jwtlogintest.NewProvider(t), jwtlogintest.NewAPIServer(t)
	rule := provider.BuildRule("k8s/{sub}")
	rule.TokenReview = apiServer.Settings
	verifier, token := newTestVerifier(t, rule, provider.BuildRule("unreviewed")), provider.SignToken(nil)
	requireWorkloadName(t, verifier, token, "k8s/test")
	apiServer.DeletedTokens.Store(token, nil)
	requireRefusal(t, verifier, token, "has been invalidated")

	requireRefusal(t, verifier, provider.SignToken(claimMap{"exp": 1}), "expired")
	require.EqualValues(t, 2, apiServer.ReviewCount.Load(), "only a token that matches the rule is reviewed")

	token = provider.SignToken(claimMap{"sub": "other"})
	require.NoError(t, os.WriteFile(rule.TokenReview.TokenFile, []byte("expired"), config.PrivateFileMode))
	_, err := verifier.VerifyToken(t.Context(), token, "")
	require.ErrorIs(t, err, ErrReviewUnavailable)
	require.NoError(t, os.WriteFile(rule.TokenReview.TokenFile, []byte(jwtlogintest.ReviewerToken), config.PrivateFileMode))
	requireWorkloadName(t, verifier, token, "k8s/other")
}

func TestIncompleteTokenReviewAdmitsNobody(t *testing.T) {
	provider, tokenFile := jwtlogintest.NewProvider(t), jwtlogintest.NewAPIServer(t).Settings.TokenFile
	for body, expected := range map[string]string{
		`<html>`: "not a TokenReview", `{}`: "not a TokenReview", `{"status": {}}`: "refuses", "redirect": "status 307",
		`{"status": {"authenticated": true, "audiences": ["other"]}}`: "does not confirm the audience",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body == "redirect" {
				http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
			}
			fmt.Fprint(writer, body)
		}))
		t.Cleanup(server.Close)
		rule := provider.BuildRule("pod")
		rule.TokenReview = &config.TokenReview{URL: server.URL, TokenFile: tokenFile}
		requireRefusal(t, newTestVerifier(t, rule), provider.SignToken(nil), expected)
	}
}
