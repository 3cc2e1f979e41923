package endtoend

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

func TestSnapshotTimeoutWaitsForBytesInTransit(t *testing.T) {
	t.Parallel()
	const prefix, keyCount = "org1/default/slow/", 500
	cluster := StartCluster(t, Options{})
	var puts []client.Operation
	for index := range keyCount {
		puts = append(puts, client.NewPut(fmt.Sprint(prefix, index), make([]byte, 3000)))
	}
	_, err := cluster.OpenSession(0).Commit(NewContext(t), puts...)
	require.NoError(t, err)

	network, err := proxy.StartNetwork(t.Context(), cluster.Cluster, 0)
	require.NoError(t, err)
	session := cluster.openNetworkSession(network)
	require.NoError(t, session.Prefetch(NewContext(t), "org1/default"))
	network.SetBandwidth(2_000_000) // One copy of the values takes 6 s.
	snapshot, err := session.ReadSnapshot(t.Context(), prefix, client.SnapshotOptions{RequestTimeout: 5 * time.Second})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, keyCount)
}
