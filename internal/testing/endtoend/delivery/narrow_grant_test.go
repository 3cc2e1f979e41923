package delivery

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testGranteeOfOneKeyFollowsIt(t *testing.T) {
	const namespace = "org1/one-key"
	f.requireStatus(t, 0, "namespace", "create", namespace)
	f.putValue(t, namespace+"/TOKEN", "one")
	f.requireStatus(t, 0, "namespace", "grant", namespace+"/TOKEN", "org2")
	server := f.startProcess(t, "exec", namespace, "--config", f.Companies[1].ClientConfigPath, "--key", "TOKEN", "--variable", "TOKEN",
		"--restart", "--restart-jitter", "10ms", "--", "sh", "-c", serverScript)
	server.waitForOutput(t, "started one.", 1)
	f.putValue(t, namespace+"/TOKEN", "two")
	server.waitForOutput(t, "started two.", 1)
	server.requireExitAfterSignal(t, syscall.SIGTERM, 42)
}

func (f *fixture) testRollbackSkipsVersionsBeforeGrant(t *testing.T) {
	const namespace, prefix = "org1/narrow", "org1/narrow/pay/"
	f.requireStatus(t, 0, "namespace", "create", namespace)
	f.putValue(t, prefix+"earlier", "value")
	secret, err := f.OpenSession(0).Get(endtoend.NewContext(t), prefix+"earlier")
	require.NoError(t, err)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2", "--permission", "read-write")
	f.putValue(t, prefix+"later", "value")

	output := f.requireStatus(t, 1, "kv", "rollback", prefix, "--at", secret.CreatedAt.Format(time.RFC3339Nano), "--delete-new",
		"--config", f.Companies[1].ClientConfigPath)
	require.Contains(t, output, "skip "+prefix+"earlier: your grants do not cover version 1")
	f.requireValues(t, prefix, map[string]string{"earlier": "value"})
}

func (f *fixture) testListShowsPathsToGrants(t *testing.T) {
	const namespace = "org1/paths"
	listAsGrantee := func(expectedStatus int, arguments ...string) string {
		t.Helper()
		arguments = append([]string{"kv", "list", "--config", f.Companies[3].ClientConfigPath}, arguments...)
		return f.requireStatus(t, expectedStatus, arguments...)
	}
	f.requireStatus(t, 0, "namespace", "create", namespace)
	f.putValue(t, namespace+"/ci/key", "value")
	f.putValue(t, namespace+"/hidden", "value")
	listAsGrantee(5, namespace)
	require.Contains(t, f.requireStatus(t, 2, "namespace", "grant", namespace+"/ci/*", "org4"), "would be taken literally")
	f.requireStatus(t, 0, "namespace", "grant", namespace+"/ci/*", "org5", "--literal")
	f.requireStatus(t, 0, "namespace", "grant", namespace+"/ci/", "org4", "--permission", "list")

	require.Equal(t, namespace+"\n", listAsGrantee(0, "org1"))
	require.Equal(t, namespace+"/ci/\n", listAsGrantee(0, namespace, "--one-level"))
	require.Equal(t, namespace+"/ci/key\n", listAsGrantee(0, namespace))
	f.requireStatus(t, 5, "kv", "get", namespace+"/ci/key", "--config", f.Companies[3].ClientConfigPath)
	info, err := f.session.GetNamespace(endtoend.NewContext(t), namespace+"/ci/")
	require.NoError(t, err)
	require.Equal(t, "list", info.Grants[0].Permission.String())

	f.requireStatus(t, 0, "namespace", "grant", namespace+"/ci/", "org4")
	endtoend.RequireValue(t, f.OpenSession(3), namespace+"/ci/key", []byte("value"))
}

func TestListGrantNamesItsProtocolVersion(t *testing.T) {
	f := &fixture{Cluster: endtoend.StartCluster(t, endtoend.Options{HasBaseRules: true})}
	const expected = "the permission list needs protocol version 3"
	require.Contains(t, f.requireStatus(t, 2, "namespace", "grant", "org1/default", "org2", "--permission", "list"),
		expected)
	file := "namespaces = ['org1/new']\n[[grant]]\nscope = 'org1/new'\ngrantee = 'org2'\npermission = 'list-put'\n"
	require.Contains(t, f.requireStatus(t, 2, "access", "apply", writeFile(t, file)), expected)
	f.requireStatus(t, 3, "namespace", "show", "org1/new")
}

func (f *fixture) testApplyShowsProgress(t *testing.T) {
	const grant = "[[grant]]\nscope = 'org1/default/apply-progress/'\npermission = 'read'\ngrantee = "
	path := writeFile(t, grant+"'org1/first'\n"+grant+"'org1/second'\n")
	require.Contains(t, f.requireStatus(t, 0, "access", "apply", path, "--progress"), "(3/3)")
}
