package verification

import (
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
	page := readPage(t, "known-issues.md")
	require.ElementsMatch(t, expectedNames, regexp.MustCompile(`\b[Tt]est[A-Z]\w+`).FindAllString(page, -1))
}
