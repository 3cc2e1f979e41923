package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

type storedKey struct {
	value      []byte // Nil after a delete.
	version    uint64
	position   history.Position
	lastChange uint64
}

// memorySystem is a correct store until a test's defect is activated by the workload's fault.
type memorySystem struct {
	System
	activateDefect func(*memorySystem)

	mutex             sync.Mutex
	keys              map[string]storedKey
	sequence          uint64
	replyLossInterval uint64
	writeErr          error
	faultErr          error
	exits             []error
}

func (m *memorySystem) GetCompanies() []string                       { return []string{"org1"} }
func (m *memorySystem) Prepare(context.Context, []string) error      { return nil }
func (m *memorySystem) WarmSessions(context.Context, []string) error { return nil }
func (m *memorySystem) WaitUntilReady(context.Context) error         { return nil }
func (m *memorySystem) GetReplicaPIDs() []int                        { return nil }
func (m *memorySystem) Close() []error                               { return m.exits }

func (m *memorySystem) ReadCounters(context.Context) (report.Counters, error) {
	return report.Counters{}, nil
}

func (m *memorySystem) AuditReceipts(context.Context) (int, checker.Violations, error) {
	return 0, nil, nil
}

func (m *memorySystem) RevokeKey(context.Context, int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.activateDefect(m)
	return m.faultErr
}

func (m *memorySystem) Get(_ context.Context, _ int, key string) (generator.Answer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.keys[key]
	if stored.value == nil {
		return generator.Answer{Outcome: history.NotFound, LastChange: stored.lastChange}, nil
	}
	return generator.Answer{Outcome: history.OK, Value: stored.value, Versions: []uint64{stored.version}, Position: stored.position, LastChange: stored.lastChange}, nil
}

func (m *memorySystem) Write(_ context.Context, _ int, writes []generator.Write) (generator.Answer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sequence++
	answer := generator.Answer{Outcome: history.OK, Position: history.Position{Sequence: m.sequence}}
	for _, write := range writes {
		stored := m.keys[write.Key]
		switch {
		case write.Kind == history.CompareAndSwap && write.ExpectedVersion != stored.version:
			answer.Outcome = history.Conflict
		case write.Kind != history.Delete:
			stored = storedKey{write.Value, stored.version + 1, answer.Position, m.sequence}
		case stored.value == nil:
			answer.Outcome = history.NotFound
		default:
			stored.value, stored.lastChange = nil, m.sequence
		}
		m.keys[write.Key], answer.Versions = stored, append(answer.Versions, stored.version)
	}
	if m.replyLossInterval > 0 && m.sequence%m.replyLossInterval == 0 {
		return generator.Answer{}, m.writeErr
	}
	return answer, nil
}

// Keys above the 20 hot ones are written only by the set-up, and read only by the read-back.
const testWorkload = `{"name": "test", "seed": 1, "replica_count": 4, "session_count": 10, "key_count": 300, "namespace_count": 2,
	"key_length": {"min": 20, "max": 40}, "value_sizes": [{"bytes": 64, "weight": 1}], "rotation_interval": "1m",
	"phases": [{"name": "all", "duration": "400ms", "rate": 2000, "mix": {"get": 4, "put": 2, "cas": 2, "delete": 1, "txn": 1},
		"read_keys": {"distribution": "hotspot", "hot_key_count": 20, "hot_fraction": 1},
		"write_keys": {"distribution": "hotspot", "hot_key_count": 20, "hot_fraction": 1}}],
	"faults": [{"at": "0s", "action": "revoke", "target": 0}]}`

func modifyColdKey(modify func(*storedKey)) func(*memorySystem) {
	return func(m *memorySystem) {
		definition, _ := workload.Parse([]byte(testWorkload))
		dataset, _ := generator.NewDataset(definition, m.GetCompanies())
		stored := m.keys[dataset.BuildKey(299)]
		modify(&stored)
		m.keys[dataset.BuildKey(299)] = stored
	}
}

func TestRunReportsDefectsOfSystem(t *testing.T) {
	for name, testCase := range map[string]struct {
		expectedKind   checker.ViolationKind
		activateDefect func(*memorySystem)
	}{
		"no defect":              {"", func(*memorySystem) {}},
		"lost replies are legal": {"", func(m *memorySystem) { m.replyLossInterval, m.writeErr = 10, context.DeadlineExceeded }},
		"refused write applies":  {checker.WrongResult, func(m *memorySystem) { m.replyLossInterval, m.writeErr = 10, generator.ErrNoEffect }},
		"too few answers":        {checker.IncompleteCheck, func(m *memorySystem) { m.replyLossInterval, m.writeErr = 1, generator.ErrNoEffect }},
		"loaded key is lost":     {checker.StaleRead, modifyColdKey(func(stored *storedKey) { *stored = storedKey{} })},
		"last byte is corrupt":   {checker.CorruptValue, modifyColdKey(func(stored *storedKey) { stored.value[63]++ })},
		"fault has no effect":    {checker.FailedFault, func(m *memorySystem) { m.faultErr = errors.New("deferred") }},
		"process exits":          {checker.ProcessExit, func(m *memorySystem) { m.exits = []error{errors.New("exit status 2")} }},
	} {
		for _, isSoak := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_soak=%t", name, isSoak), func(t *testing.T) {
				definition, err := workload.Parse([]byte(testWorkload))
				require.NoError(t, err)
				options := Options{Workload: definition, ReadBackSampleSize: 300, Log: progress.NewLog(io.Discard)}
				if definition.IsSoak = isSoak; !isSoak {
					options.HistoryPath = filepath.Join(t.TempDir(), "history")
				}
				result, err := Run(t.Context(), options, func(context.Context, Environment) (System, error) {
					return &memorySystem{keys: map[string]storedKey{}, activateDefect: testCase.activateDefect}, nil
				})
				require.NoError(t, err)
				require.Equal(t, 300, result.Coverage.ReadBackWrittenKeyCount+result.Coverage.ReadBackSampledKeyCount)
				if testCase.expectedKind != "" {
					require.True(t, slices.ContainsFunc(result.Violations, func(v checker.Violation) bool { return v.Kind == testCase.expectedKind }), result.Violations)
					return
				}
				require.Empty(t, result.Violations)
				require.Greater(t, result.CheckedOperationCount, 600)
				if isSoak {
					return
				}
				saved, err := history.Load(options.HistoryPath)
				require.NoError(t, err)
				require.Len(t, saved.Operations, result.Coverage.HistoryOperationCount+result.Coverage.UnknownWriteCount)
			})
		}
	}
}

func TestSoakSendsTheScheduleOfAnOrdinaryRun(t *testing.T) {
	var results []*report.Report
	for _, isSoak := range []bool{false, true} {
		definition, err := workload.Parse([]byte(testWorkload))
		require.NoError(t, err)
		definition.IsSoak, definition.Phases[0].Duration.Duration = isSoak, 2500*time.Millisecond
		result, err := Run(t.Context(), Options{Workload: definition, Log: progress.NewLog(io.Discard)}, func(context.Context, Environment) (System, error) {
			return &memorySystem{keys: map[string]storedKey{}, activateDefect: func(*memorySystem) {}}, nil
		})
		require.NoError(t, err)
		require.Empty(t, result.Violations)
		require.Len(t, result.Timeline, 3)
		results = append(results, result)
	}
	require.Equal(t, results[0].Coverage.HistoryOperationCount, results[1].Coverage.HistoryOperationCount)
	require.Equal(t, results[0].Phases[0].Rate, results[1].Phases[0].Rate)
	for second, expected := range results[0].Timeline {
		require.Equal(t, expected.Write.Count, results[1].Timeline[second].Write.Count)
	}
	require.NotNil(t, results[1].Flatness)
}

func TestOnlyRefusalsInAnOverloadPhaseLeaveTheCheckComplete(t *testing.T) {
	for _, testCase := range []struct {
		isOverload, isComplete bool
		writeErr               error
	}{{true, true, generator.ErrRefused}, {false, false, generator.ErrRefused}, {true, false, generator.ErrNoEffect}} {
		definition, err := workload.Parse([]byte(testWorkload))
		require.NoError(t, err)
		definition.Phases[0].IsOverload, definition.Phases[0].Mix = testCase.isOverload, workload.Mix{Get: 1, Delete: 4}
		result, err := Run(t.Context(), Options{Workload: definition, Log: progress.NewLog(io.Discard)}, func(context.Context, Environment) (System, error) {
			return deleteRejector{&memorySystem{keys: map[string]storedKey{}, activateDefect: func(*memorySystem) {}}, testCase.writeErr}, nil
		})
		require.NoError(t, err)
		require.Equal(t, testCase.isComplete, len(result.Violations) == 0, result.Violations)
	}
}

type deleteRejector struct {
	*memorySystem
	err error
}

func (d deleteRejector) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	if writes[0].Kind == history.Delete {
		return generator.Answer{}, d.err
	}
	return d.memorySystem.Write(ctx, session, writes)
}
