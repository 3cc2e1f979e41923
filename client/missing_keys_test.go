package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func usesDataKey(query *wire.Query) bool {
	return query.GetGet() != nil || query.GetDataKeyStatus().GetKey() != ""
}

// withholdQuorumUntilFetch lets only two sources answer gets and key checks, until an issuer has read a wrap for which
// isAwaited holds. editSource, unless it is nil, applies to those answers.
func (c *testCluster) withholdQuorumUntilFetch(isAwaited func(*wire.WrapsQuery) bool, editSource replicatest.Script) {
	var hasFetched atomic.Bool
	var sourceCount atomic.Int64
	for _, member := range allMembers {
		isEarlySource := sync.OnceValue(func() bool { return sourceCount.Add(1) <= 2 })
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if replicatest.HasQuery(request, func(query *wire.Query) bool { return isAwaited(query.GetWraps()) }) {
				hasFetched.Store(true)
			}
			answers := reply.GetReadReply().GetAnswers()
			switch {
			case hasFetched.Load() || !replicatest.HasQuery(request, usesDataKey):
				return reply
			case len(answers) == 0 || len(answers[0].Results) == 0 || !isEarlySource():
				return nil
			case editSource != nil:
				return editSource(request, reply)
			}
			return reply
		}, member)
	}
}

func selectVersion(version uint64) func(*wire.WrapsQuery) bool {
	return func(query *wire.WrapsQuery) bool { return query.GetDataKeyVersion() == version }
}

// claimDataKeyVersion is the script of a source that returns a value under version for every get.
func claimDataKeyVersion(version uint64) replicatest.Script {
	return replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		result.Code = wire.Code_CODE_OK
		result.Value = &wire.KeyValue{Code: wire.Code_CODE_OK, Version: &wire.VersionMetadata{DataKeyVersion: version}}
		return read.Query.GetGet() != nil
	})
}

func TestD1MissingKeyIsFetchedBesideTheReadOrKeyCheck(t *testing.T) {
	c := startCluster(t)
	owner, other := c.openOperator(0), c.openOperator(0)
	c.requirePut(owner, "earlier")
	require.NoError(t, other.Prefetch(c.ctx, "org1/default"))
	c.putUnderNewDataKey(owner, testKey+"-2")
	c.putUnderNewDataKey(owner, testKey)
	c.putUnderNewDataKey(owner, testKey+"-4")

	c.withholdQuorumUntilFetch(selectVersion(3), nil)
	c.requireValue(other, "value")
	c.withholdQuorumUntilFetch(selectVersion(2), nil) // The host has skipped this version.
	_, err := other.Get(c.ctx, testKey+"-2")
	require.NoError(t, err)
	c.withholdQuorumUntilFetch(selectVersion(4), nil)
	c.requirePut(other, "later")
}

func TestD1FalseReportFailsNoReadAndLaterOnesAreIgnored(t *testing.T) {
	c := startCluster(t)
	reader := c.openOperator(0)
	c.requirePut(reader, "value")
	require.NoError(t, reader.Prefetch(c.ctx, "org1/default"))
	const absentVersion = 1000
	// The first fetch, which the put has started, must have ended.
	require.Eventually(t, func() bool { return !reader.IgnoresMissingKeyReports(testKey) }, testTimeout, time.Millisecond)
	c.withholdQuorumUntilFetch(selectVersion(absentVersion), claimDataKeyVersion(absentVersion))
	c.requireValue(reader, "value")
	require.Eventually(t, func() bool { return reader.IgnoresMissingKeyReports(testKey) }, testTimeout, time.Millisecond)
}

// A Byzantine source tells a revoked workload of the key that has replaced its own, on the issuer session that it
// opened before.
func TestD1RevokedWorkloadObtainsNoReportedKey(t *testing.T) {
	c := startCluster(t)
	owner, revoked := c.openOperator(0), c.openWorkload(0)
	c.requireWritten(
		owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: revoked.GetID(), Permission: client.PermissionRead}),
	)
	c.requirePut(owner, "earlier")
	require.NoError(t, revoked.Prefetch(c.ctx, "org1/default"))
	c.requireWritten(owner.RevokeWorkload(c.ctx, revoked.GetID()))
	c.requirePut(owner, "later")
	require.True(t, revoked.HasDataKey("org1/default", 1))

	c.withholdQuorumUntilFetch(selectVersion(2), claimDataKeyVersion(2))
	_, err := revoked.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
	require.Eventually(
		t,
		func() bool { return revoked.IgnoresMissingKeyReports(testKey) },
		testTimeout,
		time.Millisecond,
	) // The fetch has ended.
	require.False(t, revoked.HasDataKey("org1/default", 2))
}

func TestD1ReadWaitsForItsSlowFetchInsteadOfRepeatingIt(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openOperator(0)
	c.requirePut(owner, "earlier")
	require.NoError(t, reader.Prefetch(c.ctx, "org1/default"))
	c.putUnderNewDataKey(owner, testKey)
	defer reader.HoldEarlyFetch("org1/default", 2)()
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second) // A wait for another session's fetch ends within 1 s.
	defer cancel()
	_, err := reader.Get(ctx, testKey)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.False(t, reader.HasDataKey("org1/default", 2))
}

// The sessions of one host wait for each other's fetches, in both directions.
func TestD1RevokedWorkloadNeitherUsesNorStopsTheFetchOfItsNeighbor(t *testing.T) {
	c := startCluster(t)
	owner, revoked := c.openOperator(0), c.openWorkload(0)
	neighbor := c.openNeighbor(revoked, 0, "neighbor")
	for _, grantee := range []*client.Session{revoked, neighbor} {
		grant := client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionRead}
		c.requireWritten(owner.Grant(c.ctx, "org1/default", grant))
	}
	c.requirePut(owner, "earlier")
	require.NoError(t, revoked.Prefetch(c.ctx, "org1/default"))
	c.requireWritten(owner.RevokeWorkload(c.ctx, revoked.GetID()))
	c.requirePut(owner, "later")

	endFetch := neighbor.HoldEarlyFetch("org1/default", 2)
	_, err := revoked.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
	endFetch()
	require.False(t, revoked.HasDataKey("org1/default", 2))

	defer revoked.HoldEarlyFetch("org1/default", 2)()
	c.requireValue(neighbor, "later")
	_, err = revoked.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
}
