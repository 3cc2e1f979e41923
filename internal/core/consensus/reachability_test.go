package consensus_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestV1ReplicaAsksPastAtMostFaultCountMembers(t *testing.T) {
	f := newFixture(t)
	const view = 1 + self
	f.enterView(view)
	for member := range memberCount {
		if member != self {
			f.sendStatus(&wire.Status{Epoch: f.epoch.Number, UnreachableMembers: math.MaxUint64}, member)
		}
	}
	require.EqualValues(t, view, f.core.GetRequestedView(), "reports alone raise no suspicion")
	f.core.ForgetMember(f.epoch.GetPrimary(view), true)
	f.advance()
	require.EqualValues(t, view+1+f.epoch.GetFaultCount(), f.core.GetRequestedView())
}

// Some correct members may refuse a block whose time is near the allowed skew, and only a view change repairs that.
func TestV4ReportedSlowDiskExtendsDeadlineOnlyForBlockThatAllAccept(t *testing.T) {
	for _, isMarginal := range []bool{false, true} {
		f := newFixtureWithTip(t)
		block, expectedDelay := f.buildBlock(f.parent), 8*time.Second
		if isMarginal {
			block.Time, expectedDelay = block.Time+int64(f.core.MaxClockSkew*3/4), 660*time.Millisecond
		}
		status := &wire.Status{Epoch: f.epoch.Number, DiskLatencyNs: int64(5 * time.Second)}
		if !isMarginal {
			status.RequestedView = 1
		}
		f.sendStatus(status, rotatedMember)
		f.sendProposal(0, operation.NewBlock(block.BlockHeader, nil))
		require.InEpsilon(t, expectedDelay, f.measureSuspicionDelay(), 0.1)
	}
}

func TestO9DeadlineForVotesCoversTransferWhileNoMemberSuspectsPrimary(t *testing.T) {
	f := newFixtureWithTip(t)
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number, DiskLatencyNs: int64(5 * time.Second)}, rotatedMember)
	f.sendProposal(0, f.buildBlock(f.parent))
	require.InEpsilon(t, 23*time.Second, f.measureSuspicionDelay(), 0.1)
}

func TestV4PrimaryWithExpiredBindingIsNotReportedAsCensor(t *testing.T) {
	f := newFixtureWithTip(t)
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number, HasTip: true}, 0)
	f.core.ForgetMember(0, false)
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, f.buildRequest(1)))
	for range 30 {
		f.advanceClock(5 * time.Millisecond)
	}
	f.requireNotice(consensus.NoticePrimarySuspected, "V4", "has sent nothing")
}
