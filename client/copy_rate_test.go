package client_test

import (
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGrantOnPrefixFitsCopiesToRequestRate(t *testing.T) {
	t.Parallel()
	const maxRequestsPerSecond, keyCount = 30, 25
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	var puts []client.Operation
	for index := range keyCount {
		puts = append(puts, client.NewPut(testScope+strconv.Itoa(index), nil))
	}
	c.requireWritten(owner.Commit(c.ctx, puts...))
	var isRateExceeded atomic.Bool
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		// A value takes a get, a key check and at most one read of metadata.
		if 3*len(read.Query.GetMultiGet().GetGets()) > maxRequestsPerSecond {
			isRateExceeded.Store(true)
		}
		quota := &wire.Quota{MaxRequestsPerSecond: maxRequestsPerSecond}
		result.Code, result.Quota = wire.Code_CODE_OK, &wire.QuotaStatus{Quota: quota}
		return read.Query.GetQuota() != nil
	}), allMembers...)
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
	require.False(t, isRateExceeded.Load())
	c.SetScript(nil, allMembers...)
	snapshot, err := grantee.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, keyCount)
}
