package agent_test

import (
	"context"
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
	operator, issuerAddress := cluster.OpenSession(0), cluster.Companies[0].IssuerAddress
	token, err := operator.CreateEnrollmentToken(endtoend.NewContext(t), "scanner", endtoend.OperationTimeout)
	require.NoError(t, err)
	credential, err := client.Enroll(endtoend.NewContext(t), operator.GetClient().GetTrust(), issuerAddress, token)
	require.NoError(t, err)
	scanner, err := operator.GetClient().NewSession(
		client.SessionConfig{Credential: credential, IssuerAddress: issuerAddress})
	require.NoError(t, err)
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
