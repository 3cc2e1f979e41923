package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOperatorFindsInterruptedUndeleteUnderProtocolVersion1(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner, reader, key := c.openOperator(0), c.openWorkload(0), testScope+"a"
	c.putNames(owner, key)
	c.requireWritten(owner.Delete(c.ctx, key))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(reader, client.PermissionRead)))
	undelete := &wire.Operation_Undelete{Undelete: &wire.VersionSelection{Key: key}}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: undelete})
	_, err := reader.Get(c.ctx, key)
	require.Error(t, err)
	plan := c.buildOwnPlan(owner)
	c.requireWritten(owner.Undelete(c.ctx, key)) // The documented remedy.
	c.requireNames(reader, key)
	knownbugtest.ExpectFailure(t, `should have 1 item.*but has 0`, func(t require.TestingT) {
		require.Len(t, plan.IncompleteGrants, 1)
	})
}
