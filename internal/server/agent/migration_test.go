package agent_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testListAboveGrants(t *testing.T) {
	const deepKey = "deep/1/2/3/4/5/6/7/8/9/key"
	lister, id := f.logInSubscriber(t, "lister")
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/tree")
	require.NoError(t, err)
	for _, name := range []string{"a/b/1", "a/hidden", "key", "names/x/1", "hidden/1", "put/1", deepKey} {
		endtoend.PutValue(t, f.session, "org1/tree/"+name, nil)
	}
	lister.Require(t, 403, "LIST", "org1/metadata/tree/", "")
	change := client.AccessChange{}
	for scope, permission := range map[string]client.Permission{
		"a/b/": client.PermissionRead, "key": client.PermissionRead, "absent": client.PermissionRead,
		"names/": client.PermissionList, "put/": client.PermissionPut, deepKey: client.PermissionList,
	} {
		grant := client.Grant{Grantee: id, Permission: permission}
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: "org1/tree/" + scope, Grant: grant})
	}
	require.NoError(t, f.session.ChangeAccess(endtoend.NewContext(t), change))
	for _, test := range []struct{ method, path, expected string }{
		{"LIST", "", `["tree/"]`}, {"LIST", "tree", `["a/","deep/","key","names/"]`}, {"LIST", "tree/a", `["b/"]`},
		{"LIST", "tree?after=deep/&limit=1", `["key"]`}, {"LIST", "tree/names", `["x/"]`},
		{"LIST", "tree/" + strings.TrimSuffix(deepKey, "key"), `["key"]`},
		{"SCAN", "tree", `["a/b/1","` + deepKey + `","key","names/x/1"]`},
	} {
		response := lister.Require(t, 200, test.method, "org1/metadata/"+test.path, "")
		require.Equal(t, test.expected, response.GetJSON(t, "data.keys"), "%s %s", test.method, test.path)
	}
	lister.Require(t, 403, "LIST", "org1/metadata/tree/hidden", "")
	lister.Require(t, 403, "LIST", "org1/metadata/tree/put", "")
	lister.Require(t, 200, "GET", "org1/metadata/tree/names/x/1", "")
	lister.Require(t, 403, "GET", "org1/data/tree/names/x/1", "")
	lister.Require(t, 403, "GET", "org1/subkeys/tree/names/x/1", "")
	response := lister.Require(t, 200, "POST", "sys/capabilities-self", `{"path":"org1/metadata/tree/names/x"}`)
	require.Equal(t, `["list","read"]`, response.GetJSON(t, "data.capabilities"))

	_, err = f.session.BlockIdentity(endtoend.NewContext(t), "org1/tree", id)
	require.NoError(t, err)
	lister.Require(t, 403, "LIST", "org1/metadata/tree/", "")
}

func (f *fixture) testKV1Mount(t *testing.T) {
	agentConfig := f.config
	agentConfig.KV1Mounts = []string{"old/kv=org1/default/kv1"}
	caller := agenttest.StartAgent(t, agentConfig)
	require.Equal(t, "1",
		caller.Require(t, 200, "GET", "sys/internal/ui/mounts/old/kv/a", "").GetString(t, "data.options.version"))
	large := `{"page":"` + strings.Repeat("x", 200_000) + `"}`
	for name, object := range map[string]string{"data/a": `{"data":{"n":1.10},"ttl":"1h"}`, "config": large} {
		caller.Require(t, 404, "GET", "old/kv/"+name, "")
		caller.Require(t, 204, "POST", "old/kv/"+name, object)
		require.Equal(t, object, caller.Require(t, 200, "GET", "old/kv/"+name, "").GetJSON(t, "data"))
		endtoend.RequireValue(t, f.session, nativePrefix+"kv1/"+name, []byte(object))
	}
	for _, body := range []string{"", "{}", "[1]", `{"a":`} {
		caller.Require(t, 400, "POST", "old/kv/invalid", body)
	}
	caller.Require(t, 405, "PATCH", "old/kv/config", `{"a":"b"}`)
	require.Equal(t, `["config","data/"]`, caller.Require(t, 200, "LIST", "old/kv", "").GetJSON(t, "data.keys"))
	response := caller.Require(t, 200, "POST", "sys/capabilities-self", `{"path":"old/kv/config"}`)
	require.Equal(t, `["create","delete","list","read","update"]`, response.GetJSON(t, "data.capabilities"))

	caller.Require(t, 204, "DELETE", "old/kv/config", "")
	f.Require(t, 404, "GET", metadataPath+"kv1/config", "")
	f.Require(t, 204, "DELETE", dataPath+"kv1/data/a", "")
	caller.Require(t, 404, "GET", "old/kv/data/a", "")
	caller.Require(t, 404, "LIST", "old/kv", "")
}

func (f *fixture) testAbsentFeaturesAreNamed(t *testing.T) {
	for _, path := range []string{"auth/userpass/login/ann", "auth/oidc/oidc/auth_url", "auth/approle/login"} {
		response := f.WithToken("").Require(t, 400, "POST", path, `{}`)
		require.Contains(t, string(response.Body), "the supported auth methods are")
	}
	for _, path := range []string{"database/creds/billing", "transit/keys/orders"} {
		require.Contains(t, string(f.Require(t, 400, "GET", path, "").Body), "the agent has no such")
	}
}
