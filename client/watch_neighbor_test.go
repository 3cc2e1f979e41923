package client_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildChangeScript answers each watch with getCode's code, and with one change if that is CODE_OK.
func buildChangeScript(getCode func() wire.Code) replicatest.Script {
	return replicatest.EditResults(func(read *wire.Read, combined *wire.QueryResult) bool {
		if read.Query != nil {
			return false
		}
		result := &wire.QueryResult{Code: getCode(), Changes: &wire.ChangePage{}}
		result.Changes.AppendChange(wire.PagedChange{Kind: wire.ChangeKind_CHANGE_KIND_PUT, Version: 1, Sequence: 1})
		combined.Code, combined.WatchResults = wire.Code_CODE_OK, slices.Repeat([][]byte{wire.Encode(result)}, len(read.WatchReads))
		return true
	})
}

// Replicas state CODE_NOT_ADMITTED for a watch whose session they are replacing.
func TestWatchOutlivesMomentWithoutSession(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	for _, member := range allMembers {
		var readCount atomic.Int64
		c.SetScript(buildChangeScript(func() wire.Code {
			if readCount.Add(1) == 1 {
				return wire.Code_CODE_NOT_ADMITTED
			}
			return wire.Code_CODE_OK
		}), member)
	}
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{From: client.Cursor{Sequence: 1}})
	require.NoError(t, err)
	changes, err := watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Len(t, changes, 1)
}

func TestRateOfOneCompanyStopsOnlyItsOwnWatches(t *testing.T) {
	t.Parallel()
	const limitedKey = "org2/default/key"
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	limited, err := session.GetClient().NewSession(client.SessionConfig{Credential: convertKey(c.Companies[1].Operator), IssuerAddress: c.getIssuerAddress(1)})
	require.NoError(t, err)
	answerChanges := buildChangeScript(func() wire.Code { return wire.Code_CODE_OK })
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		reply = answerChanges(request, reply)
		for position, read := range replicatest.DecodeReads(request.GetRead()) {
			if slices.ContainsFunc(read.WatchReads, func(watch *wire.WatchRead) bool { return watch.KeyOrPrefix == limitedKey }) {
				*reply.GetReadReply().Answers[0].GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED)
			}
		}
		return reply
	}, allMembers...)
	options := client.WatchOptions{From: client.Cursor{Sequence: 1}}
	limitedWatcher, err := limited.Watch(c.ctx, limitedKey, options)
	require.NoError(t, err)
	watcher, err := session.Watch(c.ctx, testKey, options)
	require.NoError(t, err)
	_, err = watcher.Next(c.ctx)
	require.NoError(t, err)
	_, err = limitedWatcher.Next(c.ctx)
	require.ErrorIs(t, err, client.ErrNoQuorum)
}
