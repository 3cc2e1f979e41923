package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangelogListsDependentStepsInOrder(t *testing.T) {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, "CHANGELOG.md"))
	require.NoError(t, err)
	for heading, steps := range map[string][]string{
		"### Upgrade to this release": {"company reissue", "backup create", "Stop all replicas", "company publish-keys", "company rewrap"},
		"### Going back":              {"restore approve", "install-files", "--skip-own-disk", "--revoke", "recovery-wrapping-key"},
	} {
		_, section, _ := strings.Cut(string(content), heading)
		section, _, _ = strings.Cut(section, "\n#")
		previousIndex := -1
		for _, step := range steps {
			index := strings.Index(section, step)
			require.Greater(t, index, previousIndex, "section=%q step=%q", heading, step)
			previousIndex = index
		}
	}
}
