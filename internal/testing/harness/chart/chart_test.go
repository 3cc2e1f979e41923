package chart

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

func TestSaveDrawsSeriesAndFaultsDespiteFailedSeconds(t *testing.T) {
	answered := report.Classes{Read: report.Latency{Count: 10, P50Ms: new(0.0), P99Ms: new(30.0)}}
	failed := report.Classes{Read: report.Latency{Count: 10, ErrorCount: 10, LateCount: 10}}
	path := filepath.Join(t.TempDir(), "chart.svg")
	for _, timeline := range [][]report.Second{{{Classes: failed}}, {{Classes: answered}, {Second: 1, Classes: failed}, {Second: 2, Classes: answered}}} {
		require.NoError(t, Save(&report.Report{
			Classes: answered, Timeline: timeline, Flatness: &report.Flatness{},
			Faults: []fault.Record{{Action: "kill", EndMs: new(9000.0)}, {Action: "byzantine", Mode: "silent"}},
		}, path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, text := range []string{"read p99", "on time", "resident", "kill", "silent"} {
			require.Contains(t, string(content), ">"+text+"<")
		}
		require.NotContains(t, string(content), "write p99")
		require.NotContains(t, string(content), "NaN")
	}
	require.ErrorContains(t, Save(&report.Report{}, path), "no timeline")
	require.ErrorContains(t, Save(&report.Report{}, "chart.txt"), ".svg or .png")
}
