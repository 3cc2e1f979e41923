package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

func TestListsTransactionsAndWatchesAreCorrectWithTwoLiars(t *testing.T) {
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	summary, err := executeCommand(t, "run", "../../workloads/lifecycle.json", "--report", reportPath, "--directory", filepath.Join(directory, "run"))
	t.Log(summary)
	require.NoError(t, err)
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(content, &result))
	require.Equal(t, 150, result.Watches.WatcherCount)
	require.Greater(t, result.Watches.DeliveryCount, 500)
	require.Greater(t, result.Coverage.ListedKeyCount, 1000)
	require.Positive(t, result.RuleCounts[outvotedReadRule])
	require.GreaterOrEqual(t, result.TLSHandshakeCount, uint64(7*5), "7 hosts reconnect to at least a quorum")
}
