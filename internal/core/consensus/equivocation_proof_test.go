package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

// requireValidProof returns the proof of the latest notice, completed as the node does.
func (f *fixture) requireValidProof(expectedMember int, expectedView uint64) *wire.EquivocationProof {
	notices := f.listNotices(consensus.NoticeEquivocation)
	require.Len(f.t, notices, 1)
	proof := notices[0].Proof
	proof.SignerChain = f.Companies[expectedMember].ActiveKey.Chain
	if expectedMember == rotatedMember {
		proof.SignerChain = f.Companies[expectedMember].StandbyKey.Chain
	}
	shown, err := consensus.VerifyEquivocationProof(f.epoch.ClusterID, f.epoch.MemberList, proof)
	require.NoError(f.t, err)
	require.Equal(f.t, consensus.Equivocation{Member: expectedMember, PublicKey: []byte(notices[0].SignerKey), Epoch: f.epoch.Number, View: expectedView}, shown)
	return proof
}

func TestProofOfConflictingNewViews(t *testing.T) {
	f := newFixture(t)
	earlier, later := f.buildCompetingLocks()
	f.enterView(3)
	f.sendNewView(f.buildNewView(3, earlier))
	f.sendNewView(f.buildNewView(3, later))
	proof := f.requireValidProof(3, 3)
	proof.NewViews[1] = proof.NewViews[0]
	_, err := consensus.VerifyEquivocationProof(f.epoch.ClusterID, f.epoch.MemberList, proof)
	require.ErrorIs(t, err, consensus.ErrInvalidProof)
}

func TestProofOfConflictingProposalsAccusesOnlyTheirSigner(t *testing.T) {
	f := newFixtureWithTip(t)
	first, second := f.buildBlock(f.parent), f.buildBlock(f.parent, f.buildRequest(1))
	f.enterView(0)
	f.sendProposal(0, first)
	f.sendProposal(0, second)
	valid := f.requireValidProof(0, 0)
	replaceSecond := func(ballot *wire.Ballot) func(*wire.EquivocationProof) {
		return func(proof *wire.EquivocationProof) { proof.Prepares[1] = f.signVote(0, ballot) }
	}
	for name, edit := range map[string]func(*wire.EquivocationProof){
		"same block":             replaceSecond(buildBallot(preparePhase, 0, first)),
		"later view":             replaceSecond(buildBallot(preparePhase, 1, second)),
		"later sequence number":  replaceSecond(buildBallot(preparePhase, 0, f.buildBlock(first))),
		"other phase":            replaceSecond(buildBallot(commitPhase, 0, second)),
		"other signer":           func(proof *wire.EquivocationProof) { proof.Prepares[1] = f.signVote(3, proof.Prepares[1].Ballot) },
		"other member's chain":   func(proof *wire.EquivocationProof) { proof.SignerChain = f.Companies[3].ActiveKey.Chain },
		"no chain":               func(proof *wire.EquivocationProof) { proof.SignerChain = nil },
		"no ballot":              func(proof *wire.EquivocationProof) { proof.Prepares[0].Ballot = nil },
		"one vote":               func(proof *wire.EquivocationProof) { proof.Prepares = proof.Prepares[:1] },
		"unknown format version": func(proof *wire.EquivocationProof) { proof.FormatVersion++ },
	} {
		proof := valid.CloneVT()
		edit(proof)
		_, err := consensus.VerifyEquivocationProof(f.epoch.ClusterID, f.epoch.MemberList, proof)
		require.ErrorIs(t, err, consensus.ErrInvalidProof, name)
	}
	_, err := consensus.VerifyEquivocationProof(wire.Digest{1}, f.epoch.MemberList, valid)
	require.ErrorIs(t, err, consensus.ErrInvalidProof)
}

func TestReplicaThatMayLagStoresNoProof(t *testing.T) {
	f := newFixtureWithTip(t)
	f.enterView(0)
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number + 1}, 0, 3)
	f.sendProposal(0, f.buildBlock(f.parent))
	f.sendProposal(0, f.buildBlock(f.parent, f.buildRequest(1)))
	notices := f.listNotices(consensus.NoticeEquivocation)
	require.Len(t, notices, 1)
	require.Nil(t, notices[0].Proof)
}
