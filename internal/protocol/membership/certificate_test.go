package membership_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const commitPhase = wire.Phase_PHASE_COMMIT

func newCommitBallot() *wire.Ballot {
	digest := wire.Digest{1}
	return &wire.Ballot{Phase: commitPhase, View: 3, Sequence: 9, Digest: digest[:]}
}

func signAs(clusterID wire.Digest, member int, key pkitest.Key, ballot *wire.Ballot) *wire.MemberSignature {
	return &wire.MemberSignature{Member: uint32(member), Signature: membership.SignBallot(clusterID, member, key.Signer, ballot).Signature}
}

// buildCertificate returns the signatures of the first signerCount members' genesis keys.
func buildCertificate(cluster *pkitest.Cluster, clusterID wire.Digest, ballot *wire.Ballot, signerCount int) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: ballot}
	for member, company := range cluster.Companies[:signerCount] {
		certificate.Signatures = append(certificate.Signatures, signAs(clusterID, member, company.ActiveKey, ballot))
	}
	return certificate
}

func TestQuorumsIntersectInACorrectMember(t *testing.T) {
	for memberCount := wire.MinMemberCount; memberCount <= wire.MaxMemberCount; memberCount++ {
		faultCount, quorumSize := membership.ComputeFaultCount(memberCount), membership.ComputeQuorumSize(memberCount)
		require.Greater(t, 2*quorumSize-memberCount, faultCount)
		require.LessOrEqual(t, 2*(quorumSize-1)-memberCount, faultCount, "the quorum is not minimal")
		require.LessOrEqual(t, quorumSize, memberCount-faultCount)
	}
}

func TestCertificateNeedsExactlyAQuorum(t *testing.T) {
	for memberCount, quorumSize := range map[int]int{4: 3, 5: 4, 6: 4, 7: 5, 13: 9} {
		cluster := pkitest.NewCluster(pkitest.Options{MemberCount: memberCount})
		epoch := cluster.Genesis.Epoch
		require.NoError(t, epoch.VerifyCertificate(nil, buildCertificate(cluster, epoch.ClusterID, newCommitBallot(), quorumSize), commitPhase))
		require.ErrorIs(t, epoch.VerifyCertificate(nil, buildCertificate(cluster, epoch.ClusterID, newCommitBallot(), quorumSize-1), commitPhase), membership.ErrTooFewSignatures)
	}
}

func TestVotesForAnotherBallotDoNotCount(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	epoch, verifier := cluster.Genesis.Epoch, signature.NewVerifier(1024)
	for name, edit := range map[string]func(*wire.Ballot, *wire.Digest){
		"sequence":  func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Sequence++ },
		"view":      func(ballot *wire.Ballot, _ *wire.Digest) { ballot.View++ },
		"epoch":     func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Epoch++ },
		"phase":     func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Phase = wire.Phase_PHASE_PREPARE },
		"lock view": func(ballot *wire.Ballot, _ *wire.Digest) { ballot.LockView++ },
		"block":     func(ballot *wire.Ballot, _ *wire.Digest) { ballot.Digest[0]++ },
		"cluster":   func(_ *wire.Ballot, clusterID *wire.Digest) { clusterID[0]++ },
	} {
		otherBallot, otherClusterID := newCommitBallot(), epoch.ClusterID
		edit(otherBallot, &otherClusterID)
		other := buildCertificate(cluster, otherClusterID, otherBallot, 5)
		// This also puts the signatures in the verifier's cache.
		require.NoError(t, epoch.VerifySignatures(verifier, membership.BuildBallotBytes(otherClusterID, otherBallot), other.Signatures), name)

		other.Ballot = newCommitBallot()
		require.ErrorIs(t, epoch.VerifyCertificate(verifier, other, commitPhase), membership.ErrInvalidSignature, name)
		mixed := buildCertificate(cluster, epoch.ClusterID, newCommitBallot(), 5)
		mixed.Signatures[4] = other.Signatures[4]
		require.ErrorIs(t, epoch.VerifyCertificate(verifier, mixed, commitPhase), membership.ErrInvalidSignature, name)
	}
}

func TestInvalidEntryInvalidatesTheCertificate(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	epoch, ballot := cluster.Genesis.Epoch, newCommitBallot()
	valid := buildCertificate(cluster, epoch.ClusterID, ballot, 7).Signatures
	for name, test := range map[string]struct {
		entry    *wire.MemberSignature
		expected error
	}{
		"repeated member":              {valid[0], membership.ErrDuplicateMember},
		"same member with another key": {signAs(epoch.ClusterID, 0, cluster.Companies[0].StandbyKey, ballot), membership.ErrDuplicateMember},
		"standby key":                  {signAs(epoch.ClusterID, 6, cluster.Companies[6].StandbyKey, ballot), membership.ErrInvalidSignature},
		"another member's signature":   {&wire.MemberSignature{Member: 6, Signature: valid[0].Signature}, membership.ErrInvalidSignature},
		"empty signature":              {&wire.MemberSignature{Member: 6}, membership.ErrInvalidSignature},
		"index equal to member count":  {&wire.MemberSignature{Member: 7, Signature: valid[0].Signature}, membership.ErrInvalidSignature},
		"largest index":                {&wire.MemberSignature{Member: math.MaxUint32, Signature: valid[0].Signature}, membership.ErrInvalidSignature},
		"nil":                          {nil, membership.ErrDuplicateMember},
	} {
		// The entry either completes the quorum or follows a complete one.
		for _, validCount := range []int{4, 5} {
			certificate := &wire.Certificate{Ballot: ballot, Signatures: append(slices.Clone(valid[:validCount]), test.entry)}
			require.ErrorIs(t, epoch.VerifyCertificate(nil, certificate, commitPhase), test.expected, name)
		}
	}
}

func TestOnlyTheEpochsActiveKeysVote(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	first := cluster.Genesis.Epoch
	keys := slices.Clone(first.Keys)
	keys[0] = &wire.MemberKeys{ActiveKey: first.Keys[0].StandbyKey}
	keys[1] = &wire.MemberKeys{IsSuspended: true}
	second, err := first.BuildNext(5, wire.Digest{5}, first.MemberList, keys)
	require.NoError(t, err)
	require.Equal(t, first.Digest, second.PreviousDigest)

	ballot := newCommitBallot()
	require.ErrorIs(t, second.VerifyCertificate(nil, buildCertificate(cluster, first.ClusterID, ballot, 4), commitPhase), membership.ErrInvalidBallot)
	ballot.Epoch = 1
	verifyVote := func(member int, key pkitest.Key) error {
		return second.VerifyVote(nil, membership.SignBallot(first.ClusterID, member, key.Signer, ballot), commitPhase)
	}
	require.NoError(t, verifyVote(0, cluster.Companies[0].StandbyKey))
	require.ErrorIs(t, verifyVote(0, cluster.Companies[0].ActiveKey), membership.ErrInvalidSignature)
	require.ErrorIs(t, verifyVote(1, cluster.Companies[1].ActiveKey), membership.ErrInvalidSignature)
	require.ErrorIs(t, verifyVote(4, cluster.Companies[2].ActiveKey), membership.ErrInvalidSignature)
	ballot.Sequence = 5
	require.ErrorIs(t, verifyVote(2, cluster.Companies[2].ActiveKey), membership.ErrInvalidBallot, "the barrier belongs to the previous epoch")
}

func TestMalformedBallotsAreRefused(t *testing.T) {
	epoch, digest := pkitest.NewCluster(pkitest.Options{}).Genesis.Epoch, newCommitBallot().Digest
	const viewChange = wire.Phase_PHASE_VIEW_CHANGE
	require.NoError(t, epoch.CheckBallot(&wire.Ballot{Phase: viewChange, View: 2}, viewChange))
	require.NoError(t, epoch.CheckBallot(&wire.Ballot{Phase: viewChange, View: 2, LockView: 1, Sequence: 1, Digest: digest}, viewChange))
	for _, ballot := range []*wire.Ballot{
		{Phase: commitPhase, Sequence: 1, Digest: digest[1:]},
		{Phase: commitPhase, Digest: digest},
		{Phase: commitPhase, Sequence: 1, Digest: digest, LockView: 1},
		{Phase: viewChange, View: 2, LockView: 2, Sequence: 1, Digest: digest},
		{Phase: viewChange, View: 2, Sequence: 1},
	} {
		require.ErrorIs(t, epoch.CheckBallot(ballot, ballot.Phase), membership.ErrInvalidBallot, "%v", ballot)
	}
	require.ErrorIs(t, epoch.CheckBallot(newCommitBallot(), wire.Phase_PHASE_PREPARE), membership.ErrInvalidBallot)
	require.ErrorIs(t, epoch.VerifyVote(nil, nil, commitPhase), membership.ErrInvalidBallot)
	require.ErrorIs(t, epoch.VerifyCertificate(nil, nil, commitPhase), membership.ErrInvalidBallot)
}

func FuzzVerifyCertificate(f *testing.F) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	epoch, verifier := cluster.Genesis.Epoch, signature.NewVerifier(16)
	f.Add(wire.Encode(buildCertificate(cluster, epoch.ClusterID, newCommitBallot(), 3)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var certificate wire.Certificate
		if certificate.UnmarshalVT(encoded) != nil || epoch.VerifyCertificate(verifier, &certificate, commitPhase) != nil {
			return
		}
		require.Len(t, certificate.Signatures, 3)
		require.Equal(t, membership.BuildBallotBytes(epoch.ClusterID, newCommitBallot()), membership.BuildBallotBytes(epoch.ClusterID, certificate.Ballot))
	})
}
