package agent_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestScanFollowsGrantThatIsNarrowedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	operator, scanner := openScanner(t, cluster)
	grant := client.Grant{Grantee: scanner.GetID(), Permission: client.PermissionRead}
	for _, namespace := range []string{"org1/first", "org1/web", "org1/workers"} {
		_, err := operator.CreateNamespace(endtoend.NewContext(t), namespace, grant)
		require.NoError(t, err)
		endtoend.PutValue(t, operator, namespace+"/app/key", nil)
	}
	endtoend.PutValue(t, operator, "org1/web/hidden", nil)

	var names []string
	for name, err := range agent.ScanCompany(t.Context(), scanner, endtoend.OperationTimeout, true) {
		require.NoError(t, err)
		if names = append(names, name); len(names) == 1 {
			require.NoError(t, operator.ChangeAccess(endtoend.NewContext(t), client.AccessChange{
				SetGrants:    []client.ScopedGrant{{Scope: "org1/web/app/", Grant: grant}},
				RemoveGrants: []client.ScopedGrant{{Scope: "org1/web", Grant: grant}},
			}))
		}
	}
	require.Equal(t, []string{"org1/first/app/key", "org1/web/app/key", "org1/workers/app/key"}, names)

	names = nil
	for name, err := range agent.ScanCompany(t.Context(), scanner, endtoend.OperationTimeout, false) {
		require.NoError(t, err)
		if names = append(names, name); len(names) == 1 {
			replaceGrant(t, operator, grant, "org1/web/app/", "org1/web/app/key")
		}
	}
	require.Equal(t, []string{"org1/first/", "org1/web/", "org1/workers/"}, names)

	// The grant is widened before each read in turn.
	ctx := &hookContext{Context: t.Context()}
	for callIndex := 0; callIndex == 0 || ctx.isReached; callIndex++ {
		ctx = &hookContext{Context: t.Context(), remainingCount: callIndex, hook: func() {
			replaceGrant(t, operator, grant, "org1/web/app/key", "org1/web")
		}}
		names = nil
		for name, err := range agent.ScanCompany(ctx, scanner, endtoend.OperationTimeout, false) {
			require.NoError(t, err)
			names = append(names, name)
		}
		require.Equal(t, []string{"org1/first/", "org1/web/", "org1/workers/"}, names, callIndex)
		replaceGrant(t, operator, grant, "org1/web", "org1/web/app/key")
	}
}

func openScanner(t *testing.T, cluster *endtoend.Cluster) (operator, scanner *client.Session) {
	operator, issuerAddress := cluster.OpenSession(0), cluster.Companies[0].IssuerAddress
	token, err := operator.CreateEnrollmentToken(endtoend.NewContext(t), "scanner", endtoend.OperationTimeout)
	require.NoError(t, err)
	credential, err := client.Enroll(endtoend.NewContext(t), operator.GetClient().GetTrust(), issuerAddress, token)
	require.NoError(t, err)
	scanner, err = operator.GetClient().NewSession(
		client.SessionConfig{Credential: credential, IssuerAddress: issuerAddress})
	require.NoError(t, err)
	return operator, scanner
}

func collectNames(ctx context.Context, t *testing.T, scanner *client.Session, isRecursive bool) (names []string) {
	for name, err := range agent.ScanCompany(ctx, scanner, endtoend.OperationTimeout, isRecursive) {
		require.NoError(t, err)
		names = append(names, name)
	}
	return names
}

func TestListOfBlockedIdentityFitsRequestQuota(t *testing.T) {
	t.Parallel()
	const prefixCount = 40
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	operator, scanner := openScanner(t, cluster)
	grant := client.Grant{Grantee: scanner.GetID(), Permission: client.PermissionRead}
	change := client.AccessChange{
		CreateNamespaces: []string{"org1/web"}, SetGrants: []client.ScopedGrant{{Scope: "org1/web", Grant: grant}},
	}
	for index := range prefixCount {
		scope := fmt.Sprintf("org1/default/%d/", index)
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: scope, Grant: grant})
	}
	require.NoError(t, operator.ChangeAccess(endtoend.NewContext(t), change))
	_, err := operator.BlockIdentity(endtoend.NewContext(t), "org1/default", scanner.GetID())
	require.NoError(t, err)

	ctx := &hookContext{Context: t.Context(), remainingCount: -1}
	require.Equal(t, []string{"org1/web/"}, collectNames(ctx, t, scanner, false))
	require.Less(t, -ctx.remainingCount, 2*prefixCount, "each denied prefix has cost a list of grants")

	for member := range 5 {
		cluster.RequireCommand(member, "proposal", "quota", "org1", "--max-requests-per-second", "150")
	}
	require.Equal(t, []string{"org1/web/"}, collectNames(t.Context(), t, scanner, false))
}

func TestListFollowsGrantThatIsReplacedTwice(t *testing.T) {
	t.Parallel()
	const firstScope, secondScope = "org1/default/app/", "org1/default/app/key"
	operator, scanner := openScanner(t, endtoend.StartCluster(t, endtoend.Options{}))
	grant := client.Grant{Grantee: scanner.GetID(), Permission: client.PermissionRead}
	_, err := operator.Grant(endtoend.NewContext(t), firstScope, grant)
	require.NoError(t, err)
	endtoend.PutValue(t, operator, secondScope, nil)

	// The grant is narrowed before each read in turn, and restored before the next one.
	omissionCount := 0
	for callIndex, isReached := 0, true; isReached; callIndex++ {
		narrowing := &hookContext{Context: t.Context(), remainingCount: callIndex, hook: func() {
			replaceGrant(t, operator, grant, firstScope, secondScope)
		}}
		widening := &hookContext{Context: narrowing, remainingCount: callIndex + 1, hook: func() {
			replaceGrant(t, operator, grant, secondScope, firstScope)
		}}
		if len(collectNames(widening, t, scanner, false)) == 0 {
			omissionCount++
		}
		isReached = widening.isReached
	}
	require.Zero(t, omissionCount, "responses without the namespace")
}

func replaceGrant(t *testing.T, operator *client.Session, grant client.Grant, oldScope, newScope string) {
	require.NoError(t, operator.ChangeAccess(endtoend.NewContext(t), client.AccessChange{
		SetGrants:    []client.ScopedGrant{{Scope: newScope, Grant: grant}},
		RemoveGrants: []client.ScopedGrant{{Scope: oldScope, Grant: grant}},
	}))
}

// hookContext calls hook in the call of Deadline that follows remainingCount others. Each read begins with one.
type hookContext struct {
	context.Context //nolint:containedctx // It is a context.

	remainingCount int
	hook           func()
	isReached      bool
}

func (c *hookContext) Deadline() (time.Time, bool) {
	if c.remainingCount--; c.remainingCount == -1 {
		c.hook()
		c.isReached = true
	}
	return c.Context.Deadline()
}

func TestFeedEndsAfterDeletionOfUnwatchedNamespace(t *testing.T) {
	t.Parallel()
	const namespace = "org1/temporary"
	operator := endtoend.StartCluster(t, endtoend.Options{}).OpenSession(0)
	pollErr, startErr := agent.PollFeedAfterChange(t.Context(), operator, endtoend.OperationTimeout, func() {
		grant := client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}
		_, err := operator.CreateNamespace(endtoend.NewContext(t), "org1/lasting", grant)
		require.NoError(t, err)
		for _, scope := range []string{"org1/default", "org1/default/inner/"} {
			_, err = operator.Grant(endtoend.NewContext(t), scope, grant)
			require.NoError(t, err)
		}
	})
	require.NoError(t, startErr)
	require.NoError(t, pollErr)

	pollErr, startErr = agent.PollFeedAfterChange(t.Context(), operator, endtoend.OperationTimeout, func() {
		_, err := operator.CreateNamespace(endtoend.NewContext(t), namespace)
		require.NoError(t, err)
		endtoend.PutValue(t, operator, namespace+"/key", nil)
		_, err = operator.Purge(endtoend.NewContext(t), namespace+"/key")
		require.NoError(t, err)
		_, err = operator.DeleteNamespace(endtoend.NewContext(t), namespace)
		require.NoError(t, err)
	})
	require.NoError(t, startErr)
	require.ErrorIs(t, pollErr, client.ErrNotFound)
}
