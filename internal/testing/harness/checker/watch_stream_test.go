package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// buildWatchedPut returns the put of a version at that second, and its delivery.
func buildWatchedPut(version uint64) (history.Operation, history.WatchEvent) {
	timeNs, position := int64(version)*1e9, history.Position{Sequence: version}
	put := history.Operation{
		Kind: history.Put, Outcome: history.OK, RequestID: version, WriteID: version, Version: version,
		Position: position, InvokeNs: timeNs, ReturnNs: timeNs + 1,
	}
	return put, history.WatchEvent{
		Kind: history.WatchChanged, TimeNs: timeNs + 5, Position: position, Version: version,
		ValueVersion: version, ValueWriteID: version,
	}
}

func TestWatchStreamFindsEachViolation(t *testing.T) {
	type segment = history.Segment
	removeChange := func(s *segment, version int) { s.WatchEvents = slices.Delete(s.WatchEvents, version, version+1) }
	endEarly := func(kind history.WatchEventKind) func(*segment) {
		return func(s *segment) {
			s.WatchEvents[4].Kind, s.WatchEvents[4].Position = kind, history.GetBlockEnd(2)
			removeChange(s, 3)
		}
	}
	for name, test := range map[string]struct {
		expected ViolationKind
		modify   func(*segment)
	}{
		"correct":            {"", func(*segment) {}},
		"unknown outcome":    {"", func(s *segment) { s.Operations[1].Outcome = history.Unknown }},
		"lagging watcher":    {"", endEarly(history.WatchStopped)},
		"drained watcher":    {MissedChange, endEarly(history.WatchDrained)},
		"skipped first":      {WatchOrder, func(s *segment) { removeChange(s, 1) }},
		"skipped last":       {WatchOrder, func(s *segment) { removeChange(s, 3) }},
		"repeated change":    {WatchOrder, func(s *segment) { s.WatchEvents[2] = s.WatchEvents[1] }},
		"other value":        {WrongWatchValue, func(s *segment) { s.WatchEvents[2].ValueWriteID = 1 }},
		"failed put":         {PhantomChange, func(s *segment) { s.Operations[1].Outcome = history.Failed }},
		"other position":     {PhantomChange, func(s *segment) { s.Operations[2].Position.Index = 1 }},
		"watcher has no end": {IncompleteCheck, func(s *segment) { s.WatchEvents = s.WatchEvents[:4] }},
		"value that replaces another": {"", func(s *segment) {
			s.WatchEvents[3].Kind = history.WatchValueChanged
			removeChange(s, 2)
		}},
		"value that precedes the last": {WatchOrder, func(s *segment) {
			s.WatchEvents[3] = s.WatchEvents[1]
			s.WatchEvents[3].Kind = history.WatchValueChanged
		}},
		"older value": {WrongWatchValue, func(s *segment) {
			s.WatchEvents[2].ValueVersion, s.WatchEvents[2].ValueWriteID = 1, 1
		}},
		"skipped unknown outcome": {WatchOrder, func(s *segment) {
			s.Operations[1].Outcome = history.Unknown
			removeChange(s, 2)
		}},
	} {
		whole := &segment{HorizonNs: history.FinalHorizonNs, WatchEvents: []history.WatchEvent{{}}}
		for version := range uint64(3) {
			put, change := buildWatchedPut(version + 1)
			whole.Operations, whole.WatchEvents = append(whole.Operations, put), append(whole.WatchEvents, change)
		}
		end := history.WatchEvent{Kind: history.WatchDrained, TimeNs: 9e9, Position: history.GetBlockEnd(3)}
		whole.WatchEvents = append(whole.WatchEvents, end)
		test.modify(whole)
		stream := NewWatchStream(0, func(WatchDelivery) {})
		stream.AddSegment(whole)
		require.Equal(t, test.expected, append(stream.Violations, Violation{})[0].Kind, name)
	}
}

func TestFirstValueMayBeOldOnlyIfItsCallIs(t *testing.T) {
	const startNs = int64(time.Minute)
	for _, outcome := range []history.Outcome{history.OK, history.Unknown} {
		for callNs, expected := range map[int64]ViolationKind{1: "", startNs - 1: WrongWatchValue} {
			put, change := buildWatchedPut(1)
			put.Outcome = outcome
			stream := NewWatchStream(0, func(WatchDelivery) {})
			stream.AddSegment(&history.Segment{
				HorizonNs: startNs, Operations: []history.Operation{put}, WatchEvents: []history.WatchEvent{{}, change},
			})
			change.Kind, change.WatcherID, change.TimeNs = history.WatchValueChanged, 1, startNs+1
			start := history.WatchEvent{WatcherID: 1, TimeNs: startNs, CallNs: callNs}
			stream.AddSegment(&history.Segment{HorizonNs: startNs + 2, WatchEvents: []history.WatchEvent{start, change}})
			require.Equal(t, expected, append(stream.Violations, Violation{})[0].Kind, "outcome=%v", outcome)
		}
	}
}

func TestStreamsDoNotGrowWithTheHistoryAfterAnUnknownPut(t *testing.T) {
	const putCount = 1000
	deliveryCount := 0
	operations, watches := NewStream(Options{}), NewWatchStream(0, func(WatchDelivery) { deliveryCount++ })
	watches.AddSegment(&history.Segment{HorizonNs: 1, WatchEvents: []history.WatchEvent{{}}})
	for version := range uint64(putCount) {
		put, change := buildWatchedPut(version + 1)
		if version == 1 {
			put.Outcome, put.Version, put.Position = history.Unknown, 0, history.Position{}
		}
		next := &history.Segment{
			HorizonNs: change.TimeNs + 1, Operations: []history.Operation{put}, WatchEvents: []history.WatchEvent{change},
		}
		operations.AddOperations(next.Operations, next.HorizonNs)
		watches.AddSegment(next)
	}
	require.Len(t, operations.retained, 1)
	require.LessOrEqual(t, len(watches.putsByKey[0]), int(putRetention/time.Second))
	require.Empty(t, append(operations.Finish().Violations, watches.Violations...))
	require.Equal(t, putCount-1, deliveryCount)
}

func TestAccessAfterARevocationIsAViolation(t *testing.T) {
	revocation := history.AccessEvent{Kind: history.RevocationAccess, Outcome: history.Granted, ReturnNs: 10, Sequence: 5}
	for attempt, violationCount := range map[history.AccessEvent]int{
		{Kind: history.ReadAccess, Outcome: history.Granted, InvokeNs: 9}:                     0,
		{Kind: history.ReadAccess, Outcome: history.Granted, InvokeNs: 11}:                    1,
		{Kind: history.ReadAccess, Outcome: history.Denied, InvokeNs: 11}:                     0,
		{Kind: history.ReadAccess, Outcome: history.Granted, InvokeNs: 11, Identity: "other"}: 0,
		{Kind: history.ChangeAccess, Outcome: history.Granted, Sequence: 5}:                   0,
		{Kind: history.ChangeAccess, Outcome: history.Granted, Sequence: 6}:                   1,
		{Kind: history.OtherIdentityAccess, Outcome: history.Granted}:                         1,
	} {
		var result AccessResult
		result.CheckAccess([]history.AccessEvent{attempt, revocation})
		require.Len(t, result.Violations, violationCount, "%+v", attempt)
	}
}
