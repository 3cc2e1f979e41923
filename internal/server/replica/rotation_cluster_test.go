package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestReadsAreCurrentAcrossRotations(t *testing.T) {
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
	require.Zero(t, c.session.GetClient().GetStatistics().ForgedRecordCount)
}
