package accessfile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScopeWithWildcardIsRefused(t *testing.T) {
	now := time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC)
	for suffix, isRefused := range map[string]bool{
		"cards/*": true, "*": true, "card*": true, "*/visa": true, "+/visa": true, "+/": true, "cards/ ": true,
		"cards /": true, " cards": true, "cards\u00a0": true, "c++/": false, "bank cards/": false,
	} {
		file, err := parseText(strings.Replace(validFile, "cards/", suffix, 1))
		require.NoError(t, err, suffix)
		_, err = file.BuildPlan(Access{}, true, now)
		if !isRefused {
			require.NoError(t, err, suffix)
			continue
		}
		require.ErrorContains(t, err, "line 7: the scope", suffix)

		plan, err := file.BuildPlan(file.Access, true, now)
		require.NoError(t, err, "an export of the cluster's grants stays valid")
		require.Zero(t, plan.CountChanges())
	}
}

func TestGranteeWithOuterSpaceIsRefused(t *testing.T) {
	file, err := parseText(strings.Replace(validFile, "group/sre", "group/sre ", 1))
	require.NoError(t, err)
	_, err = file.BuildPlan(Access{}, true, time.Now())
	require.ErrorContains(t, err, "outer white space")
}
