package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestValuesOfRemovedOwnerAreRewrapped(t *testing.T) {
	const owner, namespace, key = 6, "org7/shared", "org7/shared/password"
	c := startCluster(t, endtoend.Options{})
	timeoutFlag, writer := "--timeout="+endtoend.OperationTimeout.String(), c.enrollWorkload(1, "billing")
	_, err := c.OpenSession(owner).CreateNamespace(endtoend.NewContext(t), namespace,
		client.Grant{Grantee: writer.GetID(), Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	c.RequireCommand(owner, "namespace", "grant", "org7/default", "org3", timeoutFlag)
	endtoend.PutValue(t, writer, key, []byte("first"))
	c.decide("member", "remove", "org7")
	c.KillReplicas(owner)
	c.KillIssuers(owner)
	endtoend.PutValue(t, writer, key, []byte("second"))

	var rewrap struct {
		Namespaces []string `json:"namespaces"`
	}
	c.runJSON(2, &rewrap, "company", "rewrap")
	require.Equal(t, []string{"org3/default", "org7/default"}, rewrap.Namespaces)

	c.approveAddition(owner)
	c.getGovernance()
	copyFile(t, c.Companies[0].TrustPath, c.Companies[owner].TrustPath)
	c.StartIssuers(owner)
	c.StartReplicas(owner)
	c.waitUntilVoting(owner)
	recoveryFlag := "--recovery-key=" + c.getPath(owner, provisioning.RecoveryKeyFile)
	stderr := c.requireExitStatus(1, owner, "company", "rewrap", namespace, recoveryFlag, timeoutFlag)
	require.Contains(t, stderr, "skipped 1 of 2 data key versions")

	// Step 5 of the return, for a namespace whose grants name only a workload.
	c.RequireCommand(owner, "namespace", "grant", namespace, "org2/heptad/operator/admin", "--permission=put", timeoutFlag)
	c.RequireCommand(1, "company", "rewrap", namespace, timeoutFlag)
	endtoend.RequireValue(t, c.OpenSession(owner), key, []byte("second"))
	c.RequireCommand(owner, "company", "rewrap", namespace, recoveryFlag, timeoutFlag)
}
