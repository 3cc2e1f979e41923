// Package checker gives a verdict on each promise from a recorded history. It imports no package of
// the product or the harness, so that it cannot share a defect with them.
package checker

import (
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/heptad/independent/history"
)

// Verdict is the result for one promise.
type Verdict struct {
	// CheckedCount is the number of observations that could have violated the promise.
	CheckedCount int
	Violations   []string
}

// expect counts one observation of event, and records a violation unless isSatisfied.
func (v *Verdict) expect(isSatisfied bool, event *history.Event, format string, arguments ...any) {
	v.CheckedCount++
	if !isSatisfied {
		v.Violations = append(v.Violations, fmt.Sprintf("%s (%s %s%s from %s to %s, outcome=%s sequence=%d)",
			fmt.Sprintf(format, arguments...), event.Kind, event.Actor, event.Target, event.Start, event.End, event.Outcome, event.Position.Sequence))
	}
}

// Promise is one checked claim, with the changes to a correct history that must violate it.
type Promise struct {
	Name        string
	check       func(*Checker, *Verdict)
	corruptions []corruption
}

// Promises lists every check.
var Promises = []Promise{
	{"P1 a saved write has a valid receipt", (*Checker).checkReceipts, receiptCorruptions},
	{"P1 a framed write has its signer's and host's signature", (*Checker).checkFramedWrites, framedWriteCorruptions},
	{"P1 a saved write is in every later read", (*Checker).checkDurability, durabilityCorruptions},
	{"P2 log positions are unique and follow real time", (*Checker).checkTotalOrder, orderCorruptions},
	{"P2 reads, lists and writes are linearizable", (*Checker).checkLinearizability, linearizabilityCorruptions},
	{"P2 a key's version follows real time", (*Checker).checkVersionOrder, versionOrderCorruptions},
	{"P2 a snapshot is one current state of its prefix", (*Checker).checkSnapshots, snapshotCorruptions},
	{"P2 a watch has every change once, in order", (*Checker).checkWatches, watchCorruptions},
	{"P3 a write applies at most once, a failed one never", (*Checker).checkSingleExecution, executionCorruptions},
	{"P3 ErrOverloaded and ErrNoQuorum apply nothing", (*Checker).checkUnsentWrites, unsentWriteCorruptions},
	{"P3 a revoked signing key signs no later receipt", (*Checker).checkRevokedKeys, revokedKeyCorruptions},
	{"P3 a revoked workload has no access", newAccessCheck(history.KindRevokeWorkload), listAccessCorruptions(history.KindRevokeWorkload)},
	{"P3 a revocation fails no other session's request", (*Checker).checkOtherSessions, otherSessionCorruptions},
	{"P4 nothing is answered without a quorum", (*Checker).checkOutages, outageCorruptions},
	{"P4 service resumes within seconds", (*Checker).checkResumption, resumptionCorruptions},
	{"P4 writes continue while at most f members fail", (*Checker).checkProgress, progressCorruptions},
	{"P5 a receipt uses the keys of its sequence number", (*Checker).checkEpochs, epochCorruptions},
	{"P6 no server file holds plaintext", (*Checker).checkScans, scanCorruptions},
	{"P6 no access without a grant", newAccessCheck(history.KindRemoveGrant), listAccessCorruptions(history.KindRemoveGrant)},
	{"P6 a removal replaces the data key", (*Checker).checkDataKeys, dataKeyCorruptions},
	{"O2 no crash makes a replica sign conflicting proposals", (*Checker).checkProofs, proofCorruptions},
	{"No correct member is counted as lying", (*Checker).checkAccusations, accusationCorruptions},
	{"Audit: the change log has every change once, in order", (*Checker).checkAudit, auditCorruptions},
	{"Audit: q-f replicas record each read", (*Checker).checkAuditedReads, auditedReadCorruptions},
	{"The run had effective faults and every kind of request", (*Checker).checkCoverage, coverageCorruptions},
}

// Checker checks one history. Different promises may be checked concurrently.
type Checker struct {
	events        []history.Event
	indexesByKind map[string][]int
	verifier      *receiptVerifier
}

// New returns a Checker for recorded.
func New(recorded *history.History) (*Checker, error) {
	verifier, err := newReceiptVerifier(recorded.Trust)
	return newChecker(recorded.Events, verifier), err
}

func newChecker(events []history.Event, verifier *receiptVerifier) *Checker {
	c := &Checker{events: events, indexesByKind: map[string][]int{}, verifier: verifier}
	for index := range events {
		c.indexesByKind[events[index].Kind] = append(c.indexesByKind[events[index].Kind], index)
	}
	return c
}

// CheckPromise returns the verdict on promise. A history with no relevant observation fails.
func (c *Checker) CheckPromise(promise Promise) (verdict Verdict) {
	promise.check(c, &verdict)
	if verdict.CheckedCount == 0 {
		verdict.Violations = append(verdict.Violations, "the history has no observation for this promise")
	}
	return verdict
}

// selectEvents iterates over the events of the given kinds, in order of completion.
func (c *Checker) selectEvents(kinds ...string) iter.Seq[*history.Event] {
	var indexes []int
	for _, kind := range kinds {
		indexes = append(indexes, c.indexesByKind[kind]...)
	}
	slices.Sort(indexes)
	return func(yield func(*history.Event) bool) {
		for _, index := range indexes {
			if !yield(&c.events[index]) {
				return
			}
		}
	}
}

var (
	requestKinds = []string{history.KindRead, history.KindWrite, history.KindList}
	outageKinds  = []string{history.KindOutage, history.KindSplit}
	removalKinds = []string{history.KindRemoveGrant, history.KindRevokeWorkload}
	orderedKinds = []string{history.KindWrite, history.KindRemoveGrant, history.KindRevokeWorkload, history.KindRevokeKey}
)

func isOK(event *history.Event) bool { return event.Outcome == history.OutcomeOK }

// isAnswered reports an outcome that depends on the state of keys.
func isAnswered(event *history.Event) bool {
	return isOK(event) || event.Outcome == history.OutcomeConflict
}

// findUncertainWrites returns the writes of unknown outcome that may have been applied. That excludes
// those that began after their actor lost its access (P3, P6).
func (c *Checker) findUncertainWrites() map[*history.Event]bool {
	removals, isUncertain := slices.Collect(c.selectEvents(removalKinds...)), map[*history.Event]bool{}
	for event := range c.selectEvents(history.KindWrite) {
		isUncertain[event] = event.Outcome == history.OutcomeUnknown && event.Actor != history.ActorOutsider &&
			!slices.ContainsFunc(removals, func(removal *history.Event) bool {
				return isOK(removal) && removal.Target == event.Actor && removal.End < event.Start
			})
	}
	return isUncertain
}

func (c *Checker) checkCoverage(verdict *Verdict) {
	const minAnswerCount = 100
	for event := range c.selectEvents(history.KindFault) {
		verdict.expect(isOK(event) && event.Count > 0, event, "effect_count=%d error=%q", event.Count, event.Error)
	}
	for _, kind := range requestKinds {
		answerCounts := map[bool]int{}
		for event := range c.selectEvents(kind) {
			if isAnswered(event) {
				answerCounts[event.IsOddHost]++
			}
		}
		verdict.expect(min(answerCounts[true], answerCounts[false]) >= minAnswerCount, &history.Event{Kind: kind},
			"odd hosts have %d answers and even hosts %d, expected at least %d", answerCounts[true], answerCounts[false], minAnswerCount)
	}
}
