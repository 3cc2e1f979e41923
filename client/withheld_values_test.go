package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// undeleteAsGrantee returns a grantee of testScope that has undeleted the value of key from before its grant.
func (c *testCluster) undeleteAsGrantee(owner *client.Session, key string) (grantee *client.Session) {
	grantee = c.openWorkload(1)
	c.putNames(owner, key)
	c.requireWritten(owner.Delete(c.ctx, key))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionReadWrite)))
	c.requireWritten(grantee.Undelete(c.ctx, key))
	return grantee
}

// An expiry leaves the same record of the scope as a removal.
func TestRenewedGrantWithholdsValueThatGranteeHasUndeleted(t *testing.T) {
	t.Parallel()
	for _, renewalRevision := range []rules.Revision{rules.Base, rules.Current} {
		c := startCluster(t)
		c.selectRules(rules.Base)
		owner, key := c.openOperator(0), testScope+"a"
		grantee := c.undeleteAsGrantee(owner, key)
		c.requireWritten(owner.RevokeGrant(c.ctx, testScope, grantee.GetID()))
		c.selectRules(renewalRevision)
		for _, scope := range []string{testScope, key} {
			c.requireWritten(owner.Grant(c.ctx, scope, grantTo(grantee, client.PermissionRead)))
			_, err := grantee.Get(c.ctx, key)
			require.ErrorIs(t, err, client.ErrDenied, scope)
			c.requireWritten(owner.RevokeGrant(c.ctx, scope, grantee.GetID()))
		}
		c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
		c.requireWritten(owner.Undelete(c.ctx, key))
		c.requireNames(grantee, key)
	}
}

func TestGrantOfEarlierReleaseWithholdsValueThatGranteeHasUndeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, key := c.openOperator(0), testScope+"a"
	grantee := c.undeleteAsGrantee(owner, key)
	results, err := owner.GetMany(c.ctx, key)
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	// This is the transaction of a grant by v0.4.0. A fix may refuse it.
	_, commitErr := owner.Commit(c.ctx,
		client.NewChangeCondition(key, results[0].ChangeSequence, results[0].ChangeIndex),
		client.NewCopy(key, results[0].Secret).WithExpectedVersion(results[0].CurrentVersion))
	_, err = grantee.Get(c.ctx, key)
	knownbugtest.ExpectFailure(t, `but got nil.*commit_error=<nil>`, func(t require.TestingT) {
		require.Error(t, err, "commit_error=%v", commitErr)
	})
}
