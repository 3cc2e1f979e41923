// Package fault applies a workload's faults to a cluster on schedule and counts their effects.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// clusterTimeout bounds the search for the primary, and how long a step may outlast the last phase.
const clusterTimeout = 30 * time.Second

// Record is what one fault did.
type Record struct {
	// AtMs is when the fault was applied, which is after its targets were resolved.
	AtMs        float64         `json:"at_ms"`
	Action      workload.Action `json:"action"`
	Mode        string          `json:"mode,omitempty"`
	Targets     []int           `json:"targets"`
	EffectCount int             `json:"effect_count"`
	// IsExternal marks a fault that the operator of a run on separate machines applies, so its effects are not counted.
	IsExternal bool `json:"is_external,omitempty"`
	// ApplyMs is the time until the action had completed on every target.
	ApplyMs float64  `json:"apply_ms"`
	Errors  []string `json:"errors,omitempty"`
	// Details splits EffectCount by kind and adds measurements, summed over the targets.
	Details map[string]int `json:"details,omitempty"`

	// EndMs is when the fault was undone, and RejoinMs the time from then until its targets were healthy.
	EndMs    *float64 `json:"end_ms,omitempty"`
	RejoinMs *float64 `json:"rejoin_ms,omitempty"`
	// The report sets the times from AtMs and from EndMs until requests were on time again.
	RecoveryFromStartMs *float64 `json:"recovery_from_start_ms,omitempty"`
	RecoveryFromEndMs   *float64 `json:"recovery_from_end_ms,omitempty"`
}

// Injector applies the faults of one run.
type Injector struct {
	definition *workload.Workload
	cluster    Cluster
	log        *progress.Log
	random     *rand.Rand
	start      time.Time
	// causes holds, for each replica and condition, the fault that caused it, or nil.
	causes [][conditionCount]*Record
	// current is the fault whose synchronous step is running.
	current *Record
	// networkFaults is indexed by the ID under which the proxy knows a fault. An ended fault is nil.
	networkFaults []*Record
	// children holds what ends each active flood, throttle, site_loss or link.
	children map[*Record][]child.Stop

	// localReplica, if not nil, is the only replica that the injector acts on.
	localReplica *int

	recordMutex       sync.Mutex
	asynchronousSteps sync.WaitGroup
}

// CheckSupport returns an error if the workload has an action that is not in the action table.
func CheckSupport(definition *workload.Workload) error {
	for index, fault := range definition.Faults {
		if _, isSupported := actions[fault.Action]; !isSupported {
			return fmt.Errorf("faults[%d]: action %q is not supported by this version", index, fault.Action)
		}
	}
	return nil
}

// NewInjector returns an injector for a workload that has passed CheckSupport.
func NewInjector(definition *workload.Workload, cluster Cluster, log *progress.Log) *Injector {
	return &Injector{
		definition: definition, cluster: cluster, log: log, random: rand.New(rand.NewPCG(definition.Seed, 0)),
		causes: make([][conditionCount]*Record, definition.ReplicaCount), children: map[*Record][]child.Stop{},
	}
}

type event struct {
	offset     time.Duration
	faultIndex int
	isUndo     bool
}

func (i *Injector) buildEvents() []event {
	// Undo events come first, so that a fault which ends at some offset precedes one that starts there.
	var undos, applications []event
	runDuration := i.definition.GetDuration()
	for index, fault := range i.definition.Faults {
		applications = append(applications, event{offset: fault.At.Duration, faultIndex: index})
		if row := actions[fault.Action]; row.undo != nil || row.undoOnAll != nil {
			duration := runDuration - fault.At.Duration
			if fault.Duration != nil {
				duration = min(duration, fault.Duration.Duration)
			}
			undos = append(undos, event{offset: fault.At.Duration + duration, faultIndex: index, isUndo: true})
		}
	}
	events := slices.Concat(undos, applications)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.offset, b.offset) })
	return events
}

// Run applies each fault at start plus its offset, and returns one record per fault once all have
// been undone or ctx is canceled.
func (i *Injector) Run(ctx context.Context, start time.Time) []Record {
	i.start = start
	records := make([]Record, len(i.definition.Faults))
	// A stopped replica rotates its keys only once it runs again, which may be after the last phase.
	ctx, cancel := context.WithDeadline(ctx, start.Add(i.definition.GetDuration()+clusterTimeout))
	defer cancel()
	defer i.asynchronousSteps.Wait()
	defer func() {
		for record := range i.children {
			i.recordError(record, i.stopChildren(record))
		}
	}()
	for _, next := range i.buildEvents() {
		select {
		case <-ctx.Done():
			return records
		case <-time.After(time.Until(start.Add(next.offset))):
		}
		i.current = &records[next.faultIndex]
		if next.isUndo {
			i.undoFault(ctx, i.current)
		} else {
			i.applyFault(ctx, i.definition.Faults[next.faultIndex], i.current)
		}
	}
	return records
}

// RunOnReplica is Run on the machine of one replica. It omits the faults whose target resolves to another.
func (i *Injector) RunOnReplica(ctx context.Context, start time.Time, replica int) []Record {
	i.localReplica = &replica
	return slices.DeleteFunc(i.Run(ctx, start), func(record Record) bool {
		return record.Action != "" && len(record.Targets) == 0 && len(record.Errors) == 0
	})
}

func (i *Injector) applyFault(ctx context.Context, fault workload.Fault, record *Record) {
	targets, err := i.resolveTargets(ctx, fault.Target)
	if i.localReplica != nil {
		targets = slices.DeleteFunc(slices.Clone(targets), func(replica int) bool { return replica != *i.localReplica })
	}
	applyTime := time.Now()
	*record = Record{AtMs: applyTime.Sub(i.start).Seconds() * 1000, Action: fault.Action, Mode: fault.Mode, Targets: append([]int{}, targets...)}
	if err != nil {
		record.Errors = append(record.Errors, err.Error())
	}
	i.log.Printf("fault: %s on replicas %v", fault.Action, targets)
	row := actions[fault.Action]
	if row.applyToAll != nil {
		i.recordError(record, row.applyToAll(i, fault, record))
		record.ApplyMs = time.Since(applyTime).Seconds() * 1000
		return
	}
	apply := row.apply
	if fault.Target == nil {
		apply = row.defaultStep
	}
	for _, replica := range targets {
		applyToReplica := func() {
			i.runStep(ctx, apply, record, replica)
			i.recordMutex.Lock()
			defer i.recordMutex.Unlock()
			record.ApplyMs = time.Since(applyTime).Seconds() * 1000
		}
		if row.isAsynchronous {
			i.asynchronousSteps.Go(applyToReplica)
		} else {
			applyToReplica()
		}
	}
	if fault.Action == workload.Restart {
		record.EndMs = new(record.AtMs)
		i.measureRejoin(ctx, record)
	}
}

func (i *Injector) undoFault(ctx context.Context, record *Record) {
	row := actions[record.Action]
	i.recordEnd(record)
	defer i.measureRejoin(ctx, record)
	if row.undoOnAll != nil {
		i.log.Printf("fault: undo %s on replicas %v", record.Action, record.Targets)
		i.recordError(record, row.undoOnAll(i, record))
		return
	}
	for _, replica := range record.Targets {
		if i.causes[replica][row.condition] == record {
			i.log.Printf("fault: undo %s on replica %d", record.Action, replica)
			i.runStep(ctx, row.undo, record, replica)
		}
	}
}

func (i *Injector) runStep(ctx context.Context, run step, record *Record, replica int) {
	effectCount, err := run(ctx, i, replica)
	i.recordMutex.Lock()
	defer i.recordMutex.Unlock()
	record.EffectCount += effectCount
	if err != nil && !errors.Is(err, ErrOtherMachine) {
		record.Errors = append(record.Errors, fmt.Sprintf("replica %d: %v", replica, err))
	}
}

func (i *Injector) resolveTargets(ctx context.Context, target *workload.Target) ([]int, error) {
	replicas := make([]int, i.definition.ReplicaCount)
	for index := range replicas {
		replicas[index] = index
	}
	if target == nil || target.Role == workload.RoleAll {
		return replicas, nil
	}
	if target.Role == "" {
		return target.Indexes, nil
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	primary, err := i.cluster.GetPrimary(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the primary: %w", err)
	}
	if target.Role == workload.RolePrimary {
		return []int{primary}, nil
	}
	if target.Role == workload.RoleNextPrimary {
		return []int{(primary + 1) % len(replicas)}, nil
	}
	backups := slices.DeleteFunc(replicas, func(replica int) bool {
		return replica == primary || i.hasActiveFault(replica)
	})
	if len(backups) == 0 {
		return nil, errors.New("every backup has an active fault")
	}
	return []int{backups[i.random.IntN(len(backups))]}, nil
}

func (i *Injector) hasActiveFault(replica int) bool {
	for record := range i.children {
		if record.Action != workload.ClientFlood && slices.Contains(record.Targets, replica) {
			return true
		}
	}
	return i.causes[replica] != [conditionCount]*Record{}
}

func (i *Injector) addEffects(record *Record, effectCount int, details map[string]int) {
	i.recordMutex.Lock()
	defer i.recordMutex.Unlock()
	record.EffectCount += effectCount
	if record.Details == nil {
		record.Details = map[string]int{}
	}
	for name, value := range details {
		record.Details[name] += value
	}
}

func (i *Injector) recordError(record *Record, err error) {
	if err != nil {
		i.recordMutex.Lock()
		defer i.recordMutex.Unlock()
		record.Errors = append(record.Errors, err.Error())
	}
}
