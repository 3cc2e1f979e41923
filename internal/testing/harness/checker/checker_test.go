package checker

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

type record = history.Operation

// buildWrite returns a write that takes 5 ns. Its write ID and sequence number are both id.
func buildWrite(kind history.Kind, outcome history.Outcome, key uint32, invokeNs int64, id, version uint64) record {
	write := record{Kind: kind, Outcome: outcome, Key: key, InvokeNs: invokeNs, ReturnNs: invokeNs + 5, RequestID: id, WriteID: id, Version: version}
	if outcome != history.Unknown {
		write.Position.Sequence = id
	}
	return write
}

func buildPut(key uint32, invokeNs int64, id, version uint64) record {
	return buildWrite(history.Put, history.OK, key, invokeNs, id, version)
}

func buildUnknown(kind history.Kind, key uint32, invokeNs int64, id uint64) record {
	return buildWrite(kind, history.Unknown, key, invokeNs, id, 0)
}

func buildCAS(outcome history.Outcome, invokeNs int64, id, expectedVersion, version uint64) record {
	write := buildWrite(history.CompareAndSwap, outcome, 0, invokeNs, id, version)
	write.ExpectedVersion = expectedVersion
	return write
}

func buildGet(key uint32, invokeNs int64, id, version uint64) record {
	read := buildWrite(history.Get, history.OK, key, invokeNs, id, version)
	read.LastChange = id
	return read
}

func buildNotFound(key uint32, invokeNs int64, lastChange uint64) record {
	return record{Kind: history.Get, Outcome: history.NotFound, Key: key, InvokeNs: invokeNs, ReturnNs: invokeNs + 5, LastChange: lastChange}
}

func modifyOperation(original record, modify func(*record)) record {
	modify(&original)
	return original
}

func getKinds(violations Violations) []ViolationKind {
	var kinds []ViolationKind
	for _, violation := range violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestCheckAcceptsValidHistories(t *testing.T) {
	first := buildPut(0, 0, 1, 1)
	for name, operations := range map[string][]record{
		"concurrent reads return either value": {first, buildPut(0, 10, 2, 2), buildGet(0, 11, 2, 2), buildGet(0, 12, 1, 1)},
		"cas expects deleted version": {
			first, buildWrite(history.Delete, history.OK, 0, 10, 2, 0), buildNotFound(0, 20, 2),
			buildCAS(history.Conflict, 30, 3, 0, 1), buildCAS(history.OK, 40, 4, 1, 2),
		},
		"unknown write never applies":         {first, buildUnknown(history.Put, 0, 10, 2), buildPut(0, 20, 3, 2)},
		"unknown write explains version gap":  {first, buildUnknown(history.Put, 0, 10, 2), buildPut(0, 20, 3, 3)},
		"unknown write applies after timeout": {first, buildUnknown(history.Put, 0, 10, 2), buildGet(0, 50, 1, 1), buildGet(0, 60, 2, 2)},
		"unknown cas precedes unknown delete": {
			first, buildCAS(history.Unknown, 10, 2, 1, 0), buildUnknown(history.Delete, 0, 10, 3), buildNotFound(0, 20, 3), buildPut(0, 30, 4, 3),
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, Check(operations, Options{}).Violations)
			require.Empty(t, checkInParts(operations, Options{}, 1, 0).Violations)
		})
	}
}

func TestCheckDetectsViolations(t *testing.T) {
	first, second := buildPut(0, 0, 1, 1), buildPut(0, 10, 2, 2)
	unknownPut := buildUnknown(history.Put, 0, 10, 2)
	setSlowReturn := func(o *record) { o.ReturnNs = 1000 }
	setSecondRequest := func(o *record) { o.RequestID = 2 }
	for name, testCase := range map[string]struct {
		expectedKind ViolationKind
		operations   []record
	}{
		"read misses saved write":        {StaleRead, []record{first, second, buildGet(0, 20, 1, 1)}},
		"saved write is lost":            {StaleRead, []record{first, buildNotFound(0, 20, 0)}},
		"read goes back in time":         {StaleRead, []record{first, modifyOperation(second, setSlowReturn), buildGet(0, 20, 2, 2), buildGet(0, 30, 1, 1)}},
		"read misses order of other key": {StaleRead, []record{first, modifyOperation(second, setSlowReturn), buildPut(1, 20, 3, 1), buildGet(0, 30, 1, 1)}},
		"read inflates last change":      {WrongResult, []record{first, second, modifyOperation(buildGet(0, 20, 1, 1), func(o *record) { o.LastChange = 2 })}},
		"deleted value is read":          {StaleRead, []record{first, buildWrite(history.Delete, history.OK, 0, 10, 2, 0), buildGet(0, 20, 1, 1)}},
		"writes reordered across keys":   {RealTimeOrder, []record{buildPut(0, 0, 2, 1), buildPut(1, 10, 1, 1)}},
		"read precedes its write":        {RealTimeOrder, []record{buildGet(0, 0, 1, 1), buildPut(0, 10, 1, 1)}},
		"two requests at one position":   {TotalOrder, []record{first, modifyOperation(buildPut(1, 0, 2, 1), func(o *record) { o.Position.Sequence = 1 })}},
		"transaction is split":           {TotalOrder, []record{first, second, modifyOperation(buildPut(1, 10, 3, 1), setSecondRequest)}},
		"unknown transaction is partial": {StaleRead, []record{
			first, unknownPut, modifyOperation(buildUnknown(history.Put, 1, 10, 3), setSecondRequest), buildGet(0, 20, 2, 2), buildNotFound(1, 30, 0),
		}},
		"value was never sent":           {PhantomValue, []record{first, buildGet(0, 10, 9, 1)}},
		"value belongs to another key":   {PhantomValue, []record{first, buildPut(1, 10, 2, 1), buildGet(0, 20, 2, 1)}},
		"rejected write is read":         {PhantomValue, []record{buildWrite(history.Put, history.Failed, 0, 0, 1, 0), buildGet(0, 10, 1, 1)}},
		"conflicting cas is read":        {PhantomValue, []record{first, buildCAS(history.Conflict, 10, 2, 5, 0), buildGet(0, 20, 2, 2)}},
		"value is corrupt":               {CorruptValue, []record{{Kind: history.Get, Outcome: history.Corrupt}}},
		"write applied twice":            {DuplicateWrite, []record{first, buildGet(0, 10, 1, 2)}},
		"unknown write read twice":       {DuplicateWrite, []record{first, unknownPut, buildGet(0, 20, 2, 2), buildGet(0, 30, 2, 3)}},
		"version gap without write":      {WrongResult, []record{first, buildPut(0, 10, 2, 3)}},
		"unknown write applied twice":    {WrongResult, []record{first, unknownPut, buildPut(0, 20, 3, 4)}},
		"unknown write invoked later":    {WrongResult, []record{first, buildPut(0, 10, 2, 3), buildUnknown(history.Put, 0, 20, 3)}},
		"cas succeeds on old version":    {WrongResult, []record{first, second, buildCAS(history.OK, 20, 3, 1, 3)}},
		"cas conflicts on same version":  {WrongResult, []record{first, buildCAS(history.Conflict, 10, 2, 1, 0)}},
		"conflict reports wrong version": {WrongResult, []record{first, buildCAS(history.Conflict, 10, 2, 7, 2)}},
		"delete misses present key":      {WrongResult, []record{first, buildWrite(history.Delete, history.NotFound, 0, 10, 2, 0)}},
		"delete succeeds on absent key":  {WrongResult, []record{buildWrite(history.Delete, history.OK, 0, 0, 1, 0)}},
		"put reports not found":          {MalformedHistory, []record{buildWrite(history.Put, history.NotFound, 0, 0, 1, 0)}},
		"porcupine sees stale read":      {PorcupineMismatch, []record{first, second, buildGet(0, 20, 1, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			original := slices.Clone(testCase.operations)
			require.Contains(t, getKinds(Check(testCase.operations, Options{}).Violations), testCase.expectedKind)
			// A stream has discarded an overwritten write, or not yet received a later one.
			streamKind := cmp.Or(map[string]ViolationKind{"read inflates last change": PhantomValue, "read precedes its write": PhantomValue, "porcupine sees stale read": StaleRead}[name], testCase.expectedKind)
			require.Contains(t, getKinds(checkInParts(testCase.operations, Options{}, 1, 0).Violations), streamKind)
			require.Equal(t, original, testCase.operations)
		})
	}
}

func TestCheckFailsOnTooFewOperations(t *testing.T) {
	operations := []record{buildPut(0, 0, 1, 1), buildUnknown(history.Put, 0, 10, 2), {Kind: history.Get, Outcome: history.Failed}}
	require.Empty(t, Check(operations, Options{MinOperationCount: 1}).Violations)
	require.Equal(t, []ViolationKind{IncompleteCheck}, getKinds(Check(operations, Options{MinOperationCount: 2}).Violations))
}

func TestClockErrorAppliesOnlyBetweenMachines(t *testing.T) {
	// The stale read is invoked 5 ns after the second write returned.
	operations := []record{buildPut(0, 0, 1, 1), buildPut(0, 10, 2, 2), buildGet(0, 20, 1, 1)}
	require.Contains(t, getKinds(Check(operations, Options{ClockError: time.Second}).Violations), StaleRead)
	operations[2].Machine = 1
	require.Contains(t, getKinds(Check(operations, Options{ClockError: 4}).Violations), StaleRead)
	require.Empty(t, Check(operations, Options{ClockError: 5}).Violations)
}

func TestViolationsAreBoundedPerKind(t *testing.T) {
	var violations Violations
	for index := range 3 * maxViolationCount {
		violations.Add(StaleRead, "read %d", index)
	}
	violations.Add(RevokedKey, "key")
	require.Len(t, violations, maxViolationCount+1)
}
