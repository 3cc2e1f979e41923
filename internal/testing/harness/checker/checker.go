// Package checker decides whether a history is linearizable.
//
// It does not search for an order. The cluster states one, in the positions of writes and the last
// changes of reads, and the checker verifies that this order agrees with the clients' own clocks
// and with the values that they sent. A history passes only if such an order exists, so false
// positions can cause a violation but cannot hide one.
package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// maxViolationCount bounds the violations of one kind in a result.
const maxViolationCount = 20

// ViolationKind classifies a violation.
type ViolationKind string

// The values of ViolationKind appear in reports.
const (
	// MalformedHistory is a history that contradicts itself.
	MalformedHistory ViolationKind = "malformed_history"
	// CorruptValue is a read that returned bytes that no write ID generates.
	CorruptValue ViolationKind = "corrupt_value"
	// PhantomValue is a read that returned a value that was rejected, or never sent for that key.
	PhantomValue ViolationKind = "phantom_value"
	// DuplicateWrite is a write with two versions or two positions.
	DuplicateWrite ViolationKind = "duplicate_write"
	// TotalOrder is two requests at one position, a transaction at two, or two receipts that disagree on a block.
	TotalOrder ViolationKind = "total_order"
	// RealTimeOrder is a write that is ordered before an operation, on any key, that returned before it was sent.
	RealTimeOrder ViolationKind = "real_time_order"
	// StaleRead is a read that misses a write that precedes an operation, on any key, that returned before
	// the read was sent. A lost write is reported as this kind.
	StaleRead ViolationKind = "stale_read"
	// WrongResult is a version, conflict or "not found" that differs from a replay of the key in the stated order.
	WrongResult ViolationKind = "wrong_result"
	// AddedName is a listed key that has no value, or is invented, repeated or out of order.
	AddedName ViolationKind = "added_name"
	// HiddenName is a key with a value that a page of a list omits.
	HiddenName ViolationKind = "hidden_name"
	// PhantomChange is a delivered change that no write explains.
	PhantomChange ViolationKind = "phantom_change"
	// MissedChange is an answered write that a watcher did not receive, although its cursor has passed it.
	MissedChange ViolationKind = "missed_change"
	// LaggingWatcher is an answered write that a watcher's cursor had not reached a minute after it was stopped.
	LaggingWatcher ViolationKind = "lagging_watcher"
	// WatchOrder is a change that a watcher skipped, repeated or reordered.
	WatchOrder ViolationKind = "watch_order"
	// InvalidReceipt is a receipt without a quorum or for another result, or a broken epoch chain.
	InvalidReceipt ViolationKind = "invalid_receipt"
	// RevokedKey is a key that signs, or is in an epoch, after its revocation point.
	RevokedKey ViolationKind = "revoked_key"
	// PorcupineMismatch is a key whose history Porcupine finds not linearizable.
	PorcupineMismatch ViolationKind = "porcupine"
	// ProcessExit is a process that exited without a fault.
	ProcessExit ViolationKind = "process_exit"
	// FailedFault is a fault that had no effect or returned an error.
	FailedFault ViolationKind = "failed_fault"
	// NoRecovery is a replica that does not serve after every fault has been undone.
	NoRecovery ViolationKind = "no_recovery"
	// IncompleteCheck is a check that covered too few operations or reached one of its limits.
	IncompleteCheck ViolationKind = "incomplete_check"
)

// Violation is one reason for which a run fails.
type Violation struct {
	Kind        ViolationKind `json:"kind"`
	Description string        `json:"description"`
}

// Violations is a list with a bounded number of entries of each kind.
type Violations []Violation

// Add appends a violation unless the list is full for its kind.
func (v *Violations) Add(kind ViolationKind, format string, arguments ...any) {
	sameKindCount := 0
	for _, violation := range *v {
		if violation.Kind == kind {
			sameKindCount++
		}
	}
	if sameKindCount < maxViolationCount {
		*v = append(*v, Violation{Kind: kind, Description: fmt.Sprintf(format, arguments...)})
	}
}

// Merge adds each of others that the list lacks.
func (v *Violations) Merge(others Violations) {
	for _, other := range others {
		if !slices.Contains(*v, other) {
			v.Add(other.Kind, "%s", other.Description)
		}
	}
}

// Options configures Check.
type Options struct {
	// ClockError bounds the difference between the clocks of any two machines.
	ClockError time.Duration
	// MinOperationCount is the number of answered operations below which the check fails.
	MinOperationCount int
}

// Result is the verdict on a history.
type Result struct {
	Violations Violations
	// CheckedOperationCount counts the operations with a verified answer.
	CheckedOperationCount int
	UnknownWriteCount     int
	// PorcupineKeyCount and PorcupineOperationCount count what Porcupine checked as well.
	PorcupineKeyCount       int
	PorcupineOperationCount int
	// ListedKeyCount counts the keys that the pages of lists covered.
	ListedKeyCount, WatcherCount int
	// DeliveryHistogram counts, per millisecond, the times from sending a write to each watcher's receipt.
	DeliveryHistogram []int
}

// Check verifies a history that starts with every key absent. Apart from the search over writes
// with an unknown outcome, it takes O(n log n) time. It does not modify operations.
func Check(operations []history.Operation, options Options) Result {
	var crossCheck Result
	var group sync.WaitGroup
	group.Go(func() { crossCheckKeys(operations, options.ClockError, nil, &crossCheck) })
	result := checkOrder(operations, options)
	group.Wait()
	result.Violations.Merge(crossCheck.Violations)
	result.PorcupineKeyCount, result.PorcupineOperationCount = crossCheck.PorcupineKeyCount, crossCheck.PorcupineOperationCount
	return result
}

// entry is an operation together with what the checker derives for it.
type entry struct {
	history.Operation
	// floor is the highest position known to any operation that returned before this one's invocation.
	floor history.Position
	// isInferred marks a write of unknown outcome that a read has shown to be successful.
	isInferred bool
	// isAlone marks, in a Stream, a write of unknown outcome whose position no read of another key can reveal.
	isAlone bool
}

// getOrder returns the earliest position at which an answered operation can be linearized.
func (e *entry) getOrder() history.Position {
	if e.Kind == history.Get || e.Kind == history.List || e.Kind == history.Watch {
		return history.GetBlockEnd(e.LastChange)
	}
	return e.Position
}

func (e *entry) hasNewVersion() bool {
	return e.Outcome == history.OK && (e.Kind == history.Put || e.Kind == history.CompareAndSwap)
}

// classifyOperations counts operations, reports those that are wrong by themselves, and omits the failed ones.
func classifyOperations(operations []history.Operation, result *Result) (entries, timedObservations, untimedObservations []entry) {
	entries = make([]entry, 0, len(operations))
	for index := range operations {
		operation := &operations[index]
		switch {
		case !operation.IsValid() || (operation.IsAnswered() && operation.ReturnNs < operation.InvokeNs):
			result.Violations.Add(MalformedHistory, "%v has an invalid kind, outcome or interval", *operation)
		case operation.Outcome == history.Corrupt && operation.Kind == history.List:
			result.Violations.Add(AddedName, "the page of %v has a name that is invented, repeated or out of order", *operation)
		case operation.Outcome == history.Corrupt && operation.Kind == history.Change:
			result.Violations.Add(PhantomChange, "%v is of another key, or of a kind that no write causes", *operation)
		case operation.IsAnswered() && (operation.Kind == history.List || operation.Kind == history.Watch):
			timedObservations = append(timedObservations, entry{Operation: *operation})
		case operation.IsAnswered() && operation.Kind.IsObservation():
			untimedObservations = append(untimedObservations, entry{Operation: *operation})
		case operation.Outcome == history.Corrupt:
			result.Violations.Add(CorruptValue, "%v returned bytes that no write generated", *operation)
		case operation.Outcome == history.Unknown:
			result.UnknownWriteCount++
			entries = append(entries, entry{Operation: *operation})
		case operation.IsAnswered():
			result.CheckedOperationCount++
			entries = append(entries, entry{Operation: *operation})
		}
	}
	return entries, timedObservations, untimedObservations
}

func (r *Result) checkOperationCount(options Options) {
	if r.CheckedOperationCount < options.MinOperationCount {
		r.Violations.Add(IncompleteCheck, "%d operations were answered, expected at least %d", r.CheckedOperationCount, options.MinOperationCount)
	}
}

func checkOrder(operations []history.Operation, options Options) Result {
	var result Result
	entries, timedObservations, untimedObservations := classifyOperations(operations, &result)
	result.checkOperationCount(options)
	// Floors come first: a write that resolveReads completes has no return time.
	entryCount := len(entries)
	entries = append(entries, timedObservations...)
	floors := floorTracker{clockError: options.ClockError}
	floors.addCompletions(entries)
	floors.setFloors(entries)
	entries, observations := entries[:entryCount], append(entries[entryCount:], untimedObservations...)
	resolveReads(entries, nil, &result.Violations)
	var keyViolations Violations
	var group sync.WaitGroup
	group.Go(func() {
		visitKeys(entries, func(_ uint32, answered, unknown []*entry) { replayKey(keyState{}, answered, unknown, &keyViolations) })
	})
	checkWritePositions(entries, &result.Violations)
	group.Wait()
	result.Violations.Merge(keyViolations)
	checkObservations(entries, observations, &result)
	return result
}
