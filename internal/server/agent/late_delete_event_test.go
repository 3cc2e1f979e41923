package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestDeleteOfCurrentVersionKeepsItsEventTypeAfterLaterPut(t *testing.T) {
	change := client.Change{Kind: client.ChangeDelete, Version: 1}
	require.Equal(t, "data-delete", classifyChange(change, client.KeyMetadata{CurrentVersion: 1}).name)
	// The feed reads the metadata after the change, so it can include a later put.
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, "data-delete", classifyChange(change, client.KeyMetadata{CurrentVersion: 2}).name)
	})
}

// A deleted namespace answers ErrNotFound even if its watch has undelivered purges.
func TestSubscriptionEndsIfWatchedNamespaceIsDeleted(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	watch := &feedWatch{}
	feed := &changeFeed{cancel: cancel, watches: map[string]*feedWatch{watch.target: watch}}
	feed.handleWatchEnd(watch, client.ErrNotFound)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Error(t, context.Cause(ctx)) })
}
