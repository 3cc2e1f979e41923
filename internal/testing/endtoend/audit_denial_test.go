package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestWritesThatTheClientRefusesAreRecorded(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, Options{})
	owner, other := cluster.OpenSession(0), cluster.OpenSession(1)
	_, err := owner.CreateNamespace(NewContext(t), "org1/readable",
		client.Grant{Grantee: other.GetID(), Permission: client.PermissionRead})
	require.NoError(t, err)
	requireDenied := func(_ any, err error) { require.ErrorIs(t, err, client.ErrDenied) }
	grant := client.Grant{Grantee: other.GetID(), Permission: client.PermissionReadWrite}
	var expected []string
	for _, namespace := range []string{"org1/readable", "org1/hidden"} {
		requireDenied(other.Grant(NewContext(t), namespace, grant))
		requireDenied(other.UnblockIdentity(NewContext(t), namespace, other.GetID()))
		requireDenied(other.DeleteNamespace(NewContext(t), namespace))
		expected = append(expected, "grant "+namespace, "unblock "+namespace, "delete_scope "+namespace)
	}
	requireDenied(other.DeleteNamespace(NewContext(t), "org1/hidden/inner/"))
	requireDenied(other.RewrapDataKeys(NewContext(t), "org1/hidden", nil))
	expected = append(expected, "delete_scope org1/hidden/inner/", "repair_wraps org1/hidden")

	require.ElementsMatch(t, expected, listDeniedWrites(t, cluster, 1))
}

// listDeniedWrites returns the distinct operations and targets in a member's read log.
func listDeniedWrites(t *testing.T, cluster *Cluster, member int) (writes []string) {
	for _, read := range parseLines[client.AuditRead](t, cluster.RequireCommand(member, "audit", "reads")) {
		if read.Action == "write" && read.IsRejected {
			writes = append(writes, read.Operation+" "+read.Target)
		}
	}
	slices.Sort(writes)
	return slices.Compact(writes)
}

func TestCommandsThatAreDeniedBeforeTheirFirstWriteAreRecorded(t *testing.T) {
	t.Parallel()
	cluster, directory := StartCluster(t, Options{}), t.TempDir()
	company := cluster.Companies[0]
	tokenPath, accessPath := filepath.Join(directory, "token"), filepath.Join(directory, "access.toml")
	require.NoError(t, os.WriteFile(tokenPath, []byte(cluster.RequireCommand(0, "workload", "token", "web")), 0o600))
	cluster.RequireCommand(0, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddress,
		"--token-file", tokenPath, "--dir", directory)
	var expected []string
	// requireDenied runs a command as the workload. It must add exactly expectedWrites to the log.
	requireDenied := func(expectedWrites []string, arguments ...string) string {
		t.Helper()
		result := cluster.RunCommand(0, append(arguments, "--config", filepath.Join(directory, "client.toml"))...)
		require.Contains(t, result.Stderr, "denied")
		expected = append(expected, expectedWrites...)
		assert.ElementsMatch(t, expected, listDeniedWrites(t, cluster, 0), "arguments=%q", arguments)
		return result.Stderr
	}
	saveAccessFile := func(content string) { require.NoError(t, os.WriteFile(accessPath, []byte(content), 0o600)) }
	formatGrant := func(scope, permission string) string {
		return fmt.Sprintf("[[grant]]\nscope = %q\ngrantee = 'org1/web'\npermission = %q\n", scope, permission)
	}

	saveAccessFile(formatGrant("org1/default", "read"))
	requireDenied(nil, "access", "diff", accessPath)
	require.Contains(t, requireDenied([]string{"grant org1/default"}, "access", "apply", accessPath),
		"does not have the permission admin")
	saveAccessFile(formatGrant("org1/default/inner/", "read"))
	requireDenied([]string{"grant org1/default/inner/"}, "access", "apply", accessPath)
	expiredGrant := formatGrant("org1/default/expired/", "read") + "expires_at = 2020-01-01T00:00:00Z\n"
	saveAccessFile(expiredGrant + formatGrant("org1/default/valid/", "read"))
	requireDenied([]string{"grant org1/default/valid/"}, "access", "apply", accessPath)
	saveAccessFile(formatGrant("org1", "audit"))
	requireDenied([]string{"grant org1/"}, "access", "apply", accessPath)
	saveAccessFile("namespaces = ['org1/new']\n")
	requireDenied([]string{"create_namespace org1/new"}, "access", "apply", accessPath)
	require.Contains(t, requireDenied([]string{"repair_wraps org1/default"}, "company", "rewrap"),
		"has access to no namespace")

	backupPath := filepath.Join(directory, "backup")
	cluster.RequireCommand(0, "kv", "put", "org1/default/key", "value")
	cluster.RequireCommand(0, "backup", "create", backupPath)
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1/web", "--permission", "read-write")
	requireDenied(nil, "kv", "restore", "org1/default/", "--from-backup", backupPath) // The cluster allows that put.
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1/web", "--permission", "read")
	requireDenied(nil, "kv", "restore", "org1/default/", "--from-backup", backupPath, "--dry-run")
	requireDenied([]string{"put org1/default/key"}, "kv", "restore", "org1/default/", "--from-backup", backupPath)

	// An auditor can compare the file, so the check of the plan denies it.
	cluster.RequireCommand(0, "namespace", "grant", "org1", "org1/web", "--permission", "audit")
	saveAccessFile("namespaces = ['org1/default']\n" + formatGrant("org1", "audit"))
	requireDenied([]string{"remove_grant org1/default"}, "access", "apply", accessPath, "--prune")
	secret, err := cluster.OpenSession(0).Get(NewContext(t), "org1/default/key")
	require.NoError(t, err)
	require.EqualValues(t, 1, secret.Version)
}
