package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// NetworkCluster is a Cluster that supports the actions partition, heal and proxy.
type NetworkCluster interface {
	StartNetworkFault(id int, fault proxy.Fault) error
	EndNetworkFault(id int) (proxy.Outcome, error)
}

// networkAction acts on all its targets at once, since they stay connected to each other.
var networkAction = action{applyToAll: startNetworkFault, undoOnAll: endNetworkFault}

func startNetworkFault(injector *Injector, fault workload.Fault, record *Record) error {
	cluster, isSupported := injector.cluster.(NetworkCluster)
	if !isSupported {
		return errors.New("the system under test has no proxy")
	}
	if err := cluster.StartNetworkFault(len(injector.networkFaults), proxy.Fault{Mode: fault.Mode, Targets: record.Targets, HostCount: fault.HostCount}); err != nil {
		return err
	}
	injector.networkFaults = append(injector.networkFaults, record)
	injector.updateNetworkCauses()
	return nil
}

// endNetworkFault does nothing if the fault has failed to start or was healed.
func endNetworkFault(injector *Injector, record *Record) error {
	id := slices.Index(injector.networkFaults, record)
	if id < 0 {
		return nil
	}
	injector.networkFaults[id] = nil
	injector.updateNetworkCauses()
	outcome, err := injector.cluster.(NetworkCluster).EndNetworkFault(id)
	injector.addEffects(record, outcome.EffectCount, outcome.Details)
	if outcome.ForgedExecutionCount > 0 {
		return fmt.Errorf("a replica among %v executed a forged block", record.Targets)
	}
	return err
}

// healReplica ends every partition and proxy fault that has the replica among its targets.
func healReplica(_ context.Context, injector *Injector, replica int) (effectCount int, err error) {
	for _, record := range injector.networkFaults {
		if record != nil && slices.Contains(record.Targets, replica) {
			effectCount, err = effectCount+1, errors.Join(err, endNetworkFault(injector, record))
		}
	}
	return effectCount, err
}

func (i *Injector) updateNetworkCauses() {
	for replica := range i.causes {
		i.causes[replica][intercepted] = nil
		for _, record := range i.networkFaults {
			if record != nil && slices.Contains(record.Targets, replica) {
				i.causes[replica][intercepted] = record
			}
		}
	}
}
