package connpool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCheckpointCertificateHoldsNoUnverifiedBytes(t *testing.T) {
	const paddingBytes = 1 << 15
	genesis := pkitest.NewCluster(pkitest.Options{MemberCount: 4}).Genesis.Epoch
	keys := slices.Clone(genesis.Keys)
	keys[0] = &wire.MemberKeys{AwaitedKey: &wire.AwaitedKey{BarrierDigest: genesis.Digest[:]}}
	epoch, err := genesis.BuildNext(1, genesis.Digest, genesis.MemberList, keys)
	require.NoError(t, err)
	padded := &wire.CertificateChain{}
	require.NoError(t, padded.UnmarshalVT(slices.Repeat([]byte{15 << 3, 0}, paddingBytes/2))) // Unknown fields.

	var statements []checkpointStatement
	for member, chain := range []*wire.CertificateChain{{Certificates: make([][]byte, paddingBytes)}, padded, {}} {
		part := &wire.BackupPart{Chain: chain}
		statements = append(statements, checkpointStatement{member: member, epoch: epoch, part: part})
	}
	certificate := assembleCertificate(statements, statements[0])
	require.Len(t, certificate.Chains, len(statements))
	require.Less(t, certificate.SizeVT(), paddingBytes)
}
