package runner

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// observedSystem adds lists and watches to memorySystem. Each edit function, if set, is a defect.
type observedSystem struct {
	*memorySystem
	editPage    func(page *generator.Page, deletedNames []string)
	editChanges func(changes []history.Operation) []history.Operation
	// isTransactionPartial acknowledges the last put of a short transaction without storing it.
	isTransactionPartial bool

	writeSlot      chan struct{}
	changesByKey   map[string][]history.Operation
	loggedSequence uint64
	reconnectCount atomic.Int64
}

func (s *observedSystem) Reconnect(int) { s.reconnectCount.Add(1) }

func (s *observedSystem) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	s.writeSlot <- struct{}{}
	defer func() { <-s.writeSlot }()
	lastKey := writes[len(writes)-1].Key
	previous := s.keys[lastKey]
	answer, err := s.memorySystem.Write(ctx, session, writes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loggedSequence = s.sequence
	if s.isTransactionPartial && len(writes) == 4 {
		s.keys[lastKey] = previous
	}
	for _, write := range writes {
		if stored := s.keys[write.Key]; stored.lastChange == s.sequence {
			change := history.Operation{Kind: history.Change, Outcome: history.OK, Version: stored.version, Position: history.Position{Sequence: s.sequence}}
			if stored.value == nil {
				change.Outcome = history.NotFound
			}
			s.changesByKey[write.Key] = append(s.changesByKey[write.Key], change)
		}
	}
	return answer, err
}

func (s *observedSystem) ListPage(_ context.Context, _ int, namespace, after string, limit int) (generator.Page, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page := generator.Page{LastChange: s.sequence}
	var deletedNames []string
	for _, name := range slices.Sorted(maps.Keys(s.keys)) {
		switch {
		case !strings.HasPrefix(name, namespace+"/") || name <= after || page.NextAfter != "":
		case s.keys[name].value == nil:
			deletedNames = append(deletedNames, name)
		default:
			if page.Names = append(page.Names, name); len(page.Names) == min(limit, 20) {
				page.NextAfter = name
			}
		}
	}
	if s.editPage != nil && len(page.Names) > 1 {
		s.editPage(&page, deletedNames)
	}
	return page, nil
}

type memoryWatcher struct {
	system      *observedSystem
	key         string
	sequence    uint64
	changeCount int
}

func (s *observedSystem) Watch(_ context.Context, _ int, key string) (generator.Watcher, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &memoryWatcher{system: s, key: key, sequence: s.loggedSequence, changeCount: len(s.changesByKey[key])}, nil
}

func (w *memoryWatcher) GetSequence() uint64 { return w.sequence }
func (w *memoryWatcher) Close()              {}

func (w *memoryWatcher) Next(context.Context) ([]history.Operation, error) {
	time.Sleep(40 * time.Millisecond) // Lets several changes share a delivery.
	w.system.mutex.Lock()
	defer w.system.mutex.Unlock()
	changes := slices.Clone(w.system.changesByKey[w.key][w.changeCount:])
	w.sequence, w.changeCount = w.system.loggedSequence, w.changeCount+len(changes)
	if w.system.editChanges != nil && len(changes) > 1 {
		return w.system.editChanges(changes), nil
	}
	return changes, nil
}

const observedWorkload = `{"name": "test", "seed": 1, "replica_count": 4, "session_count": 10, "key_count": 60, "namespace_count": 2,
	"key_length": {"min": 20, "max": 40}, "value_sizes": [{"bytes": 64, "weight": 1}], "rotation_interval": "1m", "phases": [
	{"name": "first", "duration": "200ms", "rate": 2000, "mix": {"get": 2, "put": 2, "delete": 2, "txn": 1, "list": 2}, "watcher_count": 8, "list_limit": 25,
		"read_keys": {"distribution": "zipf", "theta": 1}, "write_keys": {"distribution": "zipf", "theta": 1}},
	{"name": "second", "duration": "200ms", "rate": 2000, "mix": {"put": 1}, "watcher_count": 12, "reconnect_fraction": 0.5,
		"read_keys": {"distribution": "zipf", "theta": 1}, "write_keys": {"distribution": "zipf", "theta": 1}}]}`

func TestRunReportsDefectsOfListsTransactionsAndWatches(t *testing.T) {
	type changes = []history.Operation
	for name, testCase := range map[string]struct {
		expectedKind checker.ViolationKind
		system       *observedSystem
	}{
		"no defect":              {"", &observedSystem{}},
		"lost replies are legal": {"", &observedSystem{memorySystem: &memorySystem{replyLossInterval: 25, writeErr: context.DeadlineExceeded}}},
		"name is hidden":         {checker.HiddenName, &observedSystem{editPage: func(page *generator.Page, _ []string) { page.Names = page.Names[1:] }}},
		"list is truncated":      {checker.HiddenName, &observedSystem{editPage: func(page *generator.Page, _ []string) { page.NextAfter = "" }}},
		"name is invented":       {checker.AddedName, &observedSystem{editPage: func(page *generator.Page, _ []string) { page.Names[0] += "x" }}},
		"name is repeated":       {checker.AddedName, &observedSystem{editPage: func(page *generator.Page, _ []string) { page.Names[1] = page.Names[0] }}},
		"deleted name is listed": {checker.AddedName, &observedSystem{editPage: func(page *generator.Page, deletedNames []string) {
			page.Names = slices.Sorted(slices.Values(append(page.Names, deletedNames...)))
		}}},
		"list is from the future": {checker.RealTimeOrder, &observedSystem{editPage: func(page *generator.Page, _ []string) { page.LastChange += 50 }}},
		"transaction is partial":  {checker.WrongResult, &observedSystem{isTransactionPartial: true}},
		"change is skipped":       {checker.MissedChange, &observedSystem{editChanges: func(c changes) changes { return c[1:] }}},
		"change is repeated":      {checker.WatchOrder, &observedSystem{editChanges: func(c changes) changes { return append(c, c[len(c)-1]) }}},
		"changes are reordered":   {checker.WatchOrder, &observedSystem{editChanges: func(c changes) changes { return append(c[1:], c[0]) }}},
		"change is invented": {checker.PhantomChange, &observedSystem{editChanges: func(c changes) changes {
			invented := c[len(c)-1]
			invented.Position.Index++
			return append(c, invented)
		}}},
		"change has another version": {checker.PhantomChange, &observedSystem{editChanges: func(c changes) changes {
			c[0].Version += 100
			return c
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			definition, err := workload.Parse([]byte(observedWorkload))
			require.NoError(t, err)
			system := testCase.system
			if system.memorySystem == nil {
				system.memorySystem = &memorySystem{}
			}
			system.keys, system.changesByKey, system.writeSlot = map[string]storedKey{}, map[string][]history.Operation{}, make(chan struct{}, 1)
			options := Options{Workload: definition, ReadBackSampleSize: 60, Log: progress.NewLog(io.Discard)}
			result, err := Run(t.Context(), options, func(context.Context, Environment) (System, error) { return system, nil })
			require.NoError(t, err)
			if testCase.expectedKind != "" {
				require.True(t, slices.ContainsFunc(result.Violations, func(v checker.Violation) bool { return v.Kind == testCase.expectedKind }), result.Violations)
				return
			}
			require.Empty(t, result.Violations)
			require.Equal(t, 12, result.Watches.WatcherCount)
			require.Greater(t, result.Watches.DeliveryCount, 50)
			require.Positive(t, result.Watches.P50Ms)
			require.Greater(t, result.Coverage.ListedKeyCount, 500)
			require.EqualValues(t, 5, system.reconnectCount.Load())
		})
	}
}

// refusingSystem refuses every other read, and every watch of the second phase.
type refusingSystem struct {
	*observedSystem
	readCount, watchCount atomic.Int64
}

func (s *refusingSystem) Get(ctx context.Context, session int, key string) (generator.Answer, error) {
	if s.readCount.Add(1)%2 == 0 {
		return generator.Answer{}, generator.ErrRefused
	}
	return s.observedSystem.Get(ctx, session, key)
}

func (s *refusingSystem) Watch(ctx context.Context, session int, key string) (generator.Watcher, error) {
	if count := s.watchCount.Add(1); count == 1 || count > 9 {
		return nil, generator.ErrRefused
	}
	return s.observedSystem.Watch(ctx, session, key)
}

func TestRefusedWatchersAndReadBackStillGiveReport(t *testing.T) {
	definition, err := workload.Parse([]byte(observedWorkload))
	require.NoError(t, err)
	system := &refusingSystem{observedSystem: &observedSystem{
		memorySystem: &memorySystem{keys: map[string]storedKey{}}, changesByKey: map[string][]history.Operation{}, writeSlot: make(chan struct{}, 1),
	}}
	options := Options{Workload: definition, ReadBackSampleSize: 60, Log: progress.NewLog(io.Discard)}
	result, err := Run(t.Context(), options, func(context.Context, Environment) (System, error) { return system, nil })
	require.NoError(t, err)
	require.Equal(t, checker.Violations{{Kind: checker.IncompleteCheck, Description: "4 watchers did not start within their phase"}}, result.Violations)
	require.Equal(t, 8, result.Watches.WatcherCount)
	require.Equal(t, 60, result.Coverage.ReadBackWrittenKeyCount+result.Coverage.ReadBackSampledKeyCount)
}
