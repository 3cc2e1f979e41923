package endtoend

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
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

// Known issue: the command stops at a query of its permissions, which replicas do not record.
func TestDeniedAccessApplyIsRecorded(t *testing.T) {
	t.Parallel()
	cluster, directory := StartCluster(t, Options{}), t.TempDir()
	company := cluster.Companies[0]
	tokenPath, accessPath := filepath.Join(directory, "token"), filepath.Join(directory, "access.toml")
	require.NoError(t, os.WriteFile(tokenPath, []byte(cluster.RequireCommand(0, "workload", "token", "web")), 0o600))
	cluster.RequireCommand(0, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddress,
		"--token-file", tokenPath, "--dir", directory)
	const grant = "[[grant]]\nscope = 'org1/default'\ngrantee = 'org1/web'\npermission = 'read'\n"
	require.NoError(t, os.WriteFile(accessPath, []byte(grant), 0o600))
	result := cluster.RunCommand(0, "access", "apply", accessPath, "--config", filepath.Join(directory, "client.toml"))
	require.Contains(t, result.Stderr, "does not have the permission admin")
	writes := listDeniedWrites(t, cluster, 0)
	knownbugtest.ExpectFailure(t, `\(nil\) does not contain "grant org1/default"`, func(t require.TestingT) {
		require.Contains(t, writes, "grant org1/default")
	})
	testDeniedRewrapOfAllNamespacesIsRecorded(t, cluster, filepath.Join(directory, "client.toml"))
}

// Known issue: the command refuses a caller without any grant before it sends a write.
func testDeniedRewrapOfAllNamespacesIsRecorded(t *testing.T, cluster *Cluster, configPath string) {
	previousWrites := listDeniedWrites(t, cluster, 0)
	result := cluster.RunCommand(0, "company", "rewrap", "--config", configPath)
	require.Contains(t, result.Stderr, "has access to no namespace")
	writes := listDeniedWrites(t, cluster, 0)
	knownbugtest.ExpectFailure(t, `^"0" is not greater than "0"`, func(t require.TestingT) {
		require.Greater(t, len(writes), len(previousWrites))
	})
}
