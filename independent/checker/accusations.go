package checker

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

// checkAccusations requires that a host counts a false answer only while that member misbehaves, or while
// such an answer can still be under comparison.
func (c *Checker) checkAccusations(verdict *Verdict) {
	const maxComparisonDelay = time.Second
	intervals := slices.Collect(c.selectEvents(history.KindByzantine))
	for event := range c.selectEvents(history.KindAccusation) {
		verdict.expect(slices.ContainsFunc(intervals, func(interval *history.Event) bool {
			return interval.Target == event.Target && event.End > interval.Start && event.Start < interval.End+maxComparisonDelay
		}), event, "a correct member has the counters %v", event.Names)
	}
}
