package client_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// loseWrappingKey publishes a new wrapping key for member, whose later sessions use an issuer without the earlier ones.
func (c *testCluster) loseWrappingKey(member int) {
	replacement, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(c.t, err)
	c.executeOperation(c.Companies[member].Operator, c.buildMemberPublication(member, replacement))
	delete(c.issuerAddresses, member)
	c.wrappingKeyFile = replacement.Encode()
	c.getIssuerAddress(member)
	c.wrappingKeyFile = nil
}

func TestRecoveryKeyOpensEveryVersionThatItHasWrapOf(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, keys := c.openOperator(0), []string{"org1/default/first", "org1/default/second", "org1/default/third"}
	for _, key := range keys {
		c.putUnderNewDataKey(owner, key)
	}
	c.loseWrappingKey(0)
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		result.Code, result.Wraps = wire.Code_CODE_NOT_FOUND, nil
		return read.Query.GetWraps().GetIsRecovery() && read.Query.GetWraps().GetDataKeyVersion() == 2
	}), allMembers...)
	owner = c.openOperator(0)
	versionCount, err := owner.RewrapDataKeys(c.ctx, scopeNamespace, c.Companies[0].RecoveryWrappingKey.Encode())
	require.ErrorIs(t, err, client.ErrDataKey)
	require.NotErrorIs(t, err, client.ErrRejected)
	require.EqualValues(t, 2, versionCount)
	for _, key := range []string{keys[0], keys[2]} {
		_, err = owner.Get(c.ctx, key)
		require.NoError(t, err)
	}
}
