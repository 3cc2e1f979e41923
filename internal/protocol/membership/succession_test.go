package membership

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLargeModelSelected = flag.Bool("large-model", false, "also check the targets that take minutes")

func TestM11ModelHasNoViolation(t *testing.T) {
	targets := []modelOptions{
		{voterCount: 4, spareCount: 3}, {voterCount: 3, expelledCount: 1, spareCount: 3},
		{voterCount: 5, spareCount: 2}, {voterCount: 4, expelledCount: 1, spareCount: 2},
		{voterCount: 6, spareCount: 1, hasFixedProposals: true}, {voterCount: 7, spareCount: 1, hasFixedProposals: true},
	}
	if *isLargeModelSelected {
		targets = []modelOptions{
			{voterCount: 6, spareCount: 2}, {voterCount: 5, expelledCount: 1, spareCount: 2}, {voterCount: 7, spareCount: 2},
			{voterCount: 6, expelledCount: 1, spareCount: 2}, {voterCount: 8, spareCount: 2, hasFixedProposals: true},
			{voterCount: 9, spareCount: 1, hasFixedProposals: true},
		}
	}
	for _, options := range targets {
		name := fmt.Sprintf("voter_count=%d expelled_count=%d", options.voterCount, options.expelledCount)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			violations, stateCount := exploreModel(options, "")
			t.Logf("state_count=%d", stateCount)
			require.Empty(t, violations, "M11 violated")
		})
	}
}

func TestM11ModelFindsViolationWithoutEachRule(t *testing.T) {
	for name, control := range map[string]struct {
		options  modelOptions
		expected string
	}{
		"addition and then removal": {modelOptions{voterCount: 4, spareCount: 1, ignoresEarlierLists: true}, forkViolation},
		"replacement in one step":   {modelOptions{voterCount: 4, spareCount: 1, replacesInOneStep: true}, forkViolation},
		"expelled member beside f":  {modelOptions{voterCount: 4, spareCount: 2, exemptsExpelled: true}, forkViolation},
		"view change without locks": {modelOptions{voterCount: 4, ignoresLocks: true}, forkViolation},
		"growth without hand-over": {
			modelOptions{voterCount: 6, spareCount: 1, hasFixedProposals: true, ignoresHandOver: true}, staleQuorumViolation,
		},
		"removal among six": {modelOptions{voterCount: 6, removesAtAnySize: true}, forkViolation},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			violations, stateCount := exploreModel(control.options, control.expected)
			t.Logf("state_count=%d", stateCount)
			require.True(t, violations[control.expected], "found only %v", violations)
		})
	}
}

// This is the limit that the threat model states.
func TestM11ModelForksVoterThatMissesGrowthBesideLargerFaultCount(t *testing.T) {
	if !*isLargeModelSelected {
		t.Skip("-large-model is not set")
	}
	options := modelOptions{voterCount: 6, spareCount: 1, promisesLargerFaultCount: true}
	violations, _ := exploreModel(options, forkViolation)
	require.True(t, violations[forkViolation])
}

// This is known issue 94.
func TestM11ModelMisleadsVoterThatMissesDirectRemoval(t *testing.T) {
	violations, _ := exploreModel(modelOptions{voterCount: 5, promisesDirectRemoval: true}, confirmationViolation)
	require.True(t, violations[confirmationViolation])
}
