package endtoend

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

const (
	linkRoundTrip    = 50 * time.Millisecond
	missedValueCount = 40
)

// limitedCluster has org1's operator on a host behind the network. Its statuses bypass the network.
type limitedCluster struct {
	*Cluster
	network       *proxy.Network
	host          *client.Session
	bitsPerSecond int
}

// openNetworkSession makes org1's operator use the host's links from now on.
func (c *Cluster) openNetworkSession(network *proxy.Network) *client.Session {
	settings, err := config.LoadClient(c.Companies[0].ClientConfigPath)
	require.NoError(c.t, err)
	settings.DialAddresses = network.HostAddresses
	require.NoError(c.t, config.Save(c.Companies[0].ClientConfigPath, settings))
	return c.OpenSession(0)
}

func startLimitedCluster(b *testing.B, bitsPerSecond int) *limitedCluster {
	c := &limitedCluster{Cluster: StartCluster(b, Options{}), bitsPerSecond: bitsPerSecond}
	var err error
	c.network, err = proxy.StartNetwork(b.Context(), c.Cluster.Cluster, linkRoundTrip)
	require.NoError(b, err)
	c.KillReplicas(AllMembers...)
	c.StartReplicas(AllMembers...)
	c.WaitUntilServing(AllMembers...)
	c.host = c.openNetworkSession(c.network)
	PutValue(b, c.host, "org1/default/small", nil)
	time.Sleep(5 * time.Second) // Behind a proxy, a link adds its stripes after 20 probes.
	return c
}

// measureTransfer fails if run takes more than three times what byteCount needs on one link, plus 5 s, or changes the view.
func (c *limitedCluster) measureTransfer(b *testing.B, byteCount int, run func(ctx context.Context) error) {
	limit := 3*time.Duration(8*byteCount)*time.Second/time.Duration(c.bitsPerSecond) + 5*time.Second
	ctx, cancel := context.WithTimeout(b.Context(), 2*limit)
	defer cancel()
	c.network.SetBandwidth(c.bitsPerSecond)
	view, sentBytes, startTime := c.GetStatus().View, c.network.GetSentBytes(), time.Now()
	err := run(ctx)
	duration := time.Since(startTime)
	time.Sleep(time.Second) // The slowest replicas are still receiving.
	viewCount, trafficMiB := c.GetStatus().View-view, float64(c.network.GetSentBytes()-sentBytes)/(1<<20)
	for unit, value := range map[string]float64{"ns/op": 0, "s": duration.Seconds(), "limit-s": limit.Seconds(), "view-changes": float64(viewCount), "traffic-MiB": trafficMiB} {
		b.ReportMetric(value, unit)
	}
	if err != nil || duration > limit || viewCount > 0 {
		b.Errorf("duration=%s limit=%s view_change_count=%d traffic_mib=%.1f error=%v", duration, limit, viewCount, trafficMiB, err)
	}
}

// putLargeValues saves missedValueCount MiB without a bandwidth limit, and returns the last sequence number.
func (c *limitedCluster) putLargeValues(b *testing.B) (sequence uint64) {
	for index := range missedValueCount {
		sequence = PutValue(b, c.host, fmt.Sprint("org1/default/", index), generateRandomBytes(client.MaxValueBytes)).Receipt.Sequence
	}
	return sequence
}

func measureLargePut(b *testing.B, c *limitedCluster) {
	// The host sends the value to every replica, and then the primary sends its block to the others.
	c.measureTransfer(b, (2*ReplicaCount-1)*client.MaxValueBytes, func(ctx context.Context) error {
		return getError(c.host.Put(ctx, "org1/default/large", generateRandomBytes(client.MaxValueBytes)))
	})
}

func measureLargeGet(b *testing.B, c *limitedCluster) {
	c.WaitUntilExecuted(PutValue(b, c.host, "org1/default/large", generateRandomBytes(client.MaxValueBytes)).Receipt.Sequence, AllMembers...)
	c.measureTransfer(b, client.MaxValueBytes, func(ctx context.Context) error { return getError(c.host.Get(ctx, "org1/default/large")) })
}

func measureCatchUp(b *testing.B, c *limitedCluster) {
	member := c.SelectFromPrimary(ReplicaCount - 1)[0]
	c.KillReplicas(member)
	sequence := c.putLargeValues(b)
	c.measureTransfer(b, missedValueCount*client.MaxValueBytes, func(ctx context.Context) error {
		for c.StartReplicas(member); ctx.Err() == nil && c.GetStatus().Members[member].ExecutedSequence < sequence; {
			time.Sleep(100 * time.Millisecond)
		}
		return ctx.Err()
	})
}

func measureBackup(b *testing.B, c *limitedCluster) {
	c.WaitUntilExecuted(c.putLargeValues(b), AllMembers...)
	c.measureTransfer(b, missedValueCount*client.MaxValueBytes, func(ctx context.Context) error {
		return getError(backup.Create(ctx, c.host, c.Companies[0].TrustPath, filepath.Join(b.TempDir(), "backup"), 10*time.Second, nil))
	})
}

// BenchmarkLimitedLinks gives each replica and the host one full-duplex link. Run it with -benchtime 1x.
func BenchmarkLimitedLinks(b *testing.B) {
	for _, megabitsPerSecond := range []int{100, 50, 10} {
		for _, test := range []struct {
			name    string
			measure func(*testing.B, *limitedCluster)
		}{{"put", measureLargePut}, {"get", measureLargeGet}, {"catch-up", measureCatchUp}, {"backup", measureBackup}} {
			b.Run(fmt.Sprintf("%dMbit/%s", megabitsPerSecond, test.name), func(b *testing.B) {
				test.measure(b, startLimitedCluster(b, megabitsPerSecond*1_000_000))
			})
		}
	}
}
