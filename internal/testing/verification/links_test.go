package verification

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
)

// readProse returns a Markdown file without its code blocks, whose comments would match headingPattern.
func readProse(t *testing.T, root fs.FS, filePath string) string {
	content, err := fs.ReadFile(root, filePath)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchor that GitHub generates for each heading.
func listAnchors(prose string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// listPages returns the paths of the Markdown files in directory and its subdirectories.
func listPages(t *testing.T, root fs.FS, directory string) (pagePaths []string) {
	require.NoError(t, fs.WalkDir(root, directory, func(filePath string, _ fs.DirEntry, err error) error {
		if path.Ext(filePath) == ".md" {
			pagePaths = append(pagePaths, filePath)
		}
		return err
	}))
	require.NotEmpty(t, pagePaths)
	return pagePaths
}

func TestIndexLinksEveryPageAndLinksResolve(t *testing.T) {
	root := os.DirFS(repositoryRoot)
	pagePaths := listPages(t, root, "docs")
	index := readProse(t, root, "docs/README.md")
	for _, pagePath := range pagePaths {
		name := strings.TrimPrefix(pagePath, "docs/")
		assert.True(t, name == "README.md" || strings.Contains(index, "]("+name+")"), "docs/README.md has no link to %s", name)
	}
	journalIndexPaths, err := fs.Glob(root, "journal/*/README.md")
	require.NoError(t, err)
	sourcePaths := slices.Concat(pagePaths, journalIndexPaths, []string{"README.md", "CHANGELOG.md", "journal/README.md"})
	for _, sourcePath := range sourcePaths {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readProse(t, root, sourcePath), -1) {
			targetPath, anchor := sourcePath, link[2]
			if link[1] != "" {
				targetPath = path.Join(path.Dir(sourcePath), link[1])
			}
			_, err := fs.Stat(root, targetPath)
			if assert.NoError(t, err, "link in %s", sourcePath) && anchor != "" {
				assert.Contains(t, listAnchors(readProse(t, root, targetPath)), anchor, "link in %s to %s", sourcePath, targetPath)
			}
		}
	}
}

func TestEveryJournalEntryIsInItsSubsystemIndex(t *testing.T) {
	root := os.DirFS(repositoryRoot)
	for _, entryPath := range listPages(t, root, "journal") {
		directory, name := path.Split(entryPath)
		if name == "README.md" {
			continue
		}
		assert.Regexp(t, `^journal/[a-z-]+/\d{4}-`, entryPath)
		isListed := strings.Contains(readProse(t, root, directory+"README.md"), "]("+name+")")
		assert.True(t, isListed, "%sREADME.md has no link to %s", directory, name)
	}
}
