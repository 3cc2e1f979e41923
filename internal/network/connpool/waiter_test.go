package connpool

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLastWokenCallerDispatchesDeferredStarts(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	cluster := pkitest.NewCluster(pkitest.Options{})
	addresses := map[string]string{}
	for _, company := range cluster.Companies {
		addresses[company.Name] = listener.Addr().String()
	}
	pool := NewPool(Config{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList, Addresses: addresses})
	defer pool.Close()

	driver := getHostLock(pool)
	woken := acquireWaiter(t.Context())
	driver.wokenCount.Add(1)
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 2)
	now := driver.lockHost()
	go func() { results <- driver.unlockAndWait(now, woken, nil) }()
	go func() {
		_, err := pool.NewSession(cluster.Companies[0].Operator.Credential).ReadAll(ctx, []*wire.Query{wire.NewGetQuery("a", 0), wire.NewGetQuery("b", 0)})
		results <- err
	}()
	require.Eventually(t, func() bool { return pool.GetStatistics().ReadCount == 2 }, time.Minute, time.Millisecond)
	require.True(t, driver.hasDeferredStarts.Load())

	woken.completion <- struct{}{}
	require.NoError(t, <-results)
	require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	conn, err := listener.Accept()
	require.NoError(t, err, "the reads caused no dial")
	defer conn.Close()
	cancel()
	require.ErrorIs(t, <-results, ErrNoQuorum)
}
