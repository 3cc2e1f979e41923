package knownbugs

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

// logInWorkload returns a caller of the agent with the identity org1/ci/SUBJECT.
func (f *fixture) logInWorkload(t *testing.T, subject string) agenttest.Caller {
	body := fmt.Sprintf(`{"jwt":%q}`, f.provider.SignToken(map[string]any{"sub": subject}))
	login := f.caller.WithToken("").Require(t, http.StatusOK, "POST", "auth/jwt/login", body)
	return f.caller.WithToken(login.GetString(t, "auth.client_token"))
}

func (f *fixture) testSharedDataKeyCache(t *testing.T) {
	const dataPath = "org1/data/cache/team/password"
	f.requireSuccess(t, "namespace", "create", "org1/cache")
	f.requireSuccess(t, "namespace", "grant", "org1/cache", "org1/ci/namespace-reader")
	f.requireSuccess(t, "kv", "put", "org1/cache/other", "value")
	f.requireSuccess(t, "kv", "put", "org1/cache/team/password", "before the grant")
	f.requireSuccess(t, "kv", "delete", "org1/cache/team/password")
	f.requireSuccess(t, "namespace", "grant", "org1/cache/team/", "org1/ci/prefix-writer", "--permission", "read-write")
	grantee := f.logInWorkload(t, "prefix-writer")
	_, err := grantee.Send(t.Context(), "PUT", "org1/undelete/cache/team/password", `{"versions":[1]}`)
	require.NoError(t, err)
	grantee.Require(t, http.StatusForbidden, "GET", dataPath, "")

	f.logInWorkload(t, "namespace-reader").Require(t, http.StatusOK, "GET", "org1/data/cache/other", "")
	grantee.Require(t, http.StatusForbidden, "GET", dataPath, "")
}
