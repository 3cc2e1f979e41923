package client_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func listWraps(step *wire.Operation) []*wire.KeyWrap {
	return slices.Concat(step.GetInstallDataKey().GetWraps(), step.GetSetGrant().GetWraps(), step.GetSetBlock().GetWraps(), step.GetRepairWraps().GetWraps())
}

// countSentWraps returns the number of wraps to company in all requests that reached execution.
func (c *testCluster) countSentWraps(company string) (wrapCount int) {
	for _, request := range c.ListExecutedRequests() {
		require.False(c.t, request.IsFrame())
		var transaction wire.Transaction
		require.NoError(c.t, transaction.UnmarshalVT(request.Body.Transaction))
		for _, step := range transaction.Operations {
			for _, wrap := range listWraps(step) {
				if wrap.Company == company {
					wrapCount++
				}
			}
		}
	}
	return wrapCount
}

func TestBlockedCompanyIsSentNoWrapUntilItIsUnblocked(t *testing.T) {
	const namespace, company = "org1/default", "spiffe://org2.example/"
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "before")
	c.requireWritten(owner.Grant(c.ctx, namespace, client.Grant{Grantee: company, Permission: client.PermissionRead}))
	c.requireWritten(owner.BlockIdentity(c.ctx, namespace, company))
	wrapCount := c.countSentWraps("org2")
	require.Positive(t, wrapCount)

	c.requirePut(owner, "after")
	c.requireWritten(owner.Grant(c.ctx, namespace, client.Grant{Grantee: reader.GetID(), Permission: client.PermissionRead}))
	c.requireWritten(owner.UnblockIdentity(c.ctx, namespace, reader.GetID()))
	_, err := owner.RewrapDataKeys(c.ctx, namespace, nil)
	require.NoError(t, err)
	require.Equal(t, wrapCount, c.countSentWraps("org2"))

	c.requireWritten(owner.UnblockIdentity(c.ctx, namespace, company))
	c.requireValue(reader, "after")
}

func TestRefusedGrantToRevokedWorkloadSendsNoWrap(t *testing.T) {
	c := startCluster(t)
	owner, workload := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	c.requireWritten(c.openOperator(1).RevokeWorkload(c.ctx, workload.GetID()))
	_, err := owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: workload.GetID(), Permission: client.PermissionRead})
	require.ErrorIs(t, err, client.ErrDenied)
	require.ErrorContains(t, err, "revoked")
	require.Zero(t, c.countSentWraps("org2"))
}

func TestErrorNamesTheExceededLimit(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	_, err := session.Delete(c.ctx, testKey, slices.Repeat([]uint64{1}, wire.MaxSelectedVersionCount+1)...)
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, "at most 4096 versions")
	entries := map[string]string{}
	for index := range wire.MaxMetadataEntryCount {
		entries[strconv.Itoa(index)] = ""
	}
	_, err = session.Commit(c.ctx, client.NewUpdateMetadata(testKey, client.MetadataUpdate{SetCustomMetadata: entries}),
		client.NewUpdateMetadata(testKey, client.MetadataUpdate{SetCustomMetadata: map[string]string{"further": ""}}))
	require.ErrorContains(t, err, "at most 64 custom metadata entries")
}
