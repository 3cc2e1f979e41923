package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

// checkDurability requires each read to have at least the highest version that was saved before it
// began, the value that was saved under its version, and a final read of each saved key.
func (c *Checker) checkDurability(verdict *Verdict) {
	type savedStep struct {
		history.Step
		end time.Duration
	}
	type keyVersion struct {
		key     string
		version uint64
	}
	savedSteps, savedValues := map[string][]savedStep{}, map[keyVersion]string{}
	hasDelete := map[string]bool{}
	for event := range c.selectEvents(history.KindWrite) {
		for _, step := range event.Steps {
			hasDelete[step.Key] = hasDelete[step.Key] || step.Value == ""
			if isOK(event) && step.Value != "" {
				savedSteps[step.Key] = append(savedSteps[step.Key], savedStep{step, event.End})
				savedValues[keyVersion{step.Key, step.Version}] = step.Value
			}
		}
	}
	for _, steps := range savedSteps {
		slices.SortFunc(steps, func(a, b savedStep) int { return cmp.Compare(a.end, b.end) })
		for index := 1; index < len(steps); index++ {
			steps[index].Version = max(steps[index].Version, steps[index-1].Version)
		}
	}
	isReadBack := map[string]bool{}
	for event := range c.selectEvents(history.KindRead) {
		if !isOK(event) {
			continue
		}
		for _, step := range event.Steps {
			isReadBack[step.Key] = isReadBack[step.Key] || event.Actor == history.ActorReadBack
			steps := savedSteps[step.Key]
			if count := sort.Search(len(steps), func(index int) bool { return steps[index].end >= event.Start }); count > 0 {
				verdict.expect(step.Version >= steps[count-1].Version, event, "key=%s has version=%d, expected at least %d", step.Key, step.Version, steps[count-1].Version)
			}
			if expected, isSaved := savedValues[keyVersion{step.Key, step.Version}]; isSaved && (step.Value != "" || !hasDelete[step.Key]) {
				verdict.expect(step.Value == expected, event, "key=%s version=%d has value=%q, expected %q", step.Key, step.Version, step.Value, expected)
			}
		}
	}
	for key := range savedSteps {
		verdict.expect(isReadBack[key], &history.Event{}, "key=%s was not read back", key)
	}
}

func (c *Checker) checkTotalOrder(verdict *Verdict) {
	var writes []*history.Event
	for event := range c.selectEvents(orderedKinds...) {
		if isAnswered(event) {
			writes = append(writes, event)
		}
	}
	slices.SortFunc(writes, func(a, b *history.Event) int {
		return cmp.Or(cmp.Compare(a.Position.Sequence, b.Position.Sequence), cmp.Compare(a.Position.Index, b.Position.Index))
	})
	var latestStart time.Duration
	for index, event := range writes {
		verdict.expect(index == 0 || writes[index-1].Position != event.Position, event, "two writes have position=%v", event.Position)
		verdict.expect(event.End >= latestStart, event, "it is ordered after a write that began at %s", latestStart)
		latestStart = max(latestStart, event.Start)
	}
}

// checkVersionOrder requires that a read of a key has at least, and a put more than, the highest version
// that any earlier call returned. For a key with only puts, that and checkDurability amount to
// linearizability, without a search, so it also covers the keys with too many concurrent calls for one.
func (c *Checker) checkVersionOrder(verdict *Verdict) {
	events := slices.DeleteFunc(slices.Collect(c.selectEvents(history.KindRead, history.KindWrite)), func(event *history.Event) bool { return !isOK(event) })
	ended := slices.SortedFunc(slices.Values(events), func(a, b *history.Event) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(events, func(a, b *history.Event) int { return cmp.Compare(a.Start, b.Start) })
	minVersions := map[string]uint64{}
	for _, event := range events {
		for ; ended[0].End < event.Start; ended = ended[1:] {
			for _, step := range ended[0].Steps {
				minVersions[step.Key] = max(minVersions[step.Key], step.Version)
			}
		}
		for _, step := range event.Steps {
			minVersion := minVersions[step.Key]
			if event.Kind == history.KindWrite && step.Value != "" {
				minVersion++
			}
			verdict.expect(step.Version >= minVersion, event, "key=%s has version=%d, expected at least %d", step.Key, step.Version, minVersion)
		}
	}
}
