package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
)

func TestR8ClusterRelaysReadsAcrossRotations(t *testing.T) {
	c := startCluster(t, 3*time.Second)
	c.requireRoundTrip("0")
	var savedVersion atomic.Uint64
	var readers errgroup.Group
	end := time.Now().Add(2 * c.RotationInterval)
	for range 4 {
		readers.Go(func() error {
			for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
				minimum := savedVersion.Load()
				secret, err := c.session.Get(c.ctx, "org1/default/key")
				if err != nil {
					return err
				}
				if secret.Version < minimum || string(secret.Value) != fmt.Sprint(secret.Version-1) {
					return fmt.Errorf("version=%d value=%s, expected at least version %d", secret.Version, secret.Value, minimum)
				}
			}
			return nil
		})
	}
	for version := uint64(2); time.Now().Before(end); version++ {
		c.requireRoundTrip(fmt.Sprint(version - 1))
		savedVersion.Store(version)
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(t, readers.Wait())
	require.Zero(t, c.session.GetClient().GetStatistics().ForgedRelayedAnswerCount)

	status, err := c.session.GetStatus(c.ctx)
	require.NoError(t, err)
	sumCounter := func(members []client.MemberStatus, name string) (sum uint64) {
		for _, member := range members {
			sum += member.Counters[name]
		}
		return sum
	}
	require.Positive(t, sumCounter(status.Members, "relay.answered_reads"))
	require.Zero(t, sumCounter(status.Members, "rejected.R8"))
}
