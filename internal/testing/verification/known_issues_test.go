package verification

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	var expectedNames []string
	definition := regexp.MustCompile(`(?ms)^func (?:\([^)]*\) )?(\w+)\(.*?^}`)
	visitTestFiles(t, func(_ string, content []byte) {
		for _, match := range definition.FindAllStringSubmatch(string(content), -1) {
			if strings.Contains(match[0], "knownbugtest."+"ExpectFailure(") {
				expectedNames = append(expectedNames, match[1])
			}
		}
	})
	readme, err := os.ReadFile(filepath.Join(repositoryRoot, "README.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.ElementsMatch(t, expectedNames, regexp.MustCompile(`\b[Tt]est[A-Z]\w+`).FindAllString(section, -1))
}
