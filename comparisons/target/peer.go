// Package target implements runner.System for etcd, Vault and the Heptad agent.
package target

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// peer holds what etcd and Vault have in common.
type peer struct{ *localcluster.Cluster }

var errOneMachineOnly = errors.New("this target runs on one machine only")

// CheckMachineFaults returns an error for a fault that the machine of a peer's server would have to apply.
func CheckMachineFaults(definition *workload.Workload) error {
	for index, fault := range definition.Faults {
		if !isKeyFault(fault) {
			return fmt.Errorf("faults[%d]: on separate machines this target does not support the action %s", index, fault.Action)
		}
	}
	return nil
}

func isKeyFault(fault workload.Fault) bool {
	return fault.Action == workload.RotateAll || fault.Action == workload.Revoke
}

// checkMix returns an error for an operation whose answer the target's history check cannot order.
func checkMix(environment runner.Environment, hasTransactions bool) error {
	if environment.Workload.IssuerCount > 0 || environment.Workload.NewProcessPeriod > 0 {
		return errors.New("this target does not support issuer_count or new_process_period")
	}
	for index, phase := range environment.Workload.Phases {
		if mix := phase.Mix; mix.CAS > 0 || mix.Delete > 0 || mix.List > 0 || (mix.Txn > 0 && !hasTransactions) || phase.WatcherCount > 0 || phase.ReconnectFraction > 0 {
			return fmt.Errorf("phases[%d]: this target supports only get and put, and txn on etcd, without watcher_count or reconnect_fraction", index)
		}
	}
	return nil
}

// newPeer removes the workload's rotations and revocations, since a peer has no signing keys.
func newPeer(environment runner.Environment, clusterDirectory string, hasTransactions bool) (peer, error) {
	if environment.Workload.RewriteWorkerCount > 0 {
		return peer{}, errors.New("this target does not support rewrite_worker_count")
	}
	if err := checkMix(environment, hasTransactions); err != nil {
		return peer{}, err
	}
	var faults []workload.Fault
	for index, fault := range environment.Workload.Faults {
		switch {
		case isKeyFault(fault):
			environment.Log.Printf("omit faults[%d] (%s): this target has no signing keys", index, fault.Action)
		case slices.Contains([]workload.Action{workload.Kill, workload.Restart, workload.Pause, workload.Resume}, fault.Action):
			faults = append(faults, fault)
		default:
			return peer{}, fmt.Errorf("faults[%d]: this target does not support the action %s", index, fault.Action)
		}
	}
	environment.Workload.Faults = faults
	cluster, err := localcluster.Open(environment, clusterDirectory)
	return peer{cluster}, err
}

// GetCompanies returns the names of a Heptad cluster of this size, so that the keys are identical.
func (p peer) GetCompanies() (companies []string) {
	for index := range p.Nodes {
		companies = append(companies, fmt.Sprintf("org%d", index+1))
	}
	return companies
}

func (peer) WarmSessions(context.Context, []string) error { return nil }

func (peer) AuditReceipts(context.Context) (int, checker.Violations, error) { return 0, nil, nil }

func (peer) EraseReplica(int) error { return errors.ErrUnsupported }

func (peer) RotateKeys(context.Context, int) error { return errors.ErrUnsupported }

func (peer) RevokeKey(context.Context, int) error { return errors.ErrUnsupported }

// closeAfterError returns system if err is nil, and otherwise stops it.
func closeAfterError(system runner.System, err error) (runner.System, error) {
	if err != nil {
		return nil, errors.Join(err, errors.Join(system.Close()...))
	}
	return system, nil
}
