package login

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const exitDifferent = 4

func formatGrant(scope, grantee, permission string) string {
	return fmt.Sprintf("[[grant]]\nscope = %q\ngrantee = %q\npermission = %q\n", scope, grantee, permission)
}

// accessFixture is a cluster whose org1 has applied content.
type accessFixture struct {
	*endtoend.Cluster
	t        *testing.T
	provider *jwtlogintest.Provider
	content  string
}

func runAccess(t testing.TB, cluster *endtoend.Cluster, action, content string, flags ...string) endtoend.CommandResult {
	path := filepath.Join(t.TempDir(), "access.toml")
	writeFile(t, path, content)
	return cluster.RunCommand(0, append([]string{"access", action, path, "--timeout", endtoend.OperationTimeout.String()}, flags...)...)
}

func (f *accessFixture) requireAccess(expectedStatus int, expectedText, action, content string, flags ...string) {
	f.t.Helper()
	requireResult(f.t, runAccess(f.t, f.Cluster, action, content, flags...), expectedStatus, expectedText)
}

// logInMember returns the configuration of a person in group.
func (f *accessFixture) logInMember(group string) (configPath string) {
	f.provider.SetPerson(claimMap{"email": group + "@org1.example", "groups": []string{group}})
	member := newPerson(f.t, f.Cluster, f.provider, "credential.pem")
	requireResult(f.t, member.logIn(), 0, group)
	return member.configPath
}

func TestAccessFileGivesEachGroupOnlyItsGrants(t *testing.T) {
	f := &accessFixture{t: t, provider: jwtlogintest.NewProvider(t)}
	rule := f.provider.BuildRule("people/{email}")
	rule.Groups = []string{"{groups}"}
	f.Cluster = startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{rule}})
	f.content = "namespaces = ['org1/payments']\n" + formatGrant("org1/payments/cards/", "org1/heptad/group/cards", "read-put") +
		formatGrant("org1/payments", "org1/heptad/group/leads", "admin") + formatGrant("org1/", "org1/heptad/group/auditors", "audit") +
		formatGrant("org1/payments/bank", "org2/", "read") + "expires_at = 2200-01-01T00:00:00Z\n"
	initialExport := f.RequireCommand(0, "access", "export")
	f.requireAccess(exitUsage, "line 22: permission", "apply", f.content+formatGrant("org1/payments", "org1/a", "all"))
	f.requireAccess(exitUsage, "line 20: the namespace org1/payment ", "apply", f.content+formatGrant("org1/payment", "org1/a", "read"))
	f.requireAccess(exitUsage, "is empty", "apply", "", "--prune")
	f.requireAccess(exitDifferent, "+ grant org1/payments/cards/ to org1/heptad/group/cards: read-put\n", "diff", f.content)
	require.Equal(t, initialExport, f.RequireCommand(0, "access", "export"))

	f.requireAccess(0, "1 namespaces to create; 4 grants to add, 0 to change, 0 to remove", "apply", f.content)
	f.requireAccess(0, "No changes", "apply", f.content)
	f.requireAccess(0, "stay without --prune: 1", "diff", f.content)
	f.requireAccess(0, "No changes", "diff", f.RequireCommand(0, "access", "export"), "--prune")
	require.Regexp(t, `\norg1/payments/bank +org2/ +read until 2200-01-01T00:00:00Z\n$`,
		f.RequireCommand(1, "access", "list", "--grantee", "org2/billing"))
	f.requireMemberAccess()
	f.requireDelegatedAccess()

	f.requireAccess(exitDifferent, "- grant org1/default to org1/ci/: read-write", "diff", f.content, "--prune")
	f.requireAccess(0, ": read (was read-put)", "apply", strings.Replace(f.content, "read-put", "read", 1), "--prune")
	require.JSONEq(t, `[{"scope": "org1/payments/cards/", "grantee": "spiffe://org1.example/heptad/group/cards", "permission": "read"}]`,
		f.RequireCommand(0, "access", "list", "--json", "--grantee", "org1/ci/job", "--grantee", "org1/heptad/group/cards"))
	f.requireRestoreIntoRecreatedNamespace()
	f.requireRollbackSkipsVersionFromBeforeGrant()
}

func (f *accessFixture) requireMemberAccess() {
	t, configPath := f.t, f.logInMember("cards")
	f.RequireCommand(0, "kv", "put", "org1/payments/bank", "bank")
	f.RequireCommand(0, "kv", "put", "org1/payments/cards/key", "card", "--config", configPath)
	requireResult(t, f.RunCommand(0, "kv", "get", "org1/payments/bank", "--config", configPath), exitDenied, "")
	requireResult(t, f.RunCommand(0, "access", "export", "--config", configPath), exitDenied, "audit")
	f.requireAccess(exitDenied, "permission admin", "diff", f.content, "--config", configPath)

	caller := agenttest.StartAgent(t, agent.Config{
		ClientConfigPath: configPath, Timeout: endtoend.OperationTimeout, Mounts: []string{"secret=org1/payments"},
	})
	for path, expected := range map[string]string{
		"secret/data/cards/key": `["create","patch","read","update"]`, "secret/metadata/cards/": `["list","read"]`,
		"secret/metadata/cards": `["list"]`, "org1/metadata/": `["list"]`, "secret/destroy/cards/key": `["deny"]`,
		"secret/data/bank": `["deny"]`, "org1/data/absent/key": `["deny"]`, `secret/data/a//"`: `["deny"]`, "data": `["deny"]`,
	} {
		response := caller.Require(t, http.StatusOK, http.MethodPost, "sys/capabilities-self", fmt.Sprintf(`{"path": %q}`, path))
		require.JSONEq(t, fmt.Sprintf(`{%q: %s, "capabilities": %[2]s}`, path, expected), response.GetJSON(t, "data"))
		require.JSONEq(t, expected, response.GetJSON(t, "capabilities"))
	}
	response := caller.Require(t, http.StatusOK, http.MethodPost, "sys/capabilities-self", `{"paths": ["secret/subkeys/cards/a", "x/y"]}`)
	require.JSONEq(t, `{"secret/subkeys/cards/a": ["read"], "x/y": ["deny"]}`, response.GetJSON(t, "data"))
	for _, body := range []string{`{}`, `{"paths": [1]}`, fmt.Sprintf(`{"paths": %q}`, strings.Repeat("a,", 65))} {
		caller.Require(t, http.StatusBadRequest, http.MethodPost, "sys/capabilities-self", body)
	}
	caller.WithToken("").Require(t, http.StatusForbidden, http.MethodPost, "sys/capabilities-self", `{"path": "a"}`)
}

func (f *accessFixture) requireDelegatedAccess() {
	lead, auditor, initialExport := f.logInMember("leads"), f.logInMember("auditors"), f.RequireCommand(0, "access", "export")
	allowed := formatGrant("org1/payments/refunds/", "org1/refunds", "read")
	f.requireAccess(0, "No changes", "diff", f.content, "--config", auditor)
	f.requireAccess(exitDenied, "permission admin", "apply", allowed, "--config", auditor)
	f.requireAccess(exitDenied, "only an operator", "apply", allowed+formatGrant("org1/payments", "org1/a", "admin"), "--config", lead)
	require.Equal(f.t, initialExport, f.RequireCommand(0, "access", "export", "--config", auditor))
	f.requireAccess(0, "1 grants to add", "apply", allowed, "--config", lead)
	f.requireAccess(0, "No changes", "diff", allowed)
}

// requireRestoreIntoRecreatedNamespace restores values whose scopes and data keys the cluster has deleted.
func (f *accessFixture) requireRestoreIntoRecreatedNamespace() {
	backupPath := filepath.Join(f.t.TempDir(), "backup")
	f.RequireCommand(0, "backup", "create", backupPath)
	f.RequireCommand(0, "kv", "purge", "--recursive", "org1/payments/")
	f.RequireCommand(0, "namespace", "delete", "org1/payments")
	f.requireAccess(0, "+ namespace org1/payments", "apply", f.content)
	arguments := []string{"kv", "restore", "org1/payments", "--from-backup", backupPath}
	requireResult(f.t, f.RunCommand(0, append(arguments, "--config", f.logInMember("leads"))...), exitDenied, "operator")
	f.RequireCommand(0, arguments...)
	require.Equal(f.t, "card", f.RequireCommand(0, "kv", "get", "org1/payments/cards/key", "--config", f.logInMember("cards")))
	require.Equal(f.t, "bank", f.RequireCommand(1, "kv", "get", "org1/payments/bank"))
}

func (f *accessFixture) requireRollbackSkipsVersionFromBeforeGrant() {
	const prefix = "org1/payments/ledger/"
	session := f.OpenSession(0)
	endtoend.PutValue(f.t, session, prefix+"old", []byte("x"))
	secret, err := session.Get(endtoend.NewContext(f.t), prefix+"old")
	require.NoError(f.t, err)
	f.requireAccess(0, "1 grants to add", "apply", formatGrant(prefix, "org1/heptad/group/ledger", "read-write"))
	configPath := f.logInMember("ledger")
	endtoend.PutValue(f.t, session, prefix+"new", []byte("x"))
	result := f.RunCommand(0, "kv", "rollback", prefix, "--at", secret.CreatedAt.Format(time.RFC3339Nano), "--delete-new", "--config", configPath)
	requireResult(f.t, result, 1, "1 skipped, 1 deleted")
}
