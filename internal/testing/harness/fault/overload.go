package fault

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// The names in Record.Details that the injector and the report read.
const (
	// EffectCountDetail is moved to Record.EffectCount.
	EffectCountDetail = "effects"
	// RevocationMsDetail is absent if the flood's workloads could not be revoked.
	RevocationMsDetail = "revocation_ms"
)

// throttleSliceDuration is as short as a scheduler's time slice, and far below any timeout of a replica.
const throttleSliceDuration = 3 * time.Millisecond

// Flooder is a Cluster that supports the action flood.
type Flooder interface {
	// StartFlood starts the clients of fault in the replica's company. The result revokes their
	// workloads while they still flood, and then stops them.
	StartFlood(replica int, fault workload.Fault) (child.Stop, error)
}

// ProcessCluster is a Cluster that supports the action throttle.
type ProcessCluster interface {
	// GetReplicaPIDs returns each replica's process ID, or 0 if it is stopped.
	GetReplicaPIDs() []int
}

// ThrottleTask stops a process for half of the time. A goroutine of an overloaded generator would resume it late.
var ThrottleTask = child.Task[int]{Subcommand: "throttle", Run: throttleProcess}

func throttleProcess(ctx context.Context, pid int) (map[string]int, error) {
	if pid <= 0 { // Such a signal would go to a process group.
		return nil, fmt.Errorf("pid is %d, expected that of a running replica", pid)
	}
	start, stopCount, stoppedDuration := time.Now(), 0, time.Duration(0)
	sleepFor := func(duration time.Duration) {
		timeout := unix.NsecToTimeval(int64(max(0, duration)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A Go timer can overshoot by a millisecond.
	}
	for ; ctx.Err() == nil; stopCount++ {
		stopTime := time.Now()
		err := syscall.Kill(pid, syscall.SIGSTOP)
		sleepFor(throttleSliceDuration)
		if err := errors.Join(err, syscall.Kill(pid, syscall.SIGCONT)); err != nil {
			return nil, fmt.Errorf("signal process %d: %w", pid, err)
		}
		stoppedDuration += time.Since(stopTime)
		sleepFor(2*stoppedDuration - time.Since(start))
	}
	return map[string]int{EffectCountDetail: stopCount, "stopped_ms": int(stoppedDuration.Milliseconds())}, nil
}

// newChildAction returns an action that runs a child process per target until it is undone.
func newChildAction[Capable any](start func(cluster Capable, replica int, fault workload.Fault) (child.Stop, error)) action {
	return action{
		applyToAll: func(injector *Injector, fault workload.Fault, record *Record) error {
			cluster, isSupported := injector.cluster.(Capable)
			if !isSupported {
				return errUnsupportedAction
			}
			for _, replica := range record.Targets {
				stop, err := start(cluster, replica, fault)
				if err != nil {
					return fmt.Errorf("replica %d: %w", replica, err)
				}
				injector.children[record] = append(injector.children[record], stop)
			}
			return nil
		},
		undoOnAll: (*Injector).stopChildren,
	}
}

func startThrottle(cluster ProcessCluster, replica int, _ workload.Fault) (child.Stop, error) {
	return ThrottleTask.StartProcess(cluster.GetReplicaPIDs()[replica])
}

func (i *Injector) stopChildren(record *Record) (errs error) {
	for _, stop := range i.children[record] {
		details, err := stop()
		effectCount := details[EffectCountDetail]
		delete(details, EffectCountDetail)
		i.addEffects(record, effectCount, details)
		errs = errors.Join(errs, err)
	}
	delete(i.children, record)
	return errs
}
