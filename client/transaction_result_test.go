package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestDeniedNamespaceNamesItsFirstPut(t *testing.T) {
	c := startCluster(t)
	result, err := c.openOperator(0).Commit(c.ctx, client.NewPut(testKey, nil), client.NewPut("org2/default/a", nil), client.NewPut("org2/default/b", nil))
	require.ErrorIs(t, err, client.ErrDenied)
	require.Equal(t, 1, result.FailedOperationIndex)
}

func TestLifetimeAboveLimitIsRefused(t *testing.T) {
	c, lifetime := startCluster(t), 36_501*24*time.Hour
	session := c.openOperator(0)
	_, err := session.UpdateMetadata(c.ctx, testKey, client.MetadataUpdate{DeleteVersionAfter: &lifetime})
	require.ErrorContains(t, err, "delete_version_after")
}

func TestQuotaAllowsTransactionThatFreesBytesAndInstallsDataKey(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requireWritten(session.Put(c.ctx, testKey, make([]byte, 500<<10)))
	c.requireWritten(session.RevokeWorkload(c.ctx, "spiffe://org1.example/heptad/operator/revoked")) // The data key becomes stale.
	for member := range 5 {
		_, err := c.openOperator(member).ApproveChange(c.ctx, client.NewQuotaChange("org1", client.Quota{MaxBytes: 400 << 10}))
		require.NoError(t, err)
	}
	put := client.NewPut(testKey+"2", make([]byte, 9000))
	_, err := session.Commit(c.ctx, put)
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	c.requireWritten(session.Commit(c.ctx, client.NewPurge(testKey), put))
}

func TestGetManyReadsValuesThatTotalFourMiB(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	var keys []string
	for index := range 4 {
		keys = append(keys, fmt.Sprint(testKey, index))
		c.requireWritten(session.Put(c.ctx, keys[index], make([]byte, client.MaxValueBytes)))
	}
	_, err := session.GetMany(c.ctx, keys...)
	require.NoError(t, err)
	_, err = session.GetMany(c.ctx, append(keys, keys[0])...)
	require.ErrorIs(t, err, client.ErrResultTooLarge)
}

func TestPendingSuspensionIsListedAndWithdrawn(t *testing.T) {
	c := startCluster(t)
	first, second := c.openOperator(0), c.openOperator(1)
	_, err := first.SuspendMember(c.ctx, "org7")
	require.NoError(t, err)
	governance, err := second.GetGovernance(c.ctx)
	require.NoError(t, err)
	require.Len(t, governance.Proposals, 1)
	proposal := governance.Proposals[0]
	require.Equal(t, []any{"suspend org7", 3}, []any{proposal.Description, proposal.RequiredApprovalCount})

	c.requireWritten(first.WithdrawApproval(c.ctx, proposal.Change))
	approval, err := second.ApproveChange(c.ctx, proposal.Change)
	require.NoError(t, err)
	require.EqualValues(t, 1, approval.Version)
}

func TestChangeConditionFailsAfterAnyChange(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	put := c.requirePut(session, "value")
	condition := client.NewChangeCondition(testKey, put.Sequence, put.Index)
	c.requireWritten(session.Commit(c.ctx, condition, client.NewDelete(testKey)))
	_, err := session.Commit(c.ctx, condition, client.NewUndelete(testKey))
	require.ErrorIs(t, err, client.ErrConflict)
}

func TestImportIDOfMetadataLastsUntilNextUpdate(t *testing.T) {
	c := startCluster(t)
	session, update := c.openOperator(0), client.NewUpdateMetadata(testKey, client.MetadataUpdate{})
	for _, importID := range []uint64{7, 0} {
		c.requireWritten(session.Commit(c.ctx, update.WithImportID(importID), client.NewPut(testKey, nil)))
		metadata, err := session.GetMetadata(c.ctx, testKey)
		require.NoError(t, err)
		require.Equal(t, importID, metadata.ImportID)
	}
}
