package replica_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

func TestCheckpointThatWaitsForAuditSpoolReportsFullDisk(t *testing.T) {
	c := startCluster(t, time.Hour)
	var isFull atomic.Bool
	c.restartReplicas(func(operation errorfs.Op) error {
		if isFull.Load() && strings.Contains(operation.Path, "/audit") && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})
	isFull.Store(true)
	for range 34 { // A checkpoint falls due after 32 MiB.
		_, err := c.session.Put(c.ctx, "org1/default/large", make([]byte, 1<<20))
		require.NoError(t, err)
	}
	c.waitForMember(0, func(status client.MemberStatus) bool { return status.IsDiskFull })
	isFull.Store(false)
	c.waitForMember(0, func(status client.MemberStatus) bool { return status.CheckHealthy() == nil })
}
