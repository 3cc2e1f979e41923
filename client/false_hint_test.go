package client_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// More than f members give a false hint, as liars of different times do, and are correct afterwards.
func TestR6FalseHintsDoNotStopWatchForGood(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	session := c.openOperator(0)
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{})
	require.NoError(t, err)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetStatus() {
			return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: &wire.Hints{Subscriptions: []uint32{1}, Sequences: []uint64{1 << 60}}}}
		}
		return reply
	}, allMembers...)
	_, err = session.GetStatus(c.newExpiringContext())
	require.NoError(t, err)
	c.SetScript(nil, allMembers...)

	c.requirePut(session, "value")
	page := &wire.ChangePage{}
	page.AppendChange(wire.PagedChange{Kind: wire.ChangeKind_CHANGE_KIND_PUT, Version: 1, Sequence: 1})
	c.SetScript(answerWatchReads(&wire.QueryResult{Code: wire.Code_CODE_OK, Changes: page}), allMembers...)
	changes, err := watcher.Next(c.ctx)
	for errors.Is(err, client.ErrNoQuorum) && c.ctx.Err() == nil {
		changes, err = watcher.Next(c.ctx)
	}
	require.NoError(t, err)
	require.Len(t, changes, 1)
}
