package operation_test

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReceiptSignerVerifiesWithCertificateThatPredatesItsRoot(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	genesis := cluster.Genesis.Epoch
	key := cluster.Companies[0].GetExternalRoot().Issue(pki.RoleReplicaSigning, "", func(template *x509.Certificate) { template.NotBefore = template.NotBefore.Add(-time.Second) })
	_, err := genesis.VerifyChain(key.Chain, cluster.Time, pki.RoleReplicaSigning)
	require.NoError(t, err, "the log admits this chain")
	epoch, err := genesis.BuildNext(1, wire.Digest{1}, genesis.MemberList, append([]*wire.MemberKeys{{ActiveKey: key.Signer.GetPublicKey()}}, genesis.Keys[1:]...))
	require.NoError(t, err)

	receipt := &wire.Receipt{Signatures: []*wire.MemberSignature{{}}}
	require.NoError(t, operation.VerifyReceiptSigners(receipt, epoch, []*wire.CertificateChain{key.Chain}))
	require.ErrorIs(t, operation.VerifyReceiptSigners(receipt, genesis, []*wire.CertificateChain{key.Chain}), operation.ErrInvalidReceipt)
}
