package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func loadConsortium(t *testing.T) *workload.Workload {
	definition, err := workload.Load("../../../../workloads/consortium-local.json")
	require.NoError(t, err)
	return definition
}

func TestFloorsAndWriteDeadlinesOfTheFourSites(t *testing.T) {
	definition := loadConsortium(t)
	for site, expected := range [][3]float64{{39, 78, 300}, {31, 87, 400}, {39, 87, 400}, {57, 126, 300}} {
		floors := newFloorModel(definition, nil).computeFloorsMs(site, 0)
		deadlineMs := computeWriteDeadlineMs(definition, definition.Sites[site].Replicas)
		require.Equal(t, expected, [3]float64{floors[history.ReadClass], floors[history.WriteClass], deadlineMs})
	}
}

func TestDeadlineSharesCountErrorsAndOmitLostHosts(t *testing.T) {
	definition := loadConsortium(t)
	siteLoss := fault.Record{Action: workload.SiteLoss, Targets: []int{2, 3}, AtMs: 100e3, EndMs: new(200e3)}
	traffic := []Traffic{{EgressBytes: []int64{60e6}}}
	tally := NewFleetTally(definition, []fault.Record{siteLoss}, make([]int, 600), traffic)
	addTiming := func(company uint8, class history.Class, outcome history.TimingOutcome, second, latencyMs int) {
		start := time.Duration(second) * time.Second
		tally.AddTiming(history.Timing{
			Origin: history.Origin{Company: company}, Class: class, Outcome: outcome,
			IntendedTime: start, SendTime: start, EndTime: start + time.Duration(latencyMs)*time.Millisecond,
		})
	}
	addTiming(0, history.ReadClass, history.Answered, 1, 150)
	addTiming(0, history.ReadClass, history.Answered, 2, 151)
	addTiming(0, history.ReadClass, history.Refused, 3, 1)
	addTiming(0, history.ReadClass, history.Unanswered, 4, 700)
	addTiming(0, history.ReadClass, history.Excluded, 5, 9000)
	addTiming(1, history.WriteClass, history.Answered, 99, 350)
	addTiming(1, history.WriteClass, history.Answered, 100, 350)
	result := New(definition)
	tally.FillReport(result)
	require.Equal(t, 0.25, result.DeadlineShare.Worst)
	require.Equal(t, map[string]float64{"write": 0.5}, result.DeadlineShare.ByCompany["org2"])
	require.Equal(t, 0.5, result.Phases[3].DeadlineShare.Worst)
	require.Equal(t, 700.0, result.Read.LongestStallMs)
	require.Nil(t, result.Read.P99Ms)
	require.InDelta(t, 8, result.Phases[0].EgressMbitPerSecond["org1"], 1e-9)
}

func TestBreakdownDividesCoresByRoleAndLateOperationsByCause(t *testing.T) {
	definition := loadConsortium(t)
	tally := NewFleetTally(definition, nil, make([]int, 600), nil)
	second := monitor.Interval{
		Replicas: []monitor.Usage{{CPUCores: 1, RSSBytes: 7}, {CPUCores: 3}, {CPUCores: 0.5}},
		Machine:  monitor.MachineCores{User: 4, Idle: 2}, NetworkPacketCount: 100,
	}
	placements := []fleet.Placement{
		{Name: "first", Role: fleet.GatewayRole}, {Role: fleet.GatewayRole}, {Role: fleet.GeneratorRole},
	}
	tally.AddUsage(placements, monitor.Measurement{Total: second, Seconds: slices.Repeat([]monitor.Interval{second}, 600)})
	addRead := func(outcome history.TimingOutcome, start, lag, latency time.Duration) {
		tally.AddTiming(
			history.Timing{Outcome: outcome, IntendedTime: start, SendTime: start + lag, EndTime: start + latency},
		)
	}
	const ms = time.Millisecond
	addRead(history.Answered, time.Second, 0, 150*ms)
	addRead(history.Answered, time.Second, 20*ms, 170*ms)
	addRead(history.Answered, 2*time.Second, 20*ms, 171*ms)
	addRead(history.Refused, 2*time.Second, 0, ms)
	result := New(definition)
	tally.FillReport(result)
	breakdown, durationUs := result.Phases[0].Breakdown, float64(definition.Phases[0].Duration.Microseconds())
	require.Equal(t, map[string]Lateness{"read": {
		Count: 3, ErrorCount: 1, GeneratorLagCount: 1, ByCompany: map[string]int{"org1": 3},
		WorstSeconds: []SecondCount{{Second: 2, Count: 2}, {Second: 1, Count: 1}},
	}}, breakdown.Late)
	require.Equal(t, 0.25, result.DeadlineShare.Worst)
	require.Equal(t, 0.5, result.DeadlineShare.WorstWithoutLag)
	expected := RoleUsage{
		ProcessCount:    2,
		CPUCores:        4,
		CPUCoresMax:     3,
		CPUMicroseconds: 4 * durationUs / 3,
		RSSBytesMax:     7,
	}
	require.Equal(t, expected, breakdown.Roles[fleet.GatewayRole])
	require.Equal(
		t,
		[]MachineUsage{{Name: "first", MachineCores: second.Machine, PacketsPerSecond: 100}},
		breakdown.Machines,
	)
}
