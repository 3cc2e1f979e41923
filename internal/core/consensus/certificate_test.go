package consensus_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// voteEdit changes the votes of quorumMembers on ballot.
type voteEdit func(f *fixture, ballot *wire.Ballot, votes []*wire.Vote) []*wire.Vote

// certificateVerifiers holds every entry point at which a Core verifies a quorum of signatures. Each
// returns the cause of the rejection, or "" if the core accepted the certificate.
var certificateVerifiers = map[string]func(f *fixture, edit voteEdit) (rejection string){
	"VIEW-CHANGEs of a NEW-VIEW": func(f *fixture, edit voteEdit) string {
		f.enterView(3)
		newView := f.buildNewView(3, f.buildCertificate(preparePhase, 1, f.buildBlock(f.parent)))
		newView.ViewChanges = edit(f, newView.ViewChanges[0].Ballot, newView.ViewChanges)
		f.sendNewView(newView)
		return f.getRejection("V3")
	},
	"tip of a NEW-VIEW": func(f *fixture, edit voteEdit) string {
		f.enterView(3)
		f.sendNewView(f.buildNewView(3, f.buildEditedCertificate(preparePhase, edit)))
		return f.getRejection("V3")
	},
	"lock of a VIEW-CHANGE": func(f *fixture, edit voteEdit) string {
		f.enterView(self)
		for _, member := range []int{0, 1, 2} {
			f.sendViewChange(member, self, nil)
		}
		f.sendViewChange(3, self, f.buildEditedCertificate(preparePhase, edit))
		return f.getRejection("V2")
	},
	"fetched decision": func(f *fixture, edit voteEdit) string {
		decision := consensus.Decision{Blocks: []*operation.Block{f.buildBlock(f.parent)}, Commit: f.buildEditedCertificate(commitPhase, edit)}
		if err := f.core.VerifyFetchedDecision(decision); err != nil {
			return err.Error()
		}
		return ""
	},
}

func (f *fixture) buildEditedCertificate(phase wire.Phase, edit voteEdit) *wire.Certificate {
	ballot := buildBallot(phase, 1, f.buildBlock(f.parent))
	return assembleCertificate(ballot, edit(f, ballot, f.signVotes(ballot, quorumMembers...)))
}

// getRejection returns "" if the view has a tip, and otherwise the detail of the rejection under rule.
func (f *fixture) getRejection(rule string) string {
	if f.core.HasTip() {
		return ""
	}
	f.requireNotice(consensus.NoticeMessageRejected, rule, "")
	return f.listNotices(consensus.NoticeMessageRejected)[0].Detail
}

func requireEveryVerifierRejects(t *testing.T, defect string, expectedError error, edit voteEdit) {
	t.Helper()
	for name, verify := range certificateVerifiers {
		rejection := verify(newFixture(t), edit)
		require.NotEmpty(t, rejection, "K5 violated: accepted the %s with %s", name, defect)
		require.Contains(t, rejection, expectedError.Error(), "%s with %s", name, defect)
	}
}

func TestEveryVerifierNeedsExactlyAQuorum(t *testing.T) {
	for name, verify := range certificateVerifiers {
		require.Empty(t, verify(newFixture(t), func(_ *fixture, _ *wire.Ballot, votes []*wire.Vote) []*wire.Vote { return votes }), name)
	}
	requireEveryVerifierRejects(t, "q-1 signatures", membership.ErrTooFewSignatures, func(_ *fixture, _ *wire.Ballot, votes []*wire.Vote) []*wire.Vote {
		return votes[:quorumSize-1]
	})
}

func TestEveryVerifierRejectsVotesForAnotherBallot(t *testing.T) {
	for field, editBallot := range map[string]func(*wire.Ballot, *wire.Digest){
		"sequence": func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Sequence++ },
		"view":     func(ballot *wire.Ballot, _ *wire.Digest) { ballot.View-- },
		"epoch":    func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Epoch-- },
		"phase":    func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Phase = ballot.Phase%viewChangePhase + 1 },
		"digest":   func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Digest[0]++ },
		"cluster":  func(_ *wire.Ballot, clusterID *wire.Digest) { clusterID[0]++ },
	} {
		requireEveryVerifierRejects(t, "a vote for another "+field, membership.ErrInvalidSignature, func(f *fixture, ballot *wire.Ballot, votes []*wire.Vote) []*wire.Vote {
			otherBallot, clusterID := ballot.CloneVT(), f.epoch.ClusterID
			editBallot(otherBallot, &clusterID)
			votes[4].Signature = membership.SignBallot(clusterID, 4, f.getSigner(4), otherBallot).Signature
			return votes
		})
	}
}

func TestEveryVerifierCountsMembersInsteadOfKeys(t *testing.T) {
	for defect, selectKey := range map[string]func(f *fixture) (int, membership.Credential){
		"a member's active and standby key": func(f *fixture) (int, membership.Credential) { return 0, f.Companies[0].StandbyKey.Credential },
		"a member's old and new key": func(f *fixture) (int, membership.Credential) {
			return rotatedMember, f.Companies[rotatedMember].ActiveKey.Credential
		},
		"one vote twice": func(f *fixture) (int, membership.Credential) { return 0, f.Companies[0].ActiveKey.Credential },
	} {
		t.Run(defect, func(t *testing.T) {
			requireEveryVerifierRejects(t, defect, membership.ErrDuplicateMember, func(f *fixture, ballot *wire.Ballot, votes []*wire.Vote) []*wire.Vote {
				member, key := selectKey(f)
				votes[4] = membership.SignBallot(f.epoch.ClusterID, member, key.Signer, ballot)
				return votes
			})
		})
	}
}

func TestEveryVerifierRejectsRetiredKey(t *testing.T) {
	requireEveryVerifierRejects(t, "a retired key", membership.ErrInvalidSignature, func(f *fixture, ballot *wire.Ballot, votes []*wire.Vote) []*wire.Vote {
		votes[rotatedMember] = membership.SignBallot(f.epoch.ClusterID, rotatedMember, f.Companies[rotatedMember].ActiveKey.Signer, ballot)
		return votes
	})
}

func TestEveryVerifierRejectsForgedSignerAfterQuorum(t *testing.T) {
	for _, member := range []uint32{5, memberCount, math.MaxInt32 + 1, math.MaxUint32} {
		requireEveryVerifierRejects(t, "a forged signer after a quorum", membership.ErrInvalidSignature, func(_ *fixture, ballot *wire.Ballot, votes []*wire.Vote) []*wire.Vote {
			return append(votes, &wire.Vote{Ballot: ballot, Member: member, Signature: votes[0].Signature})
		})
	}
}

func TestCertificateOfOneBlockDoesNotCoverAnother(t *testing.T) {
	f := newFixtureWithTip(t)
	certified, other := f.buildBlock(f.parent), f.buildBlock(f.parent, f.buildRequest(1))
	err := f.core.VerifyFetchedDecision(consensus.Decision{Blocks: []*operation.Block{other}, Commit: f.buildCertificate(commitPhase, 0, certified)})
	require.ErrorContains(t, err, "names another block")
	child := f.buildBlock(certified)
	err = f.core.VerifyFetchedDecision(consensus.Decision{Blocks: []*operation.Block{other, child}, Commit: f.buildCertificate(commitPhase, 0, child)})
	require.ErrorContains(t, err, "not a child")

	f.sendMessage(0, wrapProposal(f.signVote(0, buildBallot(preparePhase, 0, certified)), other), other)
	f.requireNotice(consensus.NoticeMessageRejected, "O3", "not the one that the primary signed")

	f.sendVotes(commitPhase, 0, certified, quorumMembers...)
	for _, block := range []*operation.Block{other, certified} {
		require.Empty(t, f.committed)
		f.sendMessage(2, &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: block.Encoded}}, block)
	}
	require.Equal(t, []*operation.Block{certified}, f.committed)
}

// FuzzVerifyNewView requires an accepted NEW-VIEW to have the tip and the signers of the valid one.
// The fuzzer cannot sign VIEW-CHANGEs, but the fixture signs each input as the primary.
func FuzzVerifyNewView(fuzz *testing.F) {
	buildValidNewView := func(f *fixture) *wire.NewView {
		return f.buildNewView(3, f.buildCertificate(preparePhase, 1, f.buildBlock(f.parent)))
	}
	valid := buildValidNewView(newFixture(fuzz))
	fuzz.Add(wire.Encode(valid))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var newView wire.NewView
		if newView.UnmarshalVT(encoded) != nil {
			return
		}
		f := newFixture(t)
		f.enterView(3)
		if f.sendNewView(&newView); f.core.HasTip() {
			require.Equal(t, membership.BuildBallotBytes(f.epoch.ClusterID, valid.Tip.Ballot), membership.BuildBallotBytes(f.epoch.ClusterID, newView.Tip.Ballot))
			require.Len(t, newView.ViewChanges, quorumSize)
			require.Len(t, newView.Tip.Signatures, quorumSize)
		}
	})
}
