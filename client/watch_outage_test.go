package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPendingReadOfSecretWatcherEndsWithOutageOrClose(t *testing.T) {
	t.Parallel()
	for shouldClose, expectedErr := range map[bool]error{false: client.ErrNoQuorum, true: client.ErrClosed} {
		c := startCluster(t)
		session := c.openOperator(0)
		c.requirePut(session, "value")
		watcher, err := session.WatchSecret(c.ctx, testKey)
		require.NoError(t, err)
		startClose := sync.OnceFunc(func() { go watcher.Close() })
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if request.GetRead() == nil && request.GetWatchCheck() == nil {
				return reply
			}
			if shouldClose {
				startClose()
			}
			return nil
		}, allMembers...)
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		t.Cleanup(cancel)
		_, err = watcher.Next(ctx)
		require.NoError(t, ctx.Err(), "Next has ended only with its context")
		require.ErrorIs(t, err, expectedErr)
	}
}
