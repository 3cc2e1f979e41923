package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

// These replicas accept every write, as those of an earlier release do.
func TestClientSendsNoRequestThatProtocolVersion1WouldMisread(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.SetRules(rules.Base)
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	c.purgeManyKeys(owner)
	c.requirePut(owner, "value")
	c.requireWritten(owner.Delete(c.ctx, testKey))
	getError := func(_ any, err error) error { return err }
	sendRequests := func() []error {
		return []error{
			getError(owner.GetDeletedVersion(c.ctx, testKey, 1)),
			getError(owner.Commit(c.ctx, client.NewUndelete(testKey).WithoutExpiryReset())),
			getError(owner.Commit(c.ctx, client.NewPut(testKey, nil).WithoutPruning())),
			getError(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead))),
			getError(owner.DeleteNamespace(c.ctx, purgedNamespace)),
		}
	}
	describeState := func() []any {
		return []any{c.describeNamespace(owner, scopeNamespace, ""), c.describeNamespace(owner, purgedNamespace, "")}
	}
	before := describeState()
	for index, err := range sendRequests() {
		require.ErrorIs(t, err, client.ErrInvalid, "index=%d", index)
		require.ErrorContains(t, err, "`heptad proposal protocol 2`", "index=%d", index)
	}
	require.Equal(t, before, describeState())

	c.SetRules(rules.Revision4)
	c.requireWritten(owner.Put(c.ctx, testScope+"switched", nil))
	for index, err := range sendRequests() {
		require.NoError(t, err, "index=%d", index)
	}
}
