package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) buildBlockWithRules(parent *operation.Block, revision rules.Revision) *operation.Block {
	header := f.buildBlock(parent).BlockHeader
	header.Rules = revision
	return operation.NewBlock(header, nil)
}

func TestO3BackupPreparesOnlyRevisionInForce(t *testing.T) {
	revisions := []rules.Revision{rules.Current, rules.Current + 1}
	for _, inForce := range revisions {
		for _, proposed := range revisions {
			f := newFixtureWithTip(t)
			f.core.RaiseRules(inForce)
			block := f.buildBlockWithRules(f.parent, proposed)
			f.sendProposal(0, block)
			require.Equal(t, proposed == inForce, f.hasVoted(preparePhase, 0, block), "in_force=%d proposed=%d", inForce, proposed)
		}
	}
}

func TestO3BackupThatHasNotExecutedSwitchTakesRevisionFromCommittedBlock(t *testing.T) {
	for _, proposed := range []rules.Revision{rules.Current, rules.Current + 1} {
		f := newFixtureWithTip(t)
		f.isExecutionHeld = true
		committed := f.buildBlockWithRules(f.parent, rules.Current+1)
		require.NoError(t, f.core.CommitFetchedDecision(consensus.Decision{
			Blocks: []*operation.Block{committed}, Commit: f.buildCertificate(commitPhase, 0, committed),
		}))
		child := f.buildBlockWithRules(committed, proposed)
		f.sendProposal(0, child)
		require.Equal(t, proposed == committed.Rules, f.hasVoted(preparePhase, 0, child), "proposed=%d", proposed)
	}
}

func TestM9OnlyMoreThanFReportsOfLaterRulesStopReplica(t *testing.T) {
	f := newFixtureWithTip(t)
	status, faultCount := &wire.Status{RulesRevision: uint32(rules.Current + 1)}, f.epoch.GetFaultCount()
	f.sendStatus(status, quorumMembers[:faultCount]...)
	require.NoError(t, f.core.CheckRulesSupport())
	f.sendStatus(status, quorumMembers[faultCount])
	require.ErrorIs(t, f.core.CheckRulesSupport(), rules.ErrUnsupported)
}

func TestM9ExecutedSwitchToLaterRulesStopsReplica(t *testing.T) {
	f := newFixtureWithTip(t)
	f.core.RaiseRules(rules.Current + 1)
	require.ErrorIs(t, f.core.CheckRulesSupport(), rules.ErrUnsupported)
}
