package checker

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/rivenmoor/heptad/independent/history"
)

const searchTimeout = time.Minute

// groupState follows docs/guide/data-model.md: a put adds a version, and a delete keeps the version.
type groupState struct {
	versions [history.GroupKeyCount]uint64
	values   [history.GroupKeyCount]string
	// hasEnded is set by a final operation. Writes of unknown outcome that follow it were never applied.
	hasEnded bool
}

// getKeyIndex returns the digit that ends a key of a group.
func getKeyIndex(key string) int { return int(key[len(key)-1]) % history.GroupKeyCount }

func applyEvent(state groupState, event *history.Event) (bool, groupState) {
	switch {
	case event == nil || state.hasEnded:
		return true, groupState{hasEnded: true}
	case event.Kind == history.KindRead:
		return !slices.ContainsFunc(event.Steps, func(step history.Step) bool {
			index := getKeyIndex(step.Key)
			return step.Version != state.versions[index] || step.Value != state.values[index]
		}), state
	case event.Kind == history.KindList:
		var expected []string
		for index, value := range state.values {
			if value != "" {
				expected = append(expected, event.Group+strconv.Itoa(index))
			}
		}
		return slices.Equal(event.Names, expected), state
	}
	next, versionsMatch := state, true
	for stepIndex, step := range event.Steps {
		index := getKeyIndex(step.Key)
		if step.ExpectedVersion != nil && *step.ExpectedVersion != next.versions[index] {
			return event.Outcome == history.OutcomeConflict && event.FailedIndex == stepIndex && step.Version == next.versions[index], state
		}
		if next.values[index] = step.Value; step.Value != "" {
			next.versions[index]++
		}
		versionsMatch = versionsMatch && step.Version == next.versions[index]
	}
	if event.Outcome == history.OutcomeUnknown {
		return next != state, next // One without an effect can follow the final operation, which shortens the search.
	}
	return isOK(event) && versionsMatch, next
}

// checkLinearizability omits writes with a definite error, so any effect of one is a violation.
func (c *Checker) checkLinearizability(verdict *Verdict) {
	const endTime = math.MaxInt64 - 2
	groups, isUncertain := map[string][]porcupine.Operation{}, c.findUncertainWrites()
	for event := range c.selectEvents(requestKinds...) {
		operation := porcupine.Operation{Input: event, Call: int64(event.Start), Return: int64(event.End)}
		if isUncertain[event] {
			operation.Return = math.MaxInt64
		} else if !isAnswered(event) {
			continue
		}
		if event.Group != "" {
			groups[event.Group] = append(groups[event.Group], operation)
		}
	}
	model := porcupine.Model{
		Init: func() any { return groupState{} },
		Step: func(state, input, _ any) (bool, any) { return applyEvent(state.(groupState), input.(*history.Event)) },
	}
	results := make(chan Verdict)
	for group, operations := range groups {
		go func() {
			final := porcupine.Operation{Input: (*history.Event)(nil), Call: endTime, Return: endTime + 1}
			result, groupVerdict := porcupine.CheckOperationsTimeout(model, append(operations, final), searchTimeout), Verdict{CheckedCount: len(operations)}
			if result != porcupine.Ok {
				groupVerdict.Violations = []string{"group=" + group + ": the search result is " + string(result)}
			}
			results <- groupVerdict
		}()
	}
	for range groups {
		groupVerdict := <-results
		verdict.CheckedCount += groupVerdict.CheckedCount
		verdict.Violations = append(verdict.Violations, groupVerdict.Violations...)
	}
}
