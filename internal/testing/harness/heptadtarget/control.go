package heptadtarget

import (
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

// Control applies faults to a provisioned cluster and audits it. It has no hosts, and starts no process by itself.
type Control struct {
	*system
	Cluster *devcluster.Cluster
}

// AttachControl returns the control of the cluster in l.ClusterDirectory. dial may be nil.
func (l *Launcher) AttachControl(environment runner.Environment, dial DialFromReplica) (*Control, error) {
	attached := &system{Environment: environment, dialFromReplica: dial, handshakeCounts: map[incarnation]uint64{}}
	var err error
	if attached.cluster, err = devcluster.Attach(attached.buildClusterOptions(l.ClusterDirectory, l.Binary), 0); err != nil {
		return nil, err
	}
	if err := attached.openOperators(); err != nil {
		return nil, errors.Join(err, errors.Join(attached.Close()...))
	}
	return &Control{attached, attached.cluster}, nil
}

// ConfigureReplica applies the workload's settings to a replica before its first start.
func (c *Control) ConfigureReplica(replica int) error { return c.configureReplica(replica) }

// AddReceipts adds writes to those of the next AuditReceipts.
func (c *Control) AddReceipts(writes []checker.SavedWrite) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.savedWrites = append(c.savedWrites, writes)
}

// ReadPrimary returns the index of the primary, or false unless a quorum serves.
func (c *Control) ReadPrimary(ctx context.Context) (int, bool) {
	status, err := c.readStatus(ctx)
	return slices.Index(c.GetCompanies(), status.Primary), err == nil && status.HasQuorum
}
