package checker

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

const (
	// resumptionTimeout is this checker's reading of "within seconds" in P4.
	resumptionTimeout = 10 * time.Second
	// watchErrorTimeout is the documented 10 s, plus 1 s for scheduling.
	watchErrorTimeout = 11 * time.Second
)

func isWithin(event, interval *history.Event) bool {
	return event.Start > interval.Start && event.End < interval.End
}

func (c *Checker) checkOutages(verdict *Verdict) {
	for split := range c.selectEvents(history.KindSplit) {
		for event := range c.selectEvents(orderedKinds...) {
			if isWithin(event, split) {
				verdict.expect(!isAnswered(event), event, "saved while the replicas were split")
			}
		}
	}
	for outage := range c.selectEvents(history.KindOutage) {
		for event := range c.selectEvents(append(requestKinds, history.KindSnapshot)...) {
			if isWithin(event, outage) {
				verdict.expect(!isAnswered(event) && event.Outcome != history.OutcomeDenied, event, "answered while %d replicas were stopped", outage.Count)
			}
		}
		if outage.End-outage.Start < watchErrorTimeout {
			continue
		}
		activeWatchers, hasError := map[string]*history.Event{}, map[string]bool{}
		for event := range c.selectEvents(history.KindWatch) {
			if event.End > outage.Start && event.Start < outage.End {
				activeWatchers[event.Actor] = event
				hasError[event.Actor] = hasError[event.Actor] || event.Outcome == history.OutcomeNoQuorum && event.End < outage.Start+watchErrorTimeout
			}
		}
		for actor, event := range activeWatchers {
			verdict.expect(hasError[actor], event, "no error within %s of the outage at %s", watchErrorTimeout, outage.Start)
		}
	}
}

// checkResumption requires each kind of request to succeed on both kinds of client after an outage,
// unless the next outage starts within resumptionTimeout.
func (c *Checker) checkResumption(verdict *Verdict) {
	outages := slices.Collect(c.selectEvents(outageKinds...))
	for index, outage := range outages {
		window := &history.Event{Start: outage.End, End: outage.End + resumptionTimeout}
		isInterrupted := index+1 < len(outages) && outages[index+1].Start < window.End && outages[index+1].End >= window.Start
		for _, kind := range requestKinds {
			hasResumed := map[bool]bool{}
			for event := range c.selectEvents(kind) {
				hasResumed[event.IsOddHost] = hasResumed[event.IsOddHost] || isOK(event) && isWithin(event, window)
			}
			if haveBothResumed := hasResumed[true] && hasResumed[false]; haveBothResumed || !isInterrupted {
				verdict.expect(haveBothResumed, outage, "no %s succeeded within %s", kind, resumptionTimeout)
			}
		}
	}
}

// checkProgress bounds the time between two saved writes during which at most f replicas were stopped.
func (c *Checker) checkProgress(verdict *Verdict) {
	outages := slices.Collect(c.selectEvents(outageKinds...))
	var previous *history.Event
	for event := range c.selectEvents(history.KindWrite) {
		if !isOK(event) {
			continue
		}
		if previous != nil {
			stall := event.End - previous.End
			for _, outage := range outages {
				stall -= max(0, min(event.End, outage.End)-max(previous.End, outage.Start))
			}
			verdict.expect(stall <= resumptionTimeout, event, "no write was saved for %s although a quorum was running", stall)
		}
		previous = event
	}
}
