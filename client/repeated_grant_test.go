package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// readAfterRepeatedGrant returns the error of the grantee's read of a key that has changed since its put.
func readAfterRepeatedGrant(t *testing.T, revision rules.Revision, isInvalidated bool) error {
	c := startCluster(t)
	c.selectRules(revision)
	owner, grantee, key := c.openOperator(0), c.openWorkload(1), testScope+"a"
	c.putNames(owner, key)
	c.requireWritten(owner.UpdateMetadata(c.ctx, key, client.MetadataUpdate{CASRequired: new(true)}))
	// The interrupted grant has only created the prefix's scope.
	creation := &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: testScope}}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: creation})
	if isInvalidated {
		publication := c.buildMemberPublication(0, c.Companies[0].IssuerWrappingKey)
		c.executeOperation(c.Companies[0].Operator, publication)
	}
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
	_, err := grantee.Get(c.ctx, key)
	return err
}

func TestRepeatedFirstGrantSharesChangedKeyAfterInvalidation(t *testing.T) {
	t.Parallel()
	require.NoError(t, readAfterRepeatedGrant(t, rules.Current, false))
	require.NoError(t, readAfterRepeatedGrant(t, rules.Current, true))
}

// Known issue: an invalidation of data keys raises the prefix's access version, as an earlier grant does.
func TestRepeatedFirstGrantSharesChangedKeyUnderProtocolVersion1(t *testing.T) {
	t.Parallel()
	require.NoError(t, readAfterRepeatedGrant(t, rules.Base, false))
	err := readAfterRepeatedGrant(t, rules.Base, true)
	knownbugtest.ExpectFailure(t, `denied: the value is under a data key of org1/default,`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}
