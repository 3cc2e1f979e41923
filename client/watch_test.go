package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func answerWatchReads(result *wire.QueryResult) replicatest.Script {
	return replicatest.EditResults(func(read *wire.Read, combined *wire.QueryResult) bool {
		if read.Query == nil {
			combined.Code, combined.WatchResults = wire.Code_CODE_OK, make([][]byte, len(read.WatchReads))
			combined.WatchResults[0] = wire.Encode(result)
		} else {
			combined.Code, combined.Changes = wire.Code_CODE_OK, &wire.ChangePage{Next: &wire.ChangeCursor{Sequence: 2}}
		}
		return true
	})
}

func TestR6CursorThatIsTooOldEndsWatch(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_CURSOR_TOO_OLD}), allMembers...)
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{From: client.Cursor{Sequence: 1}})
	require.NoError(t, err)
	for range 2 {
		_, err = watcher.Next(c.ctx)
		require.ErrorIs(t, err, client.ErrCursorTooOld)
	}
	require.Equal(t, client.Cursor{Sequence: 1}, watcher.GetCursor())
}

// The scripted replicas send no hints, as if the network withheld them.
func TestR6PeriodicReadDeliversWithoutHints(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{})
	require.NoError(t, err)
	c.requirePut(session, "value")
	page := &wire.ChangePage{}
	page.AppendChange(wire.PagedChange{Kind: wire.ChangeKind_CHANGE_KIND_PUT, Version: 1, Sequence: 1})
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}), allMembers...)
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_OK}), 0, 1) // These hide the change.
	changes, err := watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Change{{Key: testKey, Kind: client.ChangePut, Version: 1, Sequence: 1, Cursor: client.Cursor{Sequence: 1, Offset: 1}}}, changes)
	_, err = watcher.Next(c.newExpiringContext())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, session.GetClient().Close())
	_, err = watcher.Next(c.ctx)
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestR6RateLimitedPeriodicReadDoesNotEndWatch(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{})
	require.NoError(t, err)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for position, read := range replicatest.DecodeReads(request.GetRead()) {
			if read.Query.GetChanges() != nil {
				*reply.GetReadReply().Answers[0].GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED)
			}
		}
		return reply
	}, allMembers...)
	_, err = watcher.Next(c.ctx)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	_, err = session.Watch(c.ctx, testKey, client.WatchOptions{})
	require.ErrorIs(t, err, client.ErrRateLimited)

	c.requirePut(session, "value")
	page := &wire.ChangePage{}
	page.AppendChange(wire.PagedChange{Kind: wire.ChangeKind_CHANGE_KIND_PUT, Version: 1, Sequence: 1})
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}), allMembers...)
	changes, err := watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Len(t, changes, 1)
}

func TestCursorTextRoundTrips(t *testing.T) {
	var cursor client.Cursor
	require.NoError(t, cursor.UnmarshalText([]byte("1042.7")))
	require.Equal(t, "1042.7", cursor.String())
	for _, text := range []string{"", "1042", "0.0", "1.-1", "1.2.3", "1.4294967296"} {
		require.ErrorIs(t, cursor.UnmarshalText([]byte(text)), client.ErrInvalid, text)
	}
}

func TestR6EmptyWatchResultRepeatsLastPage(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	var watchers [2]*client.Watcher
	for index := range watchers {
		var err error
		watchers[index], err = session.Watch(c.ctx, testKey, client.WatchOptions{})
		require.NoError(t, err)
	}
	page := &wire.ChangePage{}
	page.AppendChange(wire.PagedChange{Kind: wire.ChangeKind_CHANGE_KIND_PUT, Version: 1, Sequence: 1})
	c.requirePut(session, "value")
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}), allMembers...)
	for _, watcher := range watchers {
		changes, err := watcher.Next(c.ctx)
		require.NoError(t, err)
		require.Equal(t, []client.Change{{Key: testKey, Kind: client.ChangePut, Version: 1, Sequence: 1, Cursor: client.Cursor{Sequence: 1, Offset: 1}}}, changes)
	}
}

// The scripted replicas send no hints.
func TestR6SecretWatcherDeliversWithoutHints(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "first")
	watcher, err := session.WatchSecret(c.ctx, testKey)
	require.NoError(t, err)
	secret, err := watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Equal(t, "first", string(secret.Value))
	c.requirePut(session, "second")
	c.SetScript(buildChangeScript(func() wire.Code { return wire.Code_CODE_OK }), allMembers...)
	secret, err = watcher.Next(c.ctx)
	require.NoError(t, err)
	require.Equal(t, "second", string(secret.Value))
	watcher.Close()
	_, err = watcher.Next(c.ctx)
	require.ErrorIs(t, err, client.ErrClosed)
}
