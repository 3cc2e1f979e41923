package approle_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const wrapHeader = "X-Vault-Wrap-Ttl"

func (f *fixture) testRoutes(t *testing.T) {
	const path = "auth/approle/role/routes"
	role := f.createRole(t, client.AppRole{Name: "routes", Groups: []string{"vault/billing"}, TokenTTL: 20 * time.Minute})
	require.Contains(t, f.agent.Require(t, 200, "LIST", "auth/approle/role/", "").GetJSON(t, "data.keys"), `"routes"`)
	require.Equal(t, "1200", f.agent.Require(t, 200, "GET", path, "").GetJSON(t, "data.token_ttl"))
	require.Equal(t, role.RoleID, f.agent.Require(t, 200, "GET", path+"/role-id", "").GetString(t, "data.role_id"))
	f.agent.Require(t, 404, "LIST", path+"/secret-id", "")

	created := f.agent.Require(t, 200, "POST", path+"/secret-id",
		`{"metadata":"{\"host\":\"a\",\"role_name\":\"forged\"}","ttl":"1h","num_uses":3,"cidr_list":null}`)
	secretID, accessor := created.GetString(t, "data.secret_id"), created.GetString(t, "data.secret_id_accessor")
	f.credentials = append(f.credentials, secretID)
	require.Equal(t, "3600", created.GetJSON(t, "data.secret_id_ttl"))
	login := sendLogin(t, f.agent, 200, " "+role.RoleID+"\n", secretID+"\n")
	require.JSONEq(t, `{"host":"a","role_name":"routes","spiffe_id":"spiffe://org1.example/routes"}`,
		login.GetJSON(t, "auth.metadata"))
	require.Equal(t, `["billing","default"]`, login.GetJSON(t, "auth.policies"))
	token := f.agent.WithToken(login.GetString(t, "auth.client_token"))
	require.Equal(t, "1200", token.Require(t, 200, "GET", "auth/token/lookup-self", "").GetJSON(t, "data.creation_ttl"))

	bySecretID, byAccessor := encodeJSON(
		t,
		object{"secret_id": secretID},
	), encodeJSON(
		t,
		object{"secret_id_accessor": accessor},
	)
	info := f.agent.Require(t, 200, "POST", path+"/secret-id/lookup", bySecretID).GetJSON(t, "data")
	require.Contains(t, info, `"secret_id_num_uses":2`)
	require.Equal(
		t,
		info,
		f.agent.Require(t, 200, "POST", path+"/secret-id-accessor/lookup", byAccessor).GetJSON(t, "data"),
	)
	require.Equal(
		t,
		`["`+accessor+`"]`,
		f.agent.Require(t, 200, "GET", path+"/secret-id?list=true", "").GetJSON(t, "data.keys"),
	)
	f.agent.Require(t, 404, "POST", "auth/approle/role/web/secret-id-accessor/destroy", byAccessor)
	f.agent.Require(t, 204, "DELETE", path+"/secret-id-accessor/destroy", byAccessor)
	sendLogin(t, f.agent, 400, role.RoleID, secretID)
	token.Require(t, 200, "GET", "auth/token/lookup-self", "")
	f.agent.Require(t, 204, "POST", path+"/secret-id/lookup", bySecretID)
	f.agent.Require(t, 204, "POST", path+"/secret-id/destroy", bySecretID)
	f.agent.Require(t, 404, "POST", path+"/secret-id-accessor/lookup", byAccessor)

	f.agent.Require(t, 200, "POST", path+"/custom-secret-id", `{"secret_id":"custom","metadata":"a=b, c=d"}`)
	require.Equal(t, "d", sendLogin(t, f.agent, 200, role.RoleID, "custom").GetString(t, "auth.metadata.c"))
	f.agent.Require(t, 404, "POST", "auth/approle/role/absent/secret-id", "")
	f.agent.Require(t, 404, "GET", "auth/approle/role/absent/role-id", "")
}

func (f *fixture) testUnsupportedRequests(t *testing.T) {
	const path = "auth/approle/role/unsupported"
	f.createRole(t, client.AppRole{Name: "unsupported"})
	for _, test := range []struct{ method, path, body, expected string }{
		{"POST", path + "/secret-id", `{"cidr_list":"10.0.0.0/8"}`, "cidr_list"},
		{"POST", path + "/secret-id", `{"token_bound_cidrs":["10.0.0.0/8"]}`, "token_bound_cidrs"},
		{"POST", path + "/secret-id?num_uses=1", "", "num_uses"},
		{"POST", path + "/secret-id", `{"metadata":{"a":"b"}}`, "metadata"},
		{"POST", path + "/secret-id", `{"metadata":"{\"a\":1}"}`, "metadata"},
		{"POST", path + "/secret-id", `{"ttl":"-1h"}`, "ttl"},
		{"POST", path + "/custom-secret-id", `{}`, "missing secret_id"},
		{"POST", path + "/secret-id-accessor/lookup", `{"secret_id_accessor":"../hash-key"}`, "secret_id_accessor"},
		{"POST", path, `{"token_policies":"admin"}`, "heptad workload role"},
		{"DELETE", path, "", "heptad workload role"},
		{"GET", path + "/policies", "", path + "/policies"},
		{"POST", "auth/approle/tidy/secret-id", "", "auth/approle/tidy/secret-id"},
		{"POST", "auth/approle/login", `{"role_id":"a"}`, "missing secret_id"},
	} {
		require.Contains(t, string(f.agent.Require(t, 400, test.method, test.path, test.body).Body), test.expected)
	}
	f.agent.WithHeader(wrapHeader, "1m").Require(t, 400, "GET", path+"/role-id", "")
	f.agent.WithHeader(wrapHeader, "soon").Require(t, 400, "POST", path+"/secret-id", "")
	f.agent.Require(t, 404, "LIST", path+"/secret-id", "") // None of them has created a secret ID.
}

func (f *fixture) testGrants(t *testing.T) {
	const path, scope = "auth/approle/role/target", "org1/heptad-approle/approle/role/target"
	f.createRole(t, client.AppRole{Name: "target"})
	role := f.createRole(t, client.AppRole{Name: "provisioner"})
	secretID := f.createSecretID(t, role, client.SecretIDOptions{}).Value
	provisioner := logIn(t, f.agent, role.RoleID, secretID)
	require.Contains(t, string(provisioner.Require(t, 403, "POST", path+"/secret-id", "").Body), scope+"/secret-id")
	f.agent.WithToken("").Require(t, 403, "POST", path+"/secret-id", "")

	f.grant(t, scope+"/secret-id", "provisioner", client.PermissionPut)
	accessor := provisioner.Require(t, 200, "POST", path+"/secret-id", "").GetString(t, "data.secret_id_accessor")
	info, err := f.operator.LookUpAccessor(endtoend.NewContext(t), "target", accessor)
	require.NoError(t, err)
	require.Equal(t, "spiffe://org1.example/provisioner", info.CreatedBy)
	body := encodeJSON(t, object{"secret_id_accessor": accessor})
	provisioner.Require(t, 403, "POST", path+"/secret-id-accessor/destroy", body)
	provisioner.Require(t, 403, "POST", path+"/custom-secret-id", `{"secret_id":"chosen"}`)
	provisioner.Require(t, 403, "POST", "auth/approle/role/provisioner/secret-id", "")
	provisioner.Require(t, 403, "GET", path+"/role-id", "")
	provisioner.Require(t, 403, "LIST", path+"/secret-id", "")
	_, err = f.operator.RevokeGrant(endtoend.NewContext(t), scope+"/secret-id", "spiffe://org1.example/provisioner")
	require.NoError(t, err)
	provisioner.Require(t, 403, "POST", path+"/secret-id", "")

	// No grant on the routes changes a role, or shows a record.
	f.grant(t, "org1/heptad-approle/approle/role/", "provisioner", client.PermissionReadWrite)
	provisioner.Require(t, 200, "LIST", "auth/approle/role", "")
	provisioner.Require(t, 204, "POST", path+"/secret-id-accessor/destroy", body)
	provisioner.Require(t, 403, "GET", "org1/data/heptad-approle-records/hash-key", "")
	session, err := f.operator.GetClient().LogIn(endtoend.NewContext(t), f.buildLogin(0, role, secretID))
	require.NoError(t, err)
	defer session.Close()
	_, err = session.PutAppRole(endtoend.NewContext(t), client.AppRole{Name: "target", Workload: "administrator"})
	require.ErrorIs(t, err, client.ErrDenied)
	shown, err := session.GetAppRole(endtoend.NewContext(t), "target")
	require.NoError(t, err)
	require.Equal(t, client.AppRole{Name: "target", Workload: "target"}, shown)

	// Another company's operator reaches only its own roles.
	_, err = f.OpenSession(1).CreateSecretID(endtoend.NewContext(t), "target", client.SecretIDOptions{})
	require.ErrorIs(t, err, client.ErrRoleNotFound)
}

func (f *fixture) testWrapping(t *testing.T) {
	const path = "auth/approle/role/wrapped/secret-id"
	role := f.createRole(t, client.AppRole{Name: "wrapped"})
	created := f.agent.WithHeader(wrapHeader, "1h").Require(t, 200, "POST", path, "")
	require.Equal(t, "null", created.GetJSON(t, "data"))
	token := created.GetString(t, "wrap_info.token")
	other := agenttest.StartConfiguredAgent(t, f.buildAgentConfig())
	body := encodeJSON(t, object{"token": token})
	require.Equal(t, path, other.Require(t, 200, "POST", "sys/wrapping/lookup", body).GetString(t, "data.creation_path"))
	other.WithToken(token).Require(t, 403, "GET", "auth/token/lookup-self", "")
	sendLogin(t, other, 400, role.RoleID, token)

	unwrapped := other.WithToken(token).Require(t, 200, "POST", "sys/wrapping/unwrap", "")
	require.Equal(t, created.GetString(t, "wrap_info.wrapped_accessor"), unwrapped.GetString(t, "data.secret_id_accessor"))
	f.credentials = append(f.credentials, token, unwrapped.GetString(t, "data.secret_id"))
	sendLogin(t, other, 200, role.RoleID, unwrapped.GetString(t, "data.secret_id"))
	for _, route := range []string{"sys/wrapping/unwrap", "sys/wrapping/lookup"} {
		f.agent.Require(t, 400, "POST", route, body)
	}

	expiring := f.createSecretID(t, role, client.SecretIDOptions{WrapTTL: time.Second})
	time.Sleep(time.Until(expiring.Wrapping.CreatedAt.Add(time.Second)))
	other.WithToken(expiring.Value).Require(t, 400, "POST", "sys/wrapping/unwrap", "")
}

func (f *fixture) testBatchTokens(t *testing.T) {
	settings := f.buildAgentConfig()
	settings.TokenKeyPath = filepath.Join(t.TempDir(), "token-keys")
	require.NoError(t, os.WriteFile(settings.TokenKeyPath, []byte(rand.Text()+rand.Text()), 0o600))
	role := f.createRole(t, client.AppRole{Name: "batch"})
	secretID := f.createSecretID(t, role, client.SecretIDOptions{}).Value
	token := logIn(t, agenttest.StartConfiguredAgent(t, settings), role.RoleID, secretID).Token
	response := agenttest.StartConfiguredAgent(
		t,
		settings,
	).WithToken(
		token,
	).Require(
		t,
		200,
		"GET",
		"auth/token/lookup-self",
		"",
	)
	require.Equal(t, "spiffe://org1.example/batch", response.GetString(t, "data.meta.spiffe_id"))
}

// testSharedSessions checks that logins which need no certificate still see each change of the role and its secret IDs.
func (f *fixture) testSharedSessions(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "shared"})
	first := f.createSecretID(t, role, client.SecretIDOptions{})
	second := f.createSecretID(t, role, client.SecretIDOptions{Metadata: map[string]string{"host": "b"}})
	limited := f.createSecretID(t, role, client.SecretIDOptions{UseCount: new(int64(1))})
	checkAfterLogin := func(secretID string, status int) agenttest.Response {
		sendLogin(t, f.agent, 200, role.RoleID, first.Value)
		return sendLogin(t, f.agent, status, role.RoleID, secretID)
	}
	require.Equal(t, "b", checkAfterLogin(second.Value, 200).GetString(t, "auth.metadata.host"))
	pattern, issuers := regexp.MustCompile("existing session.*"+second.Info.Accessor), f.Companies[0].Issuers
	endtoend.WaitUntil(t, func() error { // An issuer writes its log asynchronously.
		if !pattern.MatchString(agenttest.ReadFile(t, issuers[0].LogPath) + agenttest.ReadFile(t, issuers[1].LogPath)) {
			return fmt.Errorf("no issuer's log matches %s", pattern)
		}
		return nil
	})
	checkAfterLogin("wrong", 400)
	checkAfterLogin(limited.Value, 200)
	checkAfterLogin(limited.Value, 400)

	sendLogin(t, f.agent, 200, role.RoleID, first.Value)
	role.Groups = []string{"vault/added"}
	_, err := f.operator.PutAppRole(endtoend.NewContext(t), role)
	require.NoError(t, err)
	require.Equal(
		t,
		`["added","default"]`,
		sendLogin(t, f.agent, 200, role.RoleID, first.Value).GetJSON(t, "auth.policies"),
	)
	_, err = f.operator.DestroyAccessor(endtoend.NewContext(t), role.Name, second.Info.Accessor)
	require.NoError(t, err)
	checkAfterLogin(second.Value, 400)

	// A shorter lifetime applies although the session lasts longer.
	sendLogin(t, f.agent, 200, role.RoleID, first.Value)
	role.TokenMaxTTL = 10 * time.Minute
	_, err = f.operator.PutAppRole(endtoend.NewContext(t), role)
	require.NoError(t, err)
	renewed := logIn(
		t,
		f.agent,
		role.RoleID,
		first.Value,
	).Require(
		t,
		200,
		"PUT",
		"auth/token/renew-self",
		`{"increment":"1h"}`,
	)
	seconds, err := strconv.Atoi(renewed.GetJSON(t, "auth.lease_duration"))
	require.NoError(t, err)
	require.LessOrEqual(t, seconds, 600)
}
