package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// countProposedRequests tells the requests of fillQueue from those with one put.
func (f *fixture) countProposedRequests() (smallCount, largeCount int) {
	for _, block := range f.listProposedBlocks() {
		for _, request := range block.Requests {
			if request.ComputeCost() > operation.FullBlockCost/2 {
				largeCount++
			} else {
				smallCount++
			}
		}
	}
	return smallCount, largeCount
}

func (f *fixture) requireProposedCounts(expectedSmallCount, expectedLargeCount int) {
	f.t.Helper()
	smallCount, largeCount := f.countProposedRequests()
	require.Equal(f.t, []int{expectedSmallCount, expectedLargeCount}, []int{smallCount, largeCount})
}

func TestO1LargeRequestsAloneFillThePipeline(t *testing.T) {
	f := newFixture(t)
	f.fillQueue(buildWorkload(0, "import"))
	f.becomePrimary()
	f.requireProposedCounts(0, 8)
}

func TestO1LargeRequestsLeavePipelineRoomForSmallOnes(t *testing.T) {
	f := newFixture(t)
	f.fillQueue(buildWorkload(0, "flood"))
	require.True(t, f.core.EnqueueRequest(buildWorkload(1, "other"), 0, f.buildPuts(1)))
	first := f.becomePrimary()[0]
	for company := range 2 {
		require.True(t, f.core.EnqueueRequest(buildWorkload(company, "other"), 0, f.buildPuts(1)))
		f.advanceClock(10 * time.Millisecond)
	}
	f.requireProposedCounts(3, 2)
	require.Len(t, f.listProposedBlocks(), 3, "waiting large requests cause no empty block")

	f.isExecutionHeld = true
	f.sendVotes(preparePhase, self, first, quorumMembers...)
	f.sendVotes(commitPhase, self, first, quorumMembers...)
	require.Len(t, f.committed, 1)
	f.requireProposedCounts(3, 2)
	f.isExecutionHeld = false
	f.advanceClock(10 * time.Millisecond)
	f.requireProposedCounts(3, 4)
}

func TestO1LaggingCheckpointsThrottleOnlyLargeRequests(t *testing.T) {
	f := newFixture(t)
	f.core.SetCheckpointLag(true)
	f.fillQueue(buildWorkload(0, "flood"))
	f.becomePrimary()
	f.advanceClock(35 * time.Millisecond)
	f.requireProposedCounts(0, 2)
	f.advanceClock(15 * time.Millisecond)
	f.requireProposedCounts(0, 4)
	require.True(t, f.core.EnqueueRequest(buildWorkload(1, "other"), 0, f.buildPuts(1)))
	f.advanceClock(5 * time.Millisecond)
	f.requireProposedCounts(1, 4)
}

func TestO1FloodOfSmallRequestsFillsOnlyItsCompanysShares(t *testing.T) {
	const floodCount = 4000
	f := newFixture(t)
	for range floodCount {
		require.True(t, f.core.EnqueueRequest(buildWorkload(0, "flood"), 0, f.buildPuts(1)))
	}
	f.becomePrimary()
	for range 8 {
		f.advanceClock(5 * time.Millisecond)
	}
	proposedCount, _ := f.countProposedRequests()
	require.Less(t, proposedCount*f.buildPuts(1).ComputeCost(), operation.FullBlockCost*11/10)
	for company := range 2 {
		require.True(t, f.core.EnqueueRequest(buildWorkload(company, "other"), 0, f.buildPuts(1)))
	}
	f.advanceClock(5 * time.Millisecond)
	f.requireProposedCounts(proposedCount+2, 0)
}

func TestO1LightRequestsOfOneCompanyFillTheRoundTrip(t *testing.T) {
	const roundTrip, workloadCount = 39 * time.Millisecond, 400
	f := newFixture(t)
	f.becomePrimary()
	for _, member := range quorumMembers {
		status, _ := f.core.GetPeerStatus(member)
		f.core.HandleStatus(member, status, roundTrip)
	}
	require.Equal(t, roundTrip, f.core.GetMinRoundTrip())
	for index := range workloadCount {
		require.True(t, f.core.EnqueueRequest(buildWorkload(0, fmt.Sprint("workload", index)), 0, f.buildPuts(20)))
	}
	for range 20 {
		f.advanceClock(roundTrip)
	}
	proposedCount, _ := f.countProposedRequests()
	require.InDelta(t, 3<<20, proposedCount*f.buildPuts(20).ComputeCost(), 1<<17)
	require.True(t, f.core.EnqueueRequest(buildWorkload(1, "other"), 0, f.buildPuts(1)))
	f.advanceClock(roundTrip)
	f.requireProposedCounts(proposedCount+1, 0)
}

// BenchmarkAdvanceWithFullShares measures one step of a primary at which the floods of two companies wait for their shares.
func BenchmarkAdvanceWithFullShares(b *testing.B) {
	f := newFixture(b)
	for index := range 2 * 4000 {
		require.True(b, f.core.EnqueueRequest(buildWorkload(index%2, "flood"), 0, f.buildPuts(1)))
	}
	f.becomePrimary()
	f.advanceClock(20 * time.Millisecond)
	for b.Loop() {
		f.core.Advance()
	}
}
