package replica_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/replica"
)

func (c *testCluster) waitForMember(member int, isMet func(client.MemberStatus) bool) {
	c.t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := c.session.GetStatus(c.ctx)
		require.NoError(c.t, err)
		if isMet(status.Members[member]) {
			return
		}
		require.NoError(c.t, c.ctx.Err(), "%+v", status.Members[member])
	}
}

func TestStatusShowsFullDiskAndOverdueKeys(t *testing.T) {
	const member = 3
	c := startCluster(t, 3*time.Second)
	require.NoError(t, c.replicas[member].stop())
	c.waitForMember(member, func(status client.MemberStatus) bool { return status.IsKeyOverdue && !status.IsReachable })

	var isFull atomic.Bool
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && strings.Contains(operation.Path, "/wal/") && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.startReplica(member, dependencies)
	isHealthy := func(status client.MemberStatus) bool { return status.CheckHealthy() == nil && !status.IsKeyOverdue }
	c.waitForMember(member, isHealthy)
	isFull.Store(true)
	c.waitForMember(member, func(status client.MemberStatus) bool {
		return status.IsDiskFull && strings.Contains(strings.Join(status.Alarms, "\n"), "disk is full")
	})
	isFull.Store(false)
	c.waitForMember(member, isHealthy)
}
