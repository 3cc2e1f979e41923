package fault

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Cluster is what faults act on. Replicas are numbered from 0.
type Cluster interface {
	GetPrimary(ctx context.Context) (int, error)
	// KillReplica returns when the process has exited.
	KillReplica(replica int) error
	StartReplica(replica int) error
	// EraseReplica deletes the data directory of a replica that is not running.
	EraseReplica(replica int) error
	PauseReplica(replica int) error
	ResumeReplica(replica int) error
	// RotateKeys returns when the replica's new keys are in force.
	RotateKeys(ctx context.Context, replica int) error
	// RevokeKey returns when another company's revocation of the replica's active key is saved.
	RevokeKey(ctx context.Context, replica int) error
}

// condition is a lasting fault of one replica.
type condition int

const (
	stopped condition = iota
	paused
	byzantineReplica
	byzantineClient
	issuerStopped
	intercepted
	slowDisk
	conditionCount
)

// step acts on one replica and returns the number of effects that it had.
type step func(ctx context.Context, injector *Injector, replica int) (effectCount int, err error)

// action is one row of the action table.
type action struct {
	apply step
	// undo runs after the fault's duration, or at the end of the last phase. Its effects are added to
	// the fault's, which suits actions that count messages while they are active.
	undo step
	// condition is the one that undo ends. Undo is omitted if another fault has ended or renewed it.
	condition condition
	// defaultStep replaces apply, on every replica, if the fault has no target.
	defaultStep step
	// isAsynchronous marks an action that waits for the cluster. It runs concurrently on its targets,
	// delays no later fault, and must not access the replicas' conditions.
	isAsynchronous bool
	// applyToAll and undoOnAll replace apply and undo in an action that takes all targets at once.
	applyToAll func(injector *Injector, fault workload.Fault, record *Record) error
	undoOnAll  func(injector *Injector, record *Record) error
}

var actions = map[workload.Action]action{
	workload.Kill:      {apply: killReplica, undo: omitEffects(startReplica), condition: stopped},
	workload.Wipe:      {apply: wipeReplica, undo: omitEffects(startReplica), condition: stopped},
	workload.Restart:   {apply: restartReplica, defaultStep: startReplica},
	workload.Pause:     {apply: pauseReplica, undo: omitEffects(resumeReplica), condition: paused},
	workload.Resume:    {apply: resumeReplica, defaultStep: resumeReplica},
	workload.RotateAll: {defaultStep: rotateKeys, isAsynchronous: true},
	workload.Partition: networkAction,
	workload.Proxy:     networkAction,
	workload.Heal:      {apply: healReplica, defaultStep: healReplica},
	workload.Revoke:    {apply: revokeKey, isAsynchronous: true},

	workload.Byzantine:       newModeAction(byzantineReplica, ByzantineCluster.SetReplicaMode),
	workload.ByzantineClient: newModeAction(byzantineClient, ByzantineCluster.SetClientMode),
	workload.ClientFlood:     newChildAction(Flooder.StartFlood),
	workload.Throttle:        newChildAction(startThrottle),
	workload.RollingRestart:  {apply: restartGracefully},
	workload.KillIssuer:      {apply: killIssuer, undo: startIssuer, condition: issuerStopped},

	workload.SiteLoss: newSiteLossAction(),
	workload.Link:     newChildAction(SiteCluster.ImpairLink),
	workload.SlowDisk: {apply: slowDownDisk, undo: restoreDisk, condition: slowDisk},

	workload.KillGateway:      newChildAction(GatewayCluster.KillGateway),
	workload.ByzantineGateway: newChildAction(GatewayCluster.StartByzantineGateway),
}

func countEffect(err error) (int, error) {
	if errors.Is(err, ErrOtherMachine) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return 1, nil
}

func omitEffects(original step) step {
	return func(ctx context.Context, injector *Injector, replica int) (int, error) {
		_, err := original(ctx, injector, replica)
		return 0, err
	}
}

func killReplica(_ context.Context, injector *Injector, replica int) (int, error) {
	if injector.causes[replica][stopped] != nil {
		return 0, nil
	}
	injector.causes[replica][stopped], injector.causes[replica][paused] = injector.current, nil
	return countEffect(injector.cluster.KillReplica(replica))
}

func wipeReplica(ctx context.Context, injector *Injector, replica int) (int, error) {
	if _, err := killReplica(ctx, injector, replica); err != nil {
		return 0, err
	}
	injector.causes[replica][stopped] = injector.current
	return countEffect(injector.cluster.EraseReplica(replica))
}

func startReplica(_ context.Context, injector *Injector, replica int) (int, error) {
	if injector.causes[replica][stopped] == nil {
		return 0, nil
	}
	injector.causes[replica][stopped] = nil
	return countEffect(injector.cluster.StartReplica(replica))
}

func restartReplica(ctx context.Context, injector *Injector, replica int) (int, error) {
	if _, err := killReplica(ctx, injector, replica); err != nil {
		return 0, err
	}
	return startReplica(ctx, injector, replica)
}

func pauseReplica(_ context.Context, injector *Injector, replica int) (int, error) {
	if injector.causes[replica][stopped] != nil || injector.causes[replica][paused] != nil {
		return 0, nil
	}
	injector.causes[replica][paused] = injector.current
	return countEffect(injector.cluster.PauseReplica(replica))
}

func resumeReplica(_ context.Context, injector *Injector, replica int) (int, error) {
	if injector.causes[replica][paused] == nil {
		return 0, nil
	}
	injector.causes[replica][paused] = nil
	return countEffect(injector.cluster.ResumeReplica(replica))
}

func rotateKeys(ctx context.Context, injector *Injector, replica int) (int, error) {
	return countEffect(injector.cluster.RotateKeys(ctx, replica))
}

func revokeKey(ctx context.Context, injector *Injector, replica int) (int, error) {
	return countEffect(injector.cluster.RevokeKey(ctx, replica))
}
