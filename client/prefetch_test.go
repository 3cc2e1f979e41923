package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
)

func TestPrefetchDoesNotWaitForSilentMember(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	c.SetScript(replicatest.DropReplies, 3)
	ctx, cancel := context.WithTimeout(c.ctx, 2900*time.Millisecond)
	defer cancel()
	require.NoError(t, session.Prefetch(ctx))
}
