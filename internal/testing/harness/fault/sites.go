package fault

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// ErrOtherMachine is a Cluster's answer for a process that another machine runs. It is neither an effect nor a failure.
var ErrOtherMachine = errors.New("another machine runs this process")

// SiteCluster is a Cluster that supports the actions site_loss and link.
type SiteCluster interface {
	// LoseSite silences the site of replica until the result is called.
	LoseSite(replica int, fault workload.Fault) (child.Stop, error)
	// ImpairLink degrades the link of the replica's company until the result is called.
	ImpairLink(replica int, fault workload.Fault) (child.Stop, error)
}

// GatewayCluster is a Cluster that supports the actions kill_gateway and byzantine_gateway. Each acts on the first
// gateway of the replica's company, until its result is called.
type GatewayCluster interface {
	KillGateway(replica int, fault workload.Fault) (child.Stop, error)
	StartByzantineGateway(replica int, fault workload.Fault) (child.Stop, error)
}

// DiskCluster is a Cluster that supports the action slow_disk.
type DiskCluster interface {
	// SetSlowDisk returns the number of syncs that were delayed since its previous call.
	SetSlowDisk(ctx context.Context, replica int, isSlow bool) (syncCount int, err error)
}

// newSiteLossAction returns an action whose record has all replicas of the site as its targets.
func newSiteLossAction() action {
	row := newChildAction(SiteCluster.LoseSite)
	loseSite := row.applyToAll
	row.applyToAll = func(injector *Injector, fault workload.Fault, record *Record) error {
		err := loseSite(injector, fault, record)
		if definition := injector.definition; len(record.Targets) > 0 {
			record.Targets = definition.Sites[definition.FindHomeSite(record.Targets[0])].Replicas
		}
		return err
	}
	return row
}

func slowDownDisk(ctx context.Context, injector *Injector, replica int) (int, error) {
	return setDiskCause(ctx, injector, replica, injector.current)
}

func restoreDisk(ctx context.Context, injector *Injector, replica int) (int, error) {
	return setDiskCause(ctx, injector, replica, nil)
}

func setDiskCause(ctx context.Context, injector *Injector, replica int, cause *Record) (int, error) {
	cluster, isSupported := injector.cluster.(DiskCluster)
	if !isSupported {
		return 0, errUnsupportedAction
	}
	injector.causes[replica][slowDisk] = cause
	return cluster.SetSlowDisk(ctx, replica, cause != nil)
}
