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

func TestFirstReadFetchesAllStoredDataKeysMeanwhile(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "oldest")
	for index := range wire.MaxStoredDataKeyCount {
		c.putUnderNewDataKey(owner, fmt.Sprint("org1/default/later", index))
	}
	c.requireValue(c.openOperator(0), "oldest") // The issuer now listens.
	var hasPrefetched, hasFetchedOneVersion atomic.Bool
	// The get has no answer until the issuer has read.
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, read := range replicatest.DecodeReads(request.GetRead()) {
			switch wraps := read.Query.GetWraps(); {
			case wraps.GetSelectsStoredVersions():
				hasPrefetched.Store(true)
			case wraps != nil:
				hasFetchedOneVersion.Store(true)
			case read.Query.GetGet() != nil && !hasPrefetched.Load():
				return nil
			}
		}
		return reply
	}, allMembers...)
	reader := c.openOperator(0)
	c.requireValue(reader, "oldest")
	const omittedIndex = wire.MaxStoredDataKeyCount - 2
	for _, index := range []int{0, omittedIndex - 1, omittedIndex + 1, omittedIndex} {
		_, err := reader.Get(c.ctx, fmt.Sprint("org1/default/later", index))
		require.NoError(t, err)
		require.Equal(t, index == omittedIndex, hasFetchedOneVersion.Load(), index)
	}
}

func TestPrefetchedKeyThatDiffersFromItsCommitmentIsNotCached(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	c.requireValue(c.openOperator(0), "value") // The issuer now listens.
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		otherDigest := make([]byte, len(wire.Digest{}))
		result.Code, result.OriginClusterId, result.Commitments = wire.Code_CODE_OK, otherDigest, [][]byte{otherDigest}
		result.StoredDataKeys = []*wire.WrappedDataKey{{DataKey: &wire.DataKey{Version: 1, Commitment: otherDigest}}}
		return read.Query.GetCommitments() != nil
	}), allMembers...)
	_, err := c.openOperator(0).Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDataKey)
	require.ErrorContains(t, err, "commitment")
}

func TestDeniedReadsStopPrefetching(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	var namespaces sync.Map
	c.refuseForRate(func(query *wire.Query) bool {
		namespaces.Store(query.GetCommitments().GetStoredNamespace(), true)
		return false
	})
	stranger := c.openOperator(1)
	index := 0
	require.Eventually(t, func() bool {
		for range 20 {
			index++
			namespace := fmt.Sprint("org1/absent", index)
			_, err := stranger.Get(c.ctx, namespace+"/key")
			time.Sleep(10 * time.Millisecond)
			if _, wasPrefetched := namespaces.Load(namespace); wasPrefetched || err == nil {
				return false
			}
		}
		return true
	}, testTimeout, time.Millisecond)
}
