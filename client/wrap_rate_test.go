package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// refuseFirstFrames returns a selection for refuseForRate, which holds until each replica has refused several such queries.
func (c *testCluster) refuseFirstFrames(isSelected func(*wire.Query) bool) func(*wire.Query) bool {
	var count atomic.Int64
	return func(query *wire.Query) bool { return isSelected(query) && count.Add(1) <= 4*int64(len(c.Replicas)) }
}

func TestFirstGrantFitsBatchesToRequestRate(t *testing.T) {
	const maxRequestsPerSecond, versionCount = 10, 7
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "oldest")
	for range versionCount - 1 {
		c.putUnderNewDataKey(owner, "org1/default/newest")
	}
	var isRateExceeded atomic.Bool
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		// A version takes a commitment, the issuer's read and a digest.
		if 3*len(read.Query.GetCommitments().GetVersions()) > maxRequestsPerSecond {
			isRateExceeded.Store(true)
		}
		result.Code, result.Quota = wire.Code_CODE_OK, &wire.QuotaStatus{Quota: &wire.Quota{MaxRequestsPerSecond: maxRequestsPerSecond}}
		return read.Query.GetQuota() != nil
	}), allMembers...)
	c.requireWritten(c.openOperator(0).Grant(c.ctx, "org1/default", companyGrant))
	require.False(t, isRateExceeded.Load())
	c.requireValue(c.openWorkload(1), "oldest")
}

func TestRewrapRepeatsReadsThatExceedRequestRate(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "oldest")
	c.putUnderNewDataKey(owner, "org1/default/newest")
	for _, isSelected := range []func(*wire.Query) bool{
		func(query *wire.Query) bool { return query.GetNamespace() != nil },
		func(query *wire.Query) bool { return query.GetQuota() != nil },
	} {
		c.refuseForRate(c.refuseFirstFrames(isSelected))
		versionCount, err := owner.RewrapDataKeys(c.ctx, "org1/default", nil)
		require.NoError(t, err)
		require.EqualValues(t, 2, versionCount)
	}
}

func TestRepeatedUnwrapReadsCommitmentOnce(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	// The issuer's reads are refused for a while. From the middle of that on, a read of the commitment would never end.
	const refusedAttemptCount = 8
	var unwrapCount atomic.Int64
	getAttemptCount := func() int64 { return unwrapCount.Load() / int64(len(c.Replicas)) }
	c.refuseForRate(func(query *wire.Query) bool {
		if query.GetWraps() != nil {
			unwrapCount.Add(1)
			return getAttemptCount() < 2*refusedAttemptCount
		}
		return query.GetCommitments() != nil && getAttemptCount() >= refusedAttemptCount
	})
	c.requireValue(c.openOperator(0), "value")
}

func TestSnapshotRepeatsTimeoutInWhichDataKeysArrived(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "oldest")
	c.putUnderNewDataKey(owner, "org1/default/newest")
	reader := c.openOperator(0)
	c.requireValue(c.openOperator(0), "oldest") // The issuer now listens.
	getRefusalEndTime := sync.OnceValue(func() time.Time { return time.Now().Add(timeout) })
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for position, read := range replicatest.DecodeReads(request.GetRead()) {
			if read.Query.GetWraps().GetDataKeyVersion() == 2 && time.Now().Before(getRefusalEndTime()) {
				answer := reply.GetReadReply().Answers[0]
				*answer.GetStatement(position), answer.Results = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED), nil
			}
		}
		return reply
	}, allMembers...)
	snapshot, err := reader.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{RequestTimeout: timeout})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, 2)
}

func TestSnapshotWaitsForCommitmentsOfSeveralDataKeys(t *testing.T) {
	t.Parallel()
	const timeout, dataKeyCount = 5 * time.Second, 10
	c := startCluster(t)
	owner := c.openOperator(0)
	c.putKeys(owner, client.MaxGetManyKeys)
	for index := range dataKeyCount {
		c.putUnderNewDataKey(owner, fmt.Sprint("org1/default/newer", index))
	}
	c.refuseForRate(func(query *wire.Query) bool { return len(query.GetCommitments().GetVersions()) > dataKeyCount })
	snapshot, err := c.openOperator(0).ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{RequestTimeout: timeout})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, client.MaxGetManyKeys+dataKeyCount)
}
