package verification

import (
	"go/types"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

var limitUnits = map[string]int64{
	"": 1, "B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30,
	"s": int64(time.Second), "min": int64(time.Minute), "days": int64(24 * time.Hour),
}

// TestDocumentedLimitsEqualTheirConstants type-checks the sources, because most constants are unexported.
func TestDocumentedLimitsEqualTheirConstants(t *testing.T) {
	page := readPage(t, "guide/limits.md")
	rows := regexp.MustCompile("(?m)\\| ([\\d,]+) ?(\\w*) \\| `(\\w+)\\.(\\w+)` \\|$").FindAllStringSubmatch(page, -1)
	require.Len(t, rows, strings.Count(page, "\n| ")-1, "every row but the heading needs a value and a constant")
	listed, err := packages.Load(&packages.Config{Dir: repositoryRoot, Mode: packages.NeedName}, "./client", "./internal/...")
	require.NoError(t, err)
	var patterns []string
	for _, entry := range listed {
		if strings.Contains(page, "`"+entry.Name+".") && !strings.Contains(entry.PkgPath, "/internal/testing/") {
			patterns = append(patterns, entry.PkgPath)
		}
	}
	loaded, err := packages.Load(&packages.Config{Dir: repositoryRoot, Mode: packages.NeedName | packages.NeedSyntax | packages.NeedTypes}, patterns...)
	require.NoError(t, err)
	scopes := map[string]*types.Scope{}
	for _, entry := range loaded {
		require.Empty(t, entry.Errors)
		scopes[path.Base(entry.PkgPath)] = entry.Types.Scope()
	}
	for _, row := range rows {
		number, err := strconv.ParseInt(strings.ReplaceAll(row[1], ",", ""), 10, 64)
		require.NoError(t, err, row[0])
		definition, isConstant := scopes[row[3]].Lookup(row[4]).(*types.Const)
		require.True(t, isConstant, row[0])
		require.Equal(t, definition.Val().ExactString(), strconv.FormatInt(number*limitUnits[row[2]], 10), row[0])
	}
	for _, name := range scopes["client"].Names() {
		if strings.HasPrefix(name, "Max") {
			require.True(t, strings.Contains(page, "`client."+name+"`"), "docs/guide/limits.md lacks client.%s", name)
		}
	}
}
