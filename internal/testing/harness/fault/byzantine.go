package fault

import (
	"context"
	"errors"
)

// ByzantineCluster is a Cluster that supports the actions byzantine, byzantine_client and kill_issuer.
type ByzantineCluster interface {
	// SetReplicaMode ends the replica's previous mode and returns what that did. The empty mode is
	// correct behavior.
	SetReplicaMode(ctx context.Context, replica int, mode string) (effectCount int, details map[string]int, err error)
	// SetClientMode is SetReplicaMode for a client of the replica's company.
	SetClientMode(ctx context.Context, replica int, mode string) (effectCount int, details map[string]int, err error)
	KillIssuer(replica int) error
	StartIssuer(replica int) error
}

var errUnsupportedAction = errors.New("the system under test does not support this action")

type modeSetter func(cluster ByzantineCluster, ctx context.Context, replica int, mode string) (int, map[string]int, error)

// newModeAction returns an action that switches a mode on, in place of any earlier one, and off.
func newModeAction(state condition, setMode modeSetter) action {
	switchMode := func(ctx context.Context, injector *Injector, replica int, cause *Record, mode string) (int, error) {
		cluster, isSupported := injector.cluster.(ByzantineCluster)
		if !isSupported {
			return 0, errUnsupportedAction
		}
		previous := injector.causes[replica][state]
		injector.causes[replica][state] = cause
		effectCount, details, err := setMode(cluster, ctx, replica, mode)
		if previous != nil {
			injector.addEffects(previous, effectCount, details)
		}
		return 0, err
	}
	return action{
		condition: state,
		apply: func(ctx context.Context, injector *Injector, replica int) (int, error) {
			return switchMode(ctx, injector, replica, injector.current, injector.current.Mode)
		},
		undo: func(ctx context.Context, injector *Injector, replica int) (int, error) {
			return switchMode(ctx, injector, replica, nil, "")
		},
	}
}

func killIssuer(_ context.Context, injector *Injector, replica int) (int, error) {
	cluster, isSupported := injector.cluster.(ByzantineCluster)
	if !isSupported {
		return 0, errUnsupportedAction
	}
	if injector.causes[replica][issuerStopped] != nil {
		return 0, nil
	}
	injector.causes[replica][issuerStopped] = injector.current
	return countEffect(cluster.KillIssuer(replica))
}

// startIssuer runs only after killIssuer has accepted the cluster.
func startIssuer(_ context.Context, injector *Injector, replica int) (int, error) {
	injector.causes[replica][issuerStopped] = nil
	return 0, injector.cluster.(ByzantineCluster).StartIssuer(replica)
}
