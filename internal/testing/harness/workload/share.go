package workload

import (
	"errors"
	"fmt"
	"slices"
)

// isClientAction reports whether a client applies the action. The others act on one machine's processes.
func (f *Fault) isClientAction() bool {
	return f.Action == RotateAll || f.Action == Revoke || f.Action == ByzantineClient
}

// CheckSeparateMachines returns an error if a fault needs one harness process that controls all replicas.
func (w *Workload) CheckSeparateMachines() error {
	if w.IsFleet() {
		return w.checkExternalFaults()
	}
	if w.IsSoak || w.Saturation != nil || w.RewriteWorkerCount > 0 {
		return errors.New("saturation, rewrite_worker_count or is_soak is not supported on separate machines")
	}
	for index, fault := range w.Faults {
		switch {
		case slices.Contains([]Action{Partition, Heal, Proxy, ClientFlood, Throttle}, fault.Action):
			return fmt.Errorf("faults[%d]: action %q is not supported on separate machines", index, fault.Action)
		case !fault.isClientAction() && (fault.Target == nil || fault.Target.Role == RoleBackup || fault.Target.Role == RoleNextPrimary):
			// No machine knows which backups have an active fault.
			return fmt.Errorf("faults[%d]: on separate machines the target of %q is %q, %q or replica indexes", index, fault.Action, RoleAll, RolePrimary)
		case fault.Action == RollingRestart && fault.Target.Role != RolePrimary && len(fault.Target.Indexes) != 1:
			// The targets would all find it safe to stop at the same time.
			return fmt.Errorf("faults[%d]: on separate machines each %q has one target", index, fault.Action)
		}
	}
	return nil
}

// BuildGeneratorShare returns what one of machineCount generator machines runs: an equal part of the
// rates, sessions and hosts, on all keys. Machine 0 also applies the client actions.
func (w *Workload) BuildGeneratorShare(machine, machineCount int) *Workload {
	divideCount := func(count int) int { return (count + machineCount - 1) / machineCount }
	share := *w
	share.SessionCount, share.HostCount = divideCount(w.SessionCount), new(divideCount(*w.HostCount))
	share.Phases = slices.Clone(w.Phases)
	for index := range share.Phases {
		phase := &share.Phases[index]
		phase.Rate, phase.EndRate = phase.Rate/float64(machineCount), new(*phase.EndRate/float64(machineCount))
		phase.WatcherCount = divideCount(phase.WatcherCount)
		if count := phase.Sessions.HotKeyCount; count != nil {
			phase.Sessions = new(*phase.Sessions)
			phase.Sessions.HotKeyCount = new(divideCount(*count))
		}
	}
	share.Faults = slices.DeleteFunc(slices.Clone(w.Faults), func(fault Fault) bool { return machine != 0 || !fault.isClientAction() })
	return &share
}

// BuildReplicaShare returns the workload with only the faults of one replica's machine, and those of
// the primary. It requires that CheckSeparateMachines has passed.
func (w *Workload) BuildReplicaShare(replica int) *Workload {
	share := *w
	share.Faults = nil
	for _, fault := range w.Faults {
		switch {
		case fault.isClientAction():
		case fault.Target.Role == RolePrimary:
			share.Faults = append(share.Faults, fault)
		case fault.Target.Role == RoleAll || slices.Contains(fault.Target.Indexes, replica):
			fault.Target = &Target{Indexes: []int{replica}}
			share.Faults = append(share.Faults, fault)
		}
	}
	return &share
}
