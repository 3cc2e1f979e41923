package generator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	watchWorkerCount = 64
	// A watcher that is stopped must reach the last answered write within drainTimeout.
	drainTimeout      = time.Minute
	drainPollInterval = 250 * time.Millisecond
)

// ErrWatchEnded marks an error after which a Watcher delivers nothing more.
var ErrWatchEnded = errors.New("the watch has ended")

// WatchTarget is a Target that supports watcher_count.
type WatchTarget interface {
	// Watch follows key from now on. ctx bounds only the start.
	Watch(ctx context.Context, session int, key string) (Watcher, error)
}

// Watcher follows one key.
type Watcher interface {
	// Next waits for changes. Each sets Kind, Outcome, Version and Position as a history.Change does.
	// They are valid until the next call.
	Next(ctx context.Context) ([]history.Operation, error)
	// GetSequence returns the last block all of whose changes Next has returned, or that precedes the watch.
	GetSequence() uint64
	Close()
}

// Reconnector is a Target that supports reconnect_fraction.
type Reconnector interface {
	// Reconnect closes one host's connections.
	Reconnect(host int)
}

// CheckSupport returns an error if the workload uses a feature that the target does not have.
func (g *Generator) CheckSupport() error {
	if _, canLimit := g.target.(VersionLimiter); g.definition.MaxVersions > 0 && !canLimit {
		return errors.New("this target does not support max_versions")
	}
	_, canList := g.target.(Lister)
	_, canWatch := g.target.(WatchTarget)
	_, canReconnect := g.target.(Reconnector)
	for index, phase := range g.definition.Phases {
		if phase.Mix.List > 0 && !canList || phase.WatcherCount > 0 && !canWatch || phase.ReconnectFraction > 0 && !canReconnect {
			return fmt.Errorf("phases[%d]: this target does not support mix.list, watcher_count or reconnect_fraction", index)
		}
	}
	return nil
}

// keyChanges holds each change to one key once, however many watchers receive it. The watchers record
// only a digest, since those of a hot key receive millions of changes.
type keyChanges struct {
	mutex   sync.Mutex
	changes []history.Operation // Sorted by position.
}

func (k *keyChanges) addChanges(changes []history.Operation) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	index := 0
	for _, change := range changes {
		if index >= len(k.changes) || k.changes[index].Position != change.Position {
			var isKnown bool
			index, isKnown = slices.BinarySearchFunc(k.changes, change.Position, func(other history.Operation, position history.Position) int {
				return other.Position.Compare(position)
			})
			if !isKnown {
				k.changes = slices.Insert(k.changes, index, change)
			}
		}
		index++
	}
}

// watcherSet is used by one goroutine at a time.
type watcherSet struct {
	random     *rand.Rand
	stops      []context.CancelFunc
	startCount uint64
	byKey      map[uint32]*keyChanges
	goroutines sync.WaitGroup

	unstartedCount atomic.Int64
}

// StartWatchers starts the watchers of the first phase, ahead of the measurement. They end with
// RunSchedule or ctx.
func (g *Generator) StartWatchers(ctx context.Context, log *progress.Log) error {
	startContext, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	return g.resizeWatchers(ctx, startContext, log, &g.definition.Phases[0])
}

// GetUnstartedWatcherCount returns the number of watchers that the target did not start within their phase.
func (g *Generator) GetUnstartedWatcherCount() int { return int(g.watchers.unstartedCount.Load()) }

// resizeWatchers counts the watchers that have not started when startContext ends, and continues without them.
func (g *Generator) resizeWatchers(ctx, startContext context.Context, log *progress.Log, phase *workload.Phase) error {
	set := &g.watchers
	g.stopWatchers(phase.WatcherCount)
	if len(set.stops) == phase.WatcherCount {
		return nil
	}
	drawKey := newPopulation(g.definition.KeyCount).newSampler(phase.ReadKeys, set.random)
	var starts []func() error
	for len(set.stops) < phase.WatcherCount {
		set.startCount++
		watch := history.Operation{Kind: history.Watch, Machine: g.machine, Key: drawKey(), RequestID: uint64(g.machine)<<operationIndexBits | set.startCount}
		if set.byKey[watch.Key] == nil {
			set.byKey[watch.Key] = &keyChanges{}
		}
		// Watchers are spread evenly over the sessions, and so over the hosts.
		session, changes := len(set.stops)*g.definition.SessionCount/phase.WatcherCount, set.byKey[watch.Key]
		running, stop := context.WithCancel(ctx)
		set.stops = append(set.stops, stop)
		starts = append(starts, func() error {
			return retryRefusals(startContext, func() error {
				watch.InvokeNs = g.readClock()
				watcher, err := g.target.(WatchTarget).Watch(startContext, session, g.dataset.BuildKey(watch.Key))
				if err == nil {
					watch.ReturnNs, watch.LastChange = g.readClock(), watcher.GetSequence()
					set.goroutines.Go(func() { g.runWatcher(ctx, running, watcher, watch, changes) })
				}
				return err
			})
		})
	}
	return log.RunTasks(ctx, "start watchers", len(starts), watchWorkerCount, func(_ context.Context, _, index int) error {
		if err := starts[index](); err != nil {
			set.unstartedCount.Add(1)
			g.countError(fmt.Errorf("start a watcher: %w", err))
		}
		return nil
	})
}

func (g *Generator) stopWatchers(remainingCount int) {
	set := &g.watchers
	for len(set.stops) > remainingCount {
		set.stops[len(set.stops)-1]()
		set.stops = set.stops[:len(set.stops)-1]
	}
}

// runWatcher receives changes until running ends, and then those of the writes answered by that time.
func (g *Generator) runWatcher(ctx, running context.Context, watcher Watcher, watch history.Operation, changes *keyChanges) {
	defer watcher.Close()
	var deliveries []history.Operation
	isEnded := false
	receiveChanges := func(ctx context.Context) {
		received, err := watcher.Next(ctx)
		if err != nil && ctx.Err() == nil {
			g.countError(err)
			isEnded = errors.Is(err, ErrWatchEnded)
			retry.SleepFor(ctx, refusalBackoff)
		}
		if len(received) > 0 {
			deliveries = append(deliveries, history.Operation{
				Kind: history.Delivery, Outcome: history.OK, Machine: g.machine, Key: watch.Key, RequestID: watch.RequestID,
				ReturnNs: g.readClock(), Version: uint64(len(received)), WriteID: history.ComputeChangesDigest(received),
			})
			changes.addChanges(received)
		}
	}
	for !isEnded && running.Err() == nil {
		receiveChanges(running)
	}
	<-running.Done()
	watch.Outcome, watch.Position = history.OK, history.GetBlockEnd(g.lastWriteSequence.Load())
	for deadline := time.Now().Add(drainTimeout); !isEnded && ctx.Err() == nil && watcher.GetSequence() < watch.Position.Sequence && time.Now().Before(deadline); {
		pollContext, cancel := context.WithTimeout(ctx, drainPollInterval)
		receiveChanges(pollContext)
		cancel()
	}
	watch.Version = watcher.GetSequence() + 1
	g.observations.appendOperations(append(deliveries, watch)...)
}

// applyPhaseSettings applies watcher_count and reconnect_fraction at the start of each phase, and
// returns at the end of the last.
func (g *Generator) applyPhaseSettings(ctx context.Context, log *progress.Log, start time.Time) error {
	for index := range len(g.definition.Phases) + 1 {
		if !retry.SleepFor(ctx, time.Until(start)) {
			return ctx.Err()
		}
		if index == len(g.definition.Phases) {
			break
		}
		phase, hostCount := &g.definition.Phases[index], *g.definition.HostCount
		if phase.ReconnectFraction > 0 {
			for _, host := range g.watchers.random.Perm(hostCount)[:max(1, int(phase.ReconnectFraction*float64(hostCount)))] {
				g.target.(Reconnector).Reconnect(host)
			}
		}
		start = start.Add(phase.Duration.Duration)
		startContext, cancel := context.WithDeadline(ctx, start)
		err := g.resizeWatchers(ctx, startContext, log, phase)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// finishObservations stops the watchers, and moves what they and the lists observed into the history.
func (g *Generator) finishObservations() {
	g.stopWatchers(0)
	g.watchers.goroutines.Wait()
	g.operations, g.observations.operations = append(g.operations, g.observations.operations...), nil
	for key, received := range g.watchers.byKey {
		for _, change := range received.changes {
			change.Machine, change.Key = g.machine, key
			g.operations = append(g.operations, change)
		}
	}
}
