package checker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/independent/history"
)

// checkSnapshots compares each snapshot with the watch's changes up to its sequence number, which must
// include each write that was saved before the call and none that began after it.
func (c *Checker) checkSnapshots(verdict *Verdict) {
	snapshots := slices.DeleteFunc(slices.Collect(c.selectEvents(history.KindSnapshot)), func(event *history.Event) bool { return !isOK(event) })
	slices.SortFunc(snapshots, func(a, b *history.Event) int { return cmp.Compare(a.Position.Sequence, b.Position.Sequence) })
	// A value of a write with an unknown outcome is stored with version 0.
	isStored, isUncertain := map[history.Step]bool{}, c.findUncertainWrites()
	var saved []*history.Event
	for event := range c.selectEvents(history.KindWrite) {
		if isOK(event) {
			saved = append(saved, event)
		}
		for _, step := range event.Steps {
			if isOK(event) || isUncertain[event] {
				isStored[history.Step{Key: step.Key, Value: step.Value, Version: step.Version}] = true
			}
		}
	}
	_, changes := c.collectChanges()
	versions := map[string]uint64{}
	for _, event := range snapshots {
		for ; len(changes) > 0 && changes[0].Position.Sequence <= event.Position.Sequence; changes = changes[1:] {
			if change := changes[0]; change.Change == changeDelete {
				delete(versions, change.Key)
			} else if strings.HasPrefix(change.Key, event.Target) {
				versions[change.Key] = change.Version
			}
		}
		wrongIndex := slices.IndexFunc(event.Steps, func(step history.Step) bool {
			return step.Version != versions[step.Key] || !isStored[step] && !isStored[history.Step{Key: step.Key, Value: step.Value}]
		})
		isCurrent := !slices.ContainsFunc(saved, func(write *history.Event) bool {
			isIncluded := write.Position.Sequence <= event.Position.Sequence
			return write.End < event.Start && !isIncluded || write.Start > event.End && isIncluded
		})
		verdict.expect(wrongIndex < 0 && len(event.Steps) == len(versions) && isCurrent, event,
			"is_current=%t wrong_step_index=%d key_count=%d, expected %d keys", isCurrent, wrongIndex, len(event.Steps), len(versions))
	}
}
