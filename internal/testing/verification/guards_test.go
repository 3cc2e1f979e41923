package verification

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	nodePackage    = "internal/core/node"
	catchUpPackage = "internal/core/catchup"
)

// guard is one check of a protocol rule, and a test that fails without it with output that matches the regular
// expression expectedOutput. Unlike mutations, all guards share one build, in which isMutated selects one at run time.
type guard struct {
	name, testName, expectedOutput string
	removal                        edit
}

var guards = slices.Concat(orderingGuards, replicaGuards, exchangeGuards, resultSharingGuards)

func replaceText(path, original, replacement string) edit { return edit{path, original, replacement} }

func insertBefore(path, original, text string) edit { return edit{path, original, text + original} }

func insertAfter(path, original, text string) edit { return edit{path, original, original + text} }

func forceFalse(path, condition string) edit {
	return edit{path, condition, "((" + condition + ") && !isMutated)"}
}

func forceTrue(path, condition string) edit {
	return edit{path, condition, "((" + condition + ") || isMutated)"}
}

func skipStatement(path, statement string) edit {
	return edit{path, statement, "if !isMutated {\n" + statement + "\n}"}
}

// addContext selects the occurrence between prefix and suffix.
func (e edit) addContext(prefix, suffix string) edit {
	return edit{e.path, prefix + e.original + suffix, prefix + e.replacement + suffix}
}

// combineGuards returns the edits of all guards. Each edited package needs a variable mutatedGuard.
func combineGuards() mutation {
	combined := mutation{name: "guards"}
	for _, entry := range guards {
		removal, isMutated := entry.removal, fmt.Sprintf("(mutatedGuard == %q)", entry.name)
		removal.replacement = strings.ReplaceAll(removal.replacement, "isMutated", isMutated)
		combined.edits = append(combined.edits, removal)
	}
	return combined
}

func TestEveryGuardCanBeRemoved(t *testing.T) {
	require.NotEmpty(t, combineGuards().applyEdits(t))
	testPackages := findTestPackages(t)
	for _, entry := range guards {
		require.Len(t, testPackages[entry.testName], 1, "guard %s: definitions of %s", entry.name, entry.testName)
	}
}
