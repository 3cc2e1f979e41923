package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireStepOrder(t *testing.T, text string, steps ...string) {
	t.Helper()
	previousIndex := -1
	for _, step := range steps {
		index := strings.Index(text, step)
		require.Greater(t, index, previousIndex, "step=%q", step)
		previousIndex = index
	}
}

func TestUpgradeGuideListsDependentStepsInOrder(t *testing.T) {
	requireStepOrder(t, readRepositoryFile(t, "docs/operations/earlier-releases.md"),
		"company reissue", "backup create", "Stop all replicas", "company publish-keys", "company rewrap")
}

func TestUpgradeGuideListsDowngradeStepsInOrder(t *testing.T) {
	_, section, _ := strings.Cut(readRepositoryFile(t, "docs/operations/earlier-releases.md"), "## Going back")
	section, _, _ = strings.Cut(section, "\n#")
	requireStepOrder(t, section, "workload list", "$DIR/replica", "install-files", "--revoke", "recovery-wrapping-key")
}
