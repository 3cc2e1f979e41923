package verification

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func visitTestFiles(t *testing.T, visit func(filePath string, content []byte)) {
	root := os.DirFS(repositoryRoot)
	require.NoError(t, fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && filePath != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case !strings.HasSuffix(filePath, "_test.go"):
			return nil
		}
		content, err := fs.ReadFile(root, filePath)
		visit(filePath, content)
		return err
	}))
}

// findTestPackages returns the directories that define each test or fuzz target, by its name.
func findTestPackages(t *testing.T) map[string][]string {
	definition, packages := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`), map[string][]string{}
	visitTestFiles(t, func(filePath string, content []byte) {
		for _, match := range definition.FindAllSubmatch(content, -1) {
			packages[string(match[1])] = append(packages[string(match[1])], path.Dir(filePath))
		}
	})
	return packages
}

func readPage(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", name))
	require.NoError(t, err)
	return string(content)
}

func TestEveryDocumentedTestExists(t *testing.T) {
	testPackages := findTestPackages(t)
	for _, page := range []string{"internals/verification.md", "internals/threat-model.md"} {
		names := regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w+`).FindAllString(readPage(t, page), -1)
		require.NotEmpty(t, names, page)
		for _, name := range names {
			require.NotEmpty(t, testPackages[name], "docs/%s names %s, which does not exist", page, name)
		}
	}
}

func TestEveryMutationIsDocumented(t *testing.T) {
	page := readPage(t, "internals/verification.md")
	for _, mutation := range mutations {
		row := regexp.MustCompile("(?m)^\\| `" + mutation.name + "` .*").FindString(page)
		for _, detector := range mutation.detectors {
			require.Contains(t, row, detector.testName, "row of mutation %s", mutation.name)
		}
	}
}
