package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestProofNeedsMoreThanFaultCountReporters(t *testing.T) {
	const accused = 2
	cluster := pkitest.NewCluster(pkitest.Options{})
	members, key := cluster.Genesis.Epoch.MemberList, cluster.Companies[accused].ActiveKey
	proof := &wire.EquivocationProof{FormatVersion: wire.FormatVersion, SignerChain: key.Chain}
	for fill := range byte(2) {
		ballot := &wire.Ballot{Phase: wire.Phase_PHASE_PREPARE, Sequence: 1, Digest: bytes.Repeat([]byte{fill}, len(wire.Digest{}))}
		proof.Prepares = append(proof.Prepares, membership.SignBallot(cluster.Genesis.ClusterID, accused, key.Signer, ballot))
	}
	answers := make([]connpool.MemberStatus, members.GetMemberCount())
	for reporter := range members.GetFaultCount() + 1 {
		answers[reporter].Report = &wire.StatusReport{EquivocationProofs: []*wire.EquivocationProof{proof, proof}}
		status := ClusterStatus{Members: make([]MemberStatus, len(answers))}
		status.addEquivocations(cluster.Genesis.ClusterID, members, answers)
		require.Equal(t, reporter == members.GetFaultCount(), status.Members[accused].Equivocation != nil, "reporter_count=%d", reporter+1)
	}
}
