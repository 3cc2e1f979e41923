package connpool

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

// openDisconnectedSession returns a session whose dials fail without using the network.
func openDisconnectedSession(t *testing.T) *Session {
	cluster, addresses := pkitest.NewCluster(pkitest.Options{}), map[string]string{}
	for _, company := range cluster.Companies {
		addresses[company.Name] = "invalid address"
	}
	pool := NewPool(Config{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList, Addresses: addresses})
	t.Cleanup(pool.Close)
	return pool.NewSession(cluster.Companies[0].Operator.Credential)
}

func TestOperationThatCompletesAtItsStartLeavesNoCompletionBehind(t *testing.T) {
	session := openDisconnectedSession(t)
	driver := getHostLock(session.pool)
	driver.wokenCount.Add(1) // Another caller has yet to run, so starts are deferred.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := session.runProbe(ctx)
	require.ErrorIs(t, err, hostapi.ErrProbeUnsettled)
	require.EqualValues(t, 1, driver.wokenCount.Load())
}

// getHostLock returns the lock that the pool's driver embeds.
func getHostLock(pool *Pool) *hostLock {
	return &pool.driver.hostLock
}
