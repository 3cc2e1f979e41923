package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRollbackFailsIfVersionLosesItsValueAfterTheRead(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	for _, value := range []string{"first", "second", "third"} {
		c.requirePut(session, value)
	}
	for _, test := range []struct {
		version uint64
		step    *wire.Operation
	}{
		{1, &wire.Operation{Kind: &wire.Operation_Destroy{Destroy: &wire.VersionSelection{Key: testKey, Versions: []uint64{1}}}}},
		{3, &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.VersionSelection{Key: testKey}}}},
	} {
		c.runBeforeReply(func(query *wire.Query) bool { return query.GetDataKeyStatus() != nil }, func() { c.executeOperation(c.Companies[0].Operator, test.step) })
		_, err := session.Rollback(c.ctx, testKey, test.version)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	result, err := session.Rollback(c.ctx, testKey, 2)
	require.NoError(t, err)
	require.Equal(t, []uint64{4}, result.Versions)
	require.Equal(t, result.Version, c.requireValue(session, "second").Version)
}
