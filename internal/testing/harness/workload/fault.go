package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Action is the type of a fault.
type Action string

// The values of Fault.Action.
const (
	Kill    Action = "kill"
	Restart Action = "restart"
	// Wipe sends SIGKILL and erases the data directory.
	Wipe   Action = "wipe"
	Pause  Action = "pause"
	Resume Action = "resume"
	// Partition cuts the targets, as a group, from the other replicas. In a fleet, a company's first issuer and
	// gateway share its replica's address.
	Partition Action = "partition"
	// Heal ends Partition and Proxy faults.
	Heal Action = "heal"
	// RotateAll makes every company request a rotation.
	RotateAll Action = "rotate_all"
	// Revoke makes the next company revoke the target's active key.
	Revoke    Action = "revoke"
	Byzantine Action = "byzantine"
	Proxy     Action = "proxy"

	// RollingRestart sends each target in turn SIGTERM once it is safe to stop, and starts it again. Later faults wait
	// until it is healthy.
	RollingRestart Action = "rolling_restart"
)

// The values of Target.Role.
const (
	RolePrimary = "primary"
	// RoleNextPrimary is the primary of the next view.
	RoleNextPrimary = "next_primary"
	RoleBackup      = "backup"
	RoleAll         = "all"
)

// Fault is one scheduled fault.
type Fault struct {
	At       *Duration `json:"at"`
	Action   Action    `json:"action"`
	Target   *Target   `json:"target"`
	Mode     string    `json:"mode"`
	Duration *Duration `json:"duration"`
	// MoveDuration is the time over which the hosts of a lost site restart elsewhere.
	MoveDuration *Duration `json:"move_duration"`
	// HostCount extends a partition or proxy fault to the first HostCount client hosts.
	HostCount int `json:"host_count"`
	// A flood has ClientCount clients, which share WorkloadCount identities.
	ClientCount   int `json:"client_count"`
	WorkloadCount int `json:"workload_count"`
}

// Target selects replicas, either by Role or by Indexes.
type Target struct {
	Role    string
	Indexes []int
}

// UnmarshalJSON accepts a role, a replica index or a list of replica indexes.
func (t *Target) UnmarshalJSON(content []byte) error {
	var index int
	if json.Unmarshal(content, &index) == nil {
		t.Indexes = []int{index}
		return nil
	}
	if json.Unmarshal(content, &t.Indexes) == nil && len(t.Indexes) > 0 {
		return nil
	}
	if json.Unmarshal(content, &t.Role) == nil && slices.Contains([]string{RolePrimary, RoleNextPrimary, RoleBackup, RoleAll}, t.Role) {
		return nil
	}
	return fmt.Errorf("target is %s, expected primary, next_primary, backup, all, a replica index or a list of indexes", content)
}

type actionSyntax struct {
	requiresTarget bool
	forbidsTarget  bool
	allowsDuration bool
	modes          []string
}

var actionSyntaxes = map[Action]actionSyntax{
	Kill:      {requiresTarget: true, allowsDuration: true},
	Restart:   {},
	Wipe:      {requiresTarget: true, allowsDuration: true},
	Pause:     {requiresTarget: true, allowsDuration: true},
	Resume:    {},
	Partition: {requiresTarget: true, allowsDuration: true, modes: PartitionModes},
	Heal:      {},
	RotateAll: {forbidsTarget: true},
	Revoke:    {requiresTarget: true},
	Byzantine: {requiresTarget: true, allowsDuration: true, modes: ByzantineModes},
	Proxy:     {requiresTarget: true, allowsDuration: true, modes: ProxyModes},

	ByzantineClient: {requiresTarget: true, allowsDuration: true, modes: ByzantineClientModes},
	ClientFlood:     {requiresTarget: true, allowsDuration: true, modes: FloodModes},
	Throttle:        {requiresTarget: true, allowsDuration: true},
	RollingRestart:  {requiresTarget: true},
	KillIssuer:      {requiresTarget: true, allowsDuration: true},

	SiteLoss:         {requiresTarget: true, allowsDuration: true},
	Link:             {requiresTarget: true, allowsDuration: true, modes: []string{ModeLoss, ModeBandwidth}},
	SlowDisk:         {requiresTarget: true, allowsDuration: true},
	KillGateway:      {requiresTarget: true, allowsDuration: true},
	ByzantineGateway: {requiresTarget: true, allowsDuration: true, modes: append([]string{""}, ByzantineGatewayModes...)},
}

func (f *Fault) validate(replicaCount int, runDuration time.Duration) error {
	if err := getFirstError(f.validateHostCount(), f.validateFloodCounts()); err != nil {
		return err
	}
	syntax, isKnown := actionSyntaxes[f.Action]
	switch {
	case !isKnown:
		return fmt.Errorf("action %q is unknown", f.Action)
	case f.At == nil || f.At.Duration < 0 || f.At.Duration >= runDuration:
		return fmt.Errorf("at must be set, and within the %v of the phases", runDuration)
	case f.Target == nil && syntax.requiresTarget:
		return fmt.Errorf("action %q requires a target", f.Action)
	case f.Target != nil && syntax.forbidsTarget:
		return fmt.Errorf("action %q takes no target", f.Action)
	case f.Duration != nil && !syntax.allowsDuration:
		return fmt.Errorf("action %q takes no duration", f.Action)
	case f.Duration != nil && f.Duration.Duration <= 0:
		return errors.New("duration must be positive")
	case (f.MoveDuration != nil) != (f.Action == SiteLoss):
		return fmt.Errorf("move_duration must be set for %q, and only for that action", SiteLoss)
	case f.MoveDuration != nil && f.MoveDuration.Duration < 0:
		return errors.New("move_duration must not be negative")
	case syntax.modes == nil && f.Mode != "":
		return fmt.Errorf("action %q takes no mode", f.Action)
	case syntax.modes != nil && !slices.Contains(syntax.modes, f.Mode):
		return fmt.Errorf("mode is %q, expected one of %q", f.Mode, syntax.modes)
	case f.Target == nil:
		return nil
	}
	for position, index := range f.Target.Indexes {
		if index < 0 || index >= replicaCount || slices.Contains(f.Target.Indexes[:position], index) {
			return fmt.Errorf("target index %d is repeated or outside [0, %d)", index, replicaCount)
		}
	}
	return nil
}
