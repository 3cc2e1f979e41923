package consensus

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrInvalidProof reports an EquivocationProof that proves nothing.
var ErrInvalidProof = errors.New("invalid proof of equivocation")

// Equivocation is what a valid EquivocationProof shows.
type Equivocation struct {
	Member      int
	PublicKey   []byte
	Epoch, View uint64
}

// buildEquivocationProof copies the signed fields of verified, conflicting messages.
func buildEquivocationProof(messages []*wire.PeerMessage) *wire.EquivocationProof {
	proof := &wire.EquivocationProof{FormatVersion: wire.FormatVersion}
	for _, message := range messages {
		if votes := message.GetEquivocation(); votes != nil {
			proof.Prepares = []*wire.Vote{copyVote(votes.First), copyVote(votes.Second)}
			continue
		}
		newView := message.GetNewView()
		tip := newView.Tip.GetBallot()
		proof.NewViews = append(proof.NewViews, &wire.NewView{
			Epoch: newView.Epoch, View: newView.View, PrimarySignature: bytes.Clone(newView.PrimarySignature),
			Tip: &wire.Certificate{Ballot: &wire.Ballot{Sequence: tip.GetSequence(), Digest: bytes.Clone(tip.GetDigest())}},
		})
	}
	return proof
}

// VerifyEquivocationProof needs no epoch record, and so no quorum: a correct member never signs two
// proposals for one epoch, view and sequence number, or two tips for one epoch and view, with any key.
func VerifyEquivocationProof(clusterID wire.Digest, members *membership.MemberList, proof *wire.EquivocationProof) (Equivocation, error) {
	if proof.GetFormatVersion() != wire.FormatVersion {
		return Equivocation{}, fmt.Errorf("%w: %w: got %d", ErrInvalidProof, wire.ErrFormatVersion, proof.GetFormatVersion())
	}
	var result Equivocation
	var signed []membership.SignedMessage
	switch prepares, newViews := proof.Prepares, proof.NewViews; {
	case len(prepares) == 2 && len(newViews) == 0 && areConflictingPrepares(prepares[0].GetBallot(), prepares[1].GetBallot()):
		result.Epoch, result.View = prepares[0].Ballot.Epoch, prepares[0].Ballot.View
		for _, vote := range prepares {
			signed = append(signed, membership.SignedMessage{Message: membership.BuildBallotBytes(clusterID, vote.Ballot), Signature: vote.Signature})
		}
	case len(newViews) == 2 && len(prepares) == 0 && areConflictingNewViews(newViews[0], newViews[1]):
		result.Epoch, result.View = newViews[0].Epoch, newViews[0].View
		for _, newView := range newViews {
			signed = append(signed, membership.SignedMessage{Message: BuildNewViewBytes(clusterID, newView), Signature: newView.PrimarySignature})
		}
	default:
		return Equivocation{}, fmt.Errorf("%w: it does not hold two conflicting messages", ErrInvalidProof)
	}
	for index, entry := range signed {
		signer, err := members.IdentifySigner(entry.Message, entry.Signature, proof.SignerChain)
		if err != nil {
			return Equivocation{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
		}
		if index > 0 && signer.Member != result.Member {
			return Equivocation{}, fmt.Errorf("%w: two members signed the messages", ErrInvalidProof)
		}
		result.Member, result.PublicKey = signer.Member, signer.PublicKey
	}
	return result, nil
}

func areConflictingPrepares(first, second *wire.Ballot) bool {
	return first.GetPhase() == wire.Phase_PHASE_PREPARE && second.GetPhase() == wire.Phase_PHASE_PREPARE &&
		first.Epoch == second.Epoch && first.View == second.View && first.Sequence == second.Sequence && !bytes.Equal(first.Digest, second.Digest)
}

func areConflictingNewViews(first, second *wire.NewView) bool {
	return first.GetEpoch() == second.GetEpoch() && first.GetView() == second.GetView() &&
		!bytes.Equal(first.GetTip().GetBallot().GetDigest(), second.GetTip().GetBallot().GetDigest()) && first != nil && second != nil
}
