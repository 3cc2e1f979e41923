package migration

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/rolefile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// appRoleClient is what a client has obtained from Vault.
type appRoleClient struct{ roleID, secretID, accessor string }

func (v *vaultServer) createSecretID(role string, settings object) appRoleClient {
	path := "auth/approle/role/" + role
	created := v.write(path+"/secret-id", settings)
	return appRoleClient{
		roleID:   v.Require(v.t, 200, "GET", path+"/role-id", "").GetString(v.t, "data.role_id"),
		secretID: created.GetString(v.t, "data.secret_id"), accessor: created.GetString(v.t, "data.secret_id_accessor"),
	}
}

func (c appRoleClient) buildLoginBody() string {
	return fmt.Sprintf(`{"role_id":%q,"secret_id":%q}`, c.roleID, c.secretID)
}

func (c appRoleClient) sendLogin(t *testing.T, server agenttest.Caller, status int) agenttest.Response {
	t.Helper()
	return server.WithToken("").Require(t, status, "POST", "auth/approle/login", c.buildLoginBody())
}

func (c appRoleClient) logIn(t *testing.T, server agenttest.Caller) agenttest.Caller {
	t.Helper()
	return server.WithToken(c.sendLogin(t, server, 200).GetString(t, "auth.client_token"))
}

// listAppRoleScopes returns the scopes that access.toml grants to the workload and groups of a role in approles.toml.
func (m *migration) listAppRoleScopes(name string) (scopes []string) {
	roles, err := rolefile.Decode([]byte(m.readFile("approles.toml")))
	require.NoError(m.t, err)
	index := slices.IndexFunc(roles, func(role client.AppRole) bool { return role.Name == name })
	require.GreaterOrEqual(m.t, index, 0, name)
	grantees := []string{"org1/" + roles[index].Workload}
	for _, group := range roles[index].Groups {
		grantees = append(grantees, "org1"+pki.GroupPath+pki.UnescapeName(group))
	}
	pattern := regexp.MustCompile(`scope = '(.*)'\ngrantee = '(.*)'`)
	for _, match := range pattern.FindAllStringSubmatch(m.readFile("access.toml"), -1) {
		if slices.Contains(grantees, match[2]) {
			scopes = append(scopes, match[1])
		}
	}
	return scopes
}

// appRoleClients have their credentials from before the migration.
type appRoleClients struct {
	billing, ci, limited, rare, destroyed, destroyedEarly, bound appRoleClient
}

const limitedUseCount = 6

func provisionAppRoleClients(vault *vaultServer) *appRoleClients {
	vault.writePolicy("provisioner", `
		path "auth/approle/role/billing/secret-id"           { capabilities = ["update", "list"] }
		path "auth/approle/role/+/secret-id-accessor/destroy" { capabilities = ["update"] }
		path "auth/approle/role/limited/*"                    { capabilities = ["read", "update", "list"] }
		path "auth/approle/role/limited/custom-secret-id"     { capabilities = ["deny"] }`)
	vault.write("auth/approle/role/ci", object{"token_policies": "provisioner", "token_ttl": "20m", "token_max_ttl": "4h"})
	vault.write("auth/approle/role/limited", object{"secret_id_num_uses": limitedUseCount, "secret_id_ttl": "1h"})
	return &appRoleClients{
		billing: vault.createSecretID("billing", object{"metadata": `{"host":"db-1"}`}),
		ci:      vault.createSecretID("ci", nil), limited: vault.createSecretID("limited", nil),
		rare:      vault.createSecretID("limited", object{"num_uses": 1}),
		destroyed: vault.createSecretID("billing", nil), destroyedEarly: vault.createSecretID("billing", nil),
		bound: vault.createSecretID("billing", object{"cidr_list": "127.0.0.1/32"}),
	}
}

// checkAdoption leaves no secret ID that only Vault has.
func (c *appRoleClients) checkAdoption(t *testing.T, m migration, vault *vaultServer, server agenttest.Caller) {
	m.t = t
	require.Contains(t, m.requireStatus(4, "heptad workload adoption status"), "only Vault has: 7")
	m.requireStatus(4, "heptad workload adoption stop")
	require.Equal(t, "db-1", c.billing.sendLogin(t, server, 200).GetString(t, "auth.metadata.host"))
	c.billing.sendLogin(t, vault.Caller, 200)
	appRoleClient{roleID: c.billing.roleID, secretID: c.ci.secretID}.sendLogin(t, server, 400)
	require.Contains(t, string(c.bound.sendLogin(t, server, 400).Body), "cidr_list")

	// Vault still has these three, and none is adopted after its destruction here.
	ci := c.ci.logIn(t, server)
	c.destroyed.sendLogin(t, server, 200)
	for _, ended := range []appRoleClient{c.destroyed, c.destroyedEarly, c.bound} {
		ci.Require(t, 204, "POST", "auth/approle/role/billing/secret-id-accessor/destroy",
			encodeJSON(t, object{"secret_id_accessor": ended.accessor}))
		ended.sendLogin(t, server, 400)
	}

	// Both systems together allow a limited secret ID its uses, and no more.
	c.limited.sendLogin(t, vault.Caller, 200)
	var successCount atomic.Int64
	var logins sync.WaitGroup
	for range 2 * limitedUseCount {
		logins.Go(func() {
			response, err := server.Send(t.Context(), "POST", "auth/approle/login", c.limited.buildLoginBody())
			if assert.NoError(t, err) && response.Status == http.StatusOK {
				successCount.Add(1)
			} else {
				assert.Equal(t, http.StatusBadRequest, response.Status, "%s", response.Body)
			}
		})
	}
	logins.Wait()
	require.EqualValues(t, limitedUseCount-1, successCount.Load())
	c.limited.sendLogin(t, vault.Caller, 400)

	output := m.requireStatus(0, "echo "+c.rare.secretID+" | heptad workload adoption add limited -")
	require.Regexp(t, c.rare.accessor+`\nExpires: +\d{4}.*\nRemaining uses: +1\n`, output)
	c.rare.sendLogin(t, vault.Caller, 400)
}

func (c *appRoleClients) checkWithoutVault(t *testing.T, server agenttest.Caller) {
	c.rare.sendLogin(t, server, 200)
	for _, ended := range []appRoleClient{c.rare, c.limited, c.destroyed, c.destroyedEarly} {
		ended.sendLogin(t, server, 400)
	}
	ci := c.ci.logIn(t, server)
	require.Equal(t, "1200", ci.Require(t, 200, "GET", "auth/token/lookup-self", "").GetJSON(t, "data.creation_ttl"))
	require.Contains(t, runVault(t, ci, "list", "auth/approle/role/billing/secret-id"), c.billing.accessor)
	created := ci.Require(t, 200, "POST", "auth/approle/role/limited/secret-id", "")
	require.Equal(t, fmt.Sprint(limitedUseCount), created.GetJSON(t, "data.secret_id_num_uses"))
	ci.Require(t, 403, "POST", "auth/approle/role/limited/custom-secret-id", `{"secret_id":"chosen"}`)
	ci.Require(t, 403, "POST", "auth/approle/role/ci/secret-id", "")

	// Vault Agent checks the creation path of a wrapped secret ID, unwraps it, logs in and renders a secret.
	const path = "auth/approle/role/billing/secret-id"
	directory := t.TempDir()
	for name, content := range map[string]string{
		"role-id":   c.billing.roleID,
		"secret-id": runVault(t, ci, strings.Fields("write -f -wrap-ttl=10m -field=wrapping_token "+path)...),
		"agent.hcl": `
			auto_auth {
				method "approle" {
					exit_on_err = true
					config = {
						role_id_file_path = "role-id", secret_id_file_path = "secret-id"
						secret_id_response_wrapping_path = "` + path + `"
					}
				}
			}
			template {
				destination = "password"
				contents = "{{ with secret \"secret/billing/database\" }}{{ .Data.data.value }}{{ end }}"
			}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	command := exec.CommandContext(endtoend.NewContext(t), *vaultBinary, "agent", "-exit-after-auth", "-config=agent.hcl")
	command.Dir, command.Env = directory, []string{"HOME=" + directory, "VAULT_ADDR=" + server.URL}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "rotated", agenttest.ReadFile(t, filepath.Join(directory, "password")))
}
