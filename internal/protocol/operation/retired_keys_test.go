package operation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestKeysOfUnrelatedEpochsCertifyNoCheckpoint(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	first, stateDigest := cluster.Genesis.Epoch, wire.Digest{1}
	signers, keys := make([]pkitest.Key, first.GetQuorumSize()), slices.Clone(first.Keys)
	for member := range signers {
		issuanceTime := cluster.Time.Add(time.Duration(member) * 24 * time.Hour)
		signers[member] = cluster.Companies[member].IssueFor(pki.RoleReplicaSigning, "", issuanceTime, time.Hour)
		keys[member] = &wire.MemberKeys{ActiveKey: signers[member].Identity.PublicKey}
	}
	forged, err := first.BuildNext(1, wire.Digest{2}, first.MemberList, keys)
	require.NoError(t, err)
	certificate := &wire.CheckpointCertificate{MemberList: first.MemberList.Encoded, Epoch: forged.Encoded}
	verifyCertificate := func() error {
		_, err := operation.VerifyCheckpointCertificate(certificate, first.ClusterID, first.MemberList, 2, stateDigest)
		return err
	}
	for member, key := range signers {
		require.Error(t, verifyCertificate(), "signature_count=%d", member)
		signature := key.Signer.Sign(operation.BuildCheckpointBytes(forged, 2, stateDigest))
		signed := &wire.MemberSignature{Member: uint32(member), Signature: signature}
		certificate.Signatures = append(certificate.Signatures, signed)
		certificate.Chains = append(certificate.Chains, key.Chain)
	}
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Error(t, verifyCertificate()) })
}
