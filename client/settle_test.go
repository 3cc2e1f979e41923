package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testCluster) openSettlingSession(settleTimeout time.Duration, options client.Options) *client.Session {
	host, err := client.New(c.trust, options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	session, err := host.NewSession(client.SessionConfig{Credential: convertKey(c.Companies[0].Operator), SettleTimeout: settleTimeout, IssuerAddress: c.getIssuerAddress(0)})
	require.NoError(c.t, err)
	return session
}

func TestSettleTimeoutDoesNotApplyBeforeWriteIsSent(t *testing.T) {
	c := startCluster(t)
	silentListener := listenOnLoopback(t)
	defer silentListener.Close()
	address := silentListener.Addr().String()
	addresses := map[string]string{"org1": address, "org2": address, "org3": address}
	startTime := time.Now()
	_, err := c.openSettlingSession(testTimeout/2, client.Options{ReplicaAddresses: addresses}).Purge(c.newExpiringContext(), testKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	require.Less(t, time.Since(startTime), testTimeout/2)
}

func TestSettleTimeoutReplacesContextOnceWriteIsSent(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithCancel(c.ctx)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetWrite() != nil {
			cancel()
		}
		return reply
	}, allMembers...)
	result, err := c.openSettlingSession(testTimeout, client.Options{}).Purge(ctx, testKey)
	require.NotNil(t, result.Receipt, "error=%v", err)

	c.SetScript(replicatest.DropReplies, allMembers...)
	_, err = c.openSettlingSession(expiryTimeout, client.Options{}).Purge(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NoError(t, c.ctx.Err())
}

func TestQueuedWritesOfRefusedSignerAreDenied(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.SetScript(replicatest.RefuseRequests, allMembers...)
	_, err := session.Delete(c.ctx, testKey) // Its later writes each take a frame, so most of them wait.
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	errs := make([]error, 64)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for session.GetClient().GetStatistics().WriteCount <= uint64(len(errs)) && c.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return replicatest.RefuseRequests(request, reply)
	}, allMembers...)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { _, errs[index] = session.Delete(c.ctx, testKey) })
	}
	group.Wait()
	for _, err := range errs {
		require.NotEqual(t, errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrOutcomeUnknown), "error=%v", err)
	}
}

// The host's clock may be 30 s ahead, replicas allow 30 s more beyond the signed deadline, and no write may take effect
// after two minutes.
func TestSignedDeadlineLeavesMarginWithinTwoMinutes(t *testing.T) {
	c := startCluster(t)
	for _, settleTimeout := range []time.Duration{0, time.Hour} {
		result, err := c.openSettlingSession(settleTimeout, client.Options{}).Purge(context.WithoutCancel(c.ctx), testKey)
		require.NotNil(t, result.Receipt, "error=%v", err)
		requests := c.ListExecutedRequests()
		deadline := time.Unix(0, requests[len(requests)-1].Body.DeadlineNs)
		require.WithinRange(t, deadline, time.Now(), time.Now().Add(time.Minute))
	}
}
