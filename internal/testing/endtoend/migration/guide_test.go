package migration

import (
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// listCodeBlocks returns the code blocks in language of a page of the guide.
func listCodeBlocks(t *testing.T, page, language string) (blocks []string) {
	content := agenttest.ReadFile(t, "../../../../docs/guide/"+page)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(content, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func signServiceAccountToken(kubernetes *jwtlogintest.Provider, namespace, name string) string {
	return kubernetes.SignToken(object{
		"sub":           "system:serviceaccount:" + namespace + ":" + name,
		"kubernetes.io": object{"namespace": namespace, "serviceaccount": object{"name": name, "uid": name}},
	})
}

// provisionCompany gives Vault an installation with each kind of role and of rule.
func provisionCompany(vault *vaultServer, ci *jwtlogintest.Provider, apiServer *jwtlogintest.APIServer) {
	for _, name := range []string{
		"secret/billing/database", "secret/billing/admin/root-key", "secret/payroll/database", "secret/payroll/shared",
		"secret/app-web/config", "secret/shop/database", "secret/ci/acme/api/key", "secret/ci/acme/web/key",
		"legacy/billing/smtp", "legacy/other",
	} {
		putSecret(vault.t, vault.Caller, name)
	}
	vault.write("secret/data/billing/database", object{"data": object{"value": "rotated"}})
	vault.enableAuth("approle", "approle")
	kubernetesAccessor, jwtAccessor := vault.enableAuth("kubernetes", "kubernetes"), vault.enableJWTAuth(ci)
	vault.write("auth/kubernetes/config", object{
		"kubernetes_host": apiServer.Settings.URL, "disable_local_ca_jwt": true,
		"kubernetes_ca_cert": agenttest.ReadFile(vault.t, apiServer.Settings.CAFile),
	})
	vault.writePolicy("billing", `
		path "secret/data/billing/*"       { capabilities = ["read"] }
		path "secret/data/billing/admin/*" { capabilities = ["deny"] }
		path "secret/data/+/shared"        { capabilities = ["read"] }
		path "secret/data/app-*"           { capabilities = ["read"] }
		path "legacy/billing/*"            { capabilities = ["create", "read", "update", "delete", "list"] }
		path "database/creds/*"            { capabilities = ["read"] }
		path "database/creds/payroll"      { capabilities = ["deny"] }
		path "transit/encrypt/orders"      { capabilities = ["update"] }
		path "transit/keys/+"              { capabilities = ["read"] }
		path "transit/keys/+/rotate"       { capabilities = ["update"] }
		path "transit/sign/+/sha2-384"     { capabilities = ["update"] }
		path "transit/hmac/*"              { capabilities = ["update"] }
		path "transit/hmac/orders"         { capabilities = ["deny"] }`)
	vault.writePolicy("developer", `{"path": {"secret/metadata/*": {"capabilities": ["read", "list"]}}}`)
	vault.writePolicy("own-namespace", fmt.Sprintf(
		`path "secret/data/{{identity.entity.aliases.%s.metadata.service_account_namespace}}/*" { capabilities = ["read"] }`,
		kubernetesAccessor))
	vault.writePolicy("own-repository", fmt.Sprintf(
		`path "secret/data/ci/{{identity.entity.aliases.%s.metadata.project}}/*" {
			capabilities = ["create", "update", "read"]
		}`,
		jwtAccessor))
	vault.write("auth/approle/role/billing", object{"token_policies": "billing"})
	for role, settings := range map[string][3]string{
		"pods": {"*", "web-*", "own-namespace"}, "developer": {"shop", "console", "developer"},
	} {
		vault.write("auth/kubernetes/role/"+role, object{
			"bound_service_account_namespaces": settings[0], "bound_service_account_names": settings[1],
			"token_policies": settings[2],
		})
	}
	vault.writeJWTRole("ci", object{
		"bound_claims_type": "glob", "bound_claims": object{"repository": "acme/*"}, "token_policies": "own-repository",
		"claim_mappings": object{"repository": "project"},
	})
}

// TestGuide runs the page's sh blocks with a token of the documented policy, and then checks the clients without Vault.
func TestGuide(t *testing.T) {
	t.Parallel()
	vault, ci, kubernetes := startVault(t), jwtlogintest.NewProvider(t), jwtlogintest.NewProvider(t)
	apiServer := jwtlogintest.NewAPIServer(t)
	provisionCompany(vault, ci, apiServer)
	clients, transit, pki := provisionAppRoleClients(vault), provisionTransit(vault), provisionPKI(vault)
	databaseAddress := porttest.ReserveAddress(t)
	provisionDatabase(vault, databaseAddress)
	vault.writePolicy("migration", listCodeBlocks(t, "vault-translation.md", "hcl")[0])
	m := newMigration(t, vault, endtoend.StartCluster(t, endtoend.Options{}))
	agentAddress := porttest.ReserveAddress(t)
	token := vault.write("auth/token/create", object{"policies": []string{"migration"}}).GetString(t, "auth.client_token")
	m.variables = append(m.variables, "AGENT_ADDRESS="+agentAddress, "VAULT_TOKEN="+token)
	m.variables = append(m.variables, "DATABASE_URL=postgresql://admin:admin-password@"+databaseAddress+"/postgres")
	kubectl := fmt.Sprintf(`kubectl() { case "$*" in *jwks) echo '%s';; *reviewer*) echo %s;; *) echo %s;; esac; }`+"\n",
		kubernetes.EncodeKeySet(), jwtlogintest.ReviewerToken, signServiceAccountToken(kubernetes, "default", "default"))

	blocks := listCodeBlocks(t, "migrate-from-vault.md", "sh")
	script := strings.Join(blocks[:len(blocks)-2], "")
	agentScript, finalScript := blocks[len(blocks)-2], blocks[len(blocks)-1]
	output := m.requireStatus(0, kubectl+script)
	require.Contains(t, output, regexp.MustCompile(`# prints: (.*)`).FindStringSubmatch(script)[1])
	require.Contains(t, m.readFile("access.toml"),
		`# - policy "billing", line 4: path "secret/data/+/shared": the wildcard`)
	t.Run("Differences", func(t *testing.T) { checkDifferences(t, *m, vault) })
	t.Run("DatabaseRoles", func(t *testing.T) { checkUnsupportedDatabaseRoles(t, *m, vault) })

	agent := m.buildShell(agentScript + "wait")
	agent.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, agent.Start())
	t.Cleanup(func() {
		require.NoError(t, syscall.Kill(-agent.Process.Pid, syscall.SIGKILL))
		_ = agent.Wait() // It was killed.
	})
	server := agenttest.Caller{URL: "http://" + agentAddress, Transport: &http.Transport{}}
	endtoend.WaitUntil(t, func() error {
		_, err := server.Send(t.Context(), "GET", "sys/leader", "")
		return err
	})
	t.Run("Transit", func(t *testing.T) { transit.checkWithVault(t, *m, vault, server) })
	t.Run("Certificates", func(t *testing.T) { pki.checkWithVault(t, *m, vault, server) })
	m.requireStatus(4, finalScript)
	t.Run("Adoption", func(t *testing.T) { clients.checkAdoption(t, *m, vault, server) })
	m.requireStatus(0, finalScript)
	vault.stop()
	t.Run("AppRoles", func(t *testing.T) { clients.checkWithoutVault(t, server) })
	t.Run("Policies", func(t *testing.T) { checkBilling(t, clients.billing.logIn(t, server)) })
	t.Run("TransitWithoutVault", func(t *testing.T) { transit.checkWithoutVault(t, server) })
	t.Run("CertificatesWithoutVault", func(t *testing.T) { pki.checkWithoutVault(t, server) })
	t.Run("Leases", func(t *testing.T) { checkDatabaseGrants(t, clients.billing.logIn(t, server)) })
	t.Run("Logins", func(t *testing.T) { checkLogins(t, server, ci, kubernetes, apiServer) })
}

// checkDifferences changes each system in turn, and undoes that.
func checkDifferences(t *testing.T, m migration, vault *vaultServer) {
	const verify = "heptad access verify-vault" + mountFlags +
		" --mount transit=org1/transit --mount pki=org1/pki --mount database=org1/database"
	m.t = t
	for _, test := range []struct{ scope, grantee, expected string }{
		{"org1/secret/billing/", "org1/vault/approle/billing",
			`WIDER role auth/approle/role/billing, as vault/approle/billing: read: "secret/billing/admin/root-key"`},
		{"org1/legacy/other", "org1/vault/kubernetes/pods/shop/web-1",
			`as vault/kubernetes/pods/shop/web-1: read: "legacy/other"`},
		{"org1/heptad-approle/approle/role/ci/secret-id --permission put", "org1/vault/approle/billing",
			`as vault/approle/billing: update: "auth/approle/role/ci/secret-id"`},
		{"org1/transit/decrypt/", "org1/vault/approle/billing", `as vault/approle/billing: update: "transit/decrypt/`},
		{"org1/database/creds/", "org1/vault/approle/billing", `as vault/approle/billing: read: "database/creds/payroll"`},
		{"org1/legacy/other", "org1", `WIDER group vault/developer: read: "legacy/other"`},
	} {
		m.requireStatus(0, "heptad namespace grant "+test.scope+" "+test.grantee)
		require.Contains(t, m.requireStatus(4, verify), test.expected)
		m.requireStatus(0, "heptad namespace revoke "+strings.Fields(test.scope)[0]+" "+test.grantee)
	}
	putSecret(t, vault.Caller, "secret/app-new/config")
	m.requireStatus(0, "heptad workload role update ci --group vault/billing; heptad workload role delete limited")
	output := m.requireStatus(4, verify)
	require.Contains(t, output, "MISSING role auth/approle/role/ci: Vault's groups\n")
	require.Contains(t, output, "MISSING role auth/approle/role/limited\n")
	m.requireStatus(0, "heptad workload role apply approles.toml")
	require.Contains(t, output, `MISSING "secret/app-new/config"`)
	require.Contains(t, output, `NARROWER group vault/billing: read: "secret/app-new/config"`)
	vault.Require(t, 204, "DELETE", "secret/metadata/app-new/config", "")
	m.requireStatus(0, verify)
}

func runVault(t *testing.T, caller agenttest.Caller, arguments ...string) string {
	command := exec.Command(*vaultBinary, arguments...)
	command.Env = []string{"HOME=" + t.TempDir(), "VAULT_ADDR=" + caller.URL, "VAULT_TOKEN=" + caller.Token}
	output, _ := command.CombinedOutput() // The caller checks it.
	return string(output)
}

func checkBilling(t *testing.T, billing agenttest.Caller) {
	for arguments, expected := range map[string]string{
		"kv get -field=value secret/billing/database":            "rotated",
		"kv get -field=value -version=1 secret/billing/database": "secret/billing/database",
		"kv get -field=value legacy/billing/smtp":                "legacy/billing/smtp",
		"kv put legacy/billing/new value=1":                      "Success",
		"kv list legacy":                                         "billing/",
		"kv get secret/billing/admin/root-key":                   "permission denied",
		"read ssh/roles/a":                                       "the agent has no such",
		"login -method=userpass username=ann password=secret":    "the supported auth methods are",
	} {
		require.Contains(t, runVault(t, billing, strings.Fields(arguments)...), expected, arguments)
	}
	billing.Require(t, 200, "GET", "secret/data/payroll/shared", "")
	billing.Require(t, 200, "GET", "secret/data/app-web/config", "")
	billing.Require(t, 403, "GET", "secret/data/payroll/database", "")
	billing.Require(t, 403, "GET", "legacy/other", "")
}

func checkLogins(
	t *testing.T, agent agenttest.Caller, ci, kubernetes *jwtlogintest.Provider, apiServer *jwtlogintest.APIServer,
) {
	pod := logIn(t, agent, "kubernetes", "pods", signServiceAccountToken(kubernetes, "shop", "web-1"))
	pod.Require(t, 200, "GET", "secret/data/shop/database", "")
	pod.Require(t, 403, "GET", "secret/data/payroll/database", "")
	developer := logIn(t, agent, "kubernetes", "developer", signServiceAccountToken(kubernetes, "shop", "console"))
	names := developer.Require(t, 200, "LIST", "secret/metadata/payroll", "").GetJSON(t, "data.keys")
	require.Equal(t, `["database","shared"]`, names)
	developer.Require(t, 403, "GET", "secret/data/shop/database", "")
	job := logIn(t, agent, "jwt", "ci", ci.SignToken(object{"sub": "job", "repository": "acme/api"}))
	putSecret(t, job, "secret/ci/acme/api/output")
	job.Require(t, 403, "DELETE", "secret/data/ci/acme/api/output", "")
	job.Require(t, 403, "GET", "secret/data/ci/acme/web/key", "")

	deletedToken := signServiceAccountToken(kubernetes, "shop", "web-2")
	apiServer.DeletedTokens.Store(deletedToken, true)
	for _, login := range []object{
		{"role": "pods", "jwt": signServiceAccountToken(kubernetes, "shop", "console")},
		{"role": "pods", "jwt": deletedToken},
		{"role": "developer", "jwt": signServiceAccountToken(kubernetes, "payroll", "console")},
		{"role": "ci", "jwt": ci.SignToken(object{"sub": "job", "repository": "other/api"})},
	} {
		agent.Require(t, 403, "POST", "auth/jwt/login", encodeJSON(t, login))
	}
}
