package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestAuditFollowerSkipsEntriesOnlyAfterTimeout(t *testing.T) {
	var output strings.Builder
	stream := &auditStream{output: bufio.NewWriter(&output), encoder: json.NewEncoder(&output)}
	follower := auditFollower{stream: stream, cursor: auditCursor{Company: "org1"}}
	gap := client.AuditGap{FirstIndex: 3, LastIndex: 5}
	require.ErrorIs(t, follower.printGap(gap), errAuditGap)
	require.Empty(t, output.String())
	follower.gapStartTime = follower.gapStartTime.Add(-auditGapTimeout)
	require.NoError(t, follower.printGap(gap))
	require.JSONEq(t, `{"company":"org1","action":"gap","first_index":3,"last_index":5}`, output.String())
}

// auditHistory is a company's entries, whose times are their indexes in seconds. Those up to lostIndex are deleted.
type auditHistory struct{ lostIndex, headIndex uint64 }

func (h auditHistory) listAudit(
	_ context.Context, options client.AuditOptions, visit func(client.AuditEntry) error,
) (client.AuditSummary, error) {
	summary := client.AuditSummary{HeadIndex: h.headIndex}
	firstIndex := max(1, options.FromIndex, uint64(max(0, options.Since.Unix())))
	if firstIndex <= h.lostIndex {
		summary.Gaps = []client.AuditGap{{FirstIndex: firstIndex, LastIndex: h.lostIndex}}
	}
	for index := max(firstIndex, h.lostIndex+1); index <= h.headIndex; index++ {
		if err := visit(client.AuditEntry{Index: index, Time: time.Unix(int64(index), 0)}); err != nil {
			return summary, err
		}
	}
	return summary, nil
}

func TestAuditFollowerReportsGapBeforeItsFirstEntry(t *testing.T) {
	since := client.AuditOptions{Since: time.Unix(4, 0)}
	for name, test := range map[string]struct {
		options  client.AuditOptions
		runs     []auditHistory
		expected string
	}{
		"idle first run":     {since, []auditHistory{{0, 3}, {6, 7}}, "4-6 7"},
		"empty history":      {client.AuditOptions{}, []auditHistory{{0, 0}, {2, 3}}, "1-2 3"},
		"first index":        {client.AuditOptions{FromIndex: 4}, []auditHistory{{0, 3}, {0, 4}}, "4"},
		"lost before start":  {since, []auditHistory{{5, 6}}, "4-5 6"},
		"lost at the end":    {since, []auditHistory{{0, 4}, {6, 6}, {6, 7}}, "4 5-6 7"},
		"future start":       {since, []auditHistory{{0, 1}, {0, 5}}, "4 5"},
		"all that is stored": {client.AuditOptions{}, []auditHistory{{2, 3}}, "3"},
	} {
		var output strings.Builder
		cursorPath, options := filepath.Join(t.TempDir(), "cursor"), test.options
		stream := &auditStream{call: &invocation{command: &cobra.Command{}}, output: bufio.NewWriter(&output)}
		stream.encoder = json.NewEncoder(stream.output)
		for _, history := range test.runs {
			follower := auditFollower{stream: stream, cursorPath: cursorPath, options: options, listAudit: history.listAudit}
			follower.gapStartTime, options = time.Now().Add(-auditGapTimeout), client.AuditOptions{}
			require.NoError(t, follower.loadCursor("org1"), name)
			require.NoError(t, follower.printNewChanges(t.Context()), name)
			require.NoError(t, follower.saveCursor(), name)
		}
		var lines []string
		for text := range strings.Lines(output.String()) {
			var line struct {
				client.AuditGap
				Index uint64
			}
			require.NoError(t, json.Unmarshal([]byte(text), &line))
			if line.Index != 0 {
				lines = append(lines, fmt.Sprint(line.Index))
			} else {
				lines = append(lines, fmt.Sprintf("%d-%d", line.FirstIndex, line.LastIndex))
			}
		}
		require.Equal(t, test.expected, strings.Join(lines, " "), name)
	}
}

func TestAuditStreamWritesOnlyCompleteLines(t *testing.T) {
	var output strings.Builder
	stream := &auditStream{output: bufio.NewWriterSize(&output, auditOutputBufferBytes)}
	stream.encoder = json.NewEncoder(stream.output)
	for output.Len() == 0 {
		require.NoError(t, stream.printLine(strings.Repeat("a", 1000)))
	}
	require.True(t, strings.HasSuffix(output.String(), "\n"))
}

func TestRestartedAuditFollowerKeepsFirstSelection(t *testing.T) {
	cursorPath, firstSince := filepath.Join(t.TempDir(), "cursor"), time.Unix(1000, 0).UTC()
	stream := &auditStream{call: &invocation{command: &cobra.Command{}}, output: bufio.NewWriter(io.Discard)}
	for _, options := range []client.AuditOptions{{Since: firstSince}, {Since: time.Now(), LastCount: 1}} {
		follower := auditFollower{stream: stream, cursorPath: cursorPath, options: options}
		require.NoError(t, follower.loadCursor("org1"))
		require.Equal(t, client.AuditOptions{Since: firstSince}, follower.options)
		require.Equal(t, firstSince, follower.cursor.Reads.Since)
	}
}

func TestAuditFollowerRetriesRefusalsForLoad(t *testing.T) {
	require.True(t, isTemporaryAuditError(client.ErrRateLimited))
	require.True(t, isTemporaryAuditError(client.ErrOverloaded))
	require.False(t, isTemporaryAuditError(client.ErrDenied))
}
