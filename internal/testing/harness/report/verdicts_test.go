package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestVerdictsJudgeEachClassAndBound(t *testing.T) {
	write := buildRead(3, 600, true)
	write.IsWrite = true
	built := buildReport(buildRead(0, 50, true), buildRead(1, 400, true), buildRead(2, 3, false), write, buildRead(1000, 1010, true))
	built.Capacity, built.ViewChangeCount = &Capacity{SaturationRate: 4}, 1
	built.Faults = []fault.Record{{Details: map[string]int{fault.RevocationMsDetail: 20}}, {}}
	built.AddRewrite(generator.Rewrite{SavedKeyCount: 9, Duration: 500 * time.Millisecond})
	built.AddVerdicts(&workload.Workload{
		KeyCount: 10,
		Phases: []workload.Phase{
			{Mix: workload.Mix{Get: 1, Put: 1}, Expect: workload.PhaseExpectations{MinSaturationShare: new(0.9), MaxReadP99Ms: new(1000.0), MaxErrorCount: new(0.0)}},
			{Expect: workload.PhaseExpectations{MinOnTimeShare: new(0.99)}},
		},
		Faults: []workload.Fault{{Action: workload.ClientFlood}, {Action: workload.ClientFlood}},
		Expect: workload.Expectations{MinViewChangeCount: new(1.0), MaxViewChangeCount: new(0.0), MaxRevocationMs: new(1000.0), MinRewriteOnTimeShare: new(0.5)},
	}, true)
	var lines []string
	for _, verdict := range built.Verdicts {
		lines = append(lines, verdict.String())
	}
	require.Equal(t, []string{
		"PASS first reads within 500 ms / saturation: 1, expected >= 0.9",
		"FAIL first reads p99 ms: none, expected <= 1000",
		"FAIL first writes within 500 ms / saturation: 0, expected >= 0.9",
		"FAIL first errors: 1, expected <= 0",
		"PASS second reads on time: 1, expected >= 0.99",
		"PASS view changes: 1, expected >= 1",
		"FAIL view changes: 1, expected <= 0",
		"PASS revocation ms: 20, expected <= 1000",
		"FAIL revocation ms: none, expected <= 1000",
		"FAIL rewritten keys: 9, expected >= 10",
		"FAIL on time during the rewrite: 0.25, expected >= 0.5",
	}, lines)
}
