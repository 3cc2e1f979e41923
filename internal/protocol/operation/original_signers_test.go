package operation_test

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSignersUnderExternalAuthoritiesOfFirstReleaseNeedFPlusOneOthers(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	genesis := cluster.Genesis.Epoch
	verifySigners := func(externalKeys ...pkitest.Key) error {
		receipt, keys := &wire.Receipt{}, slices.Clone(genesis.Keys)
		var chains []*wire.CertificateChain
		for member := range genesis.GetQuorumSize() {
			key := cluster.Companies[member].ActiveKey
			if member < len(externalKeys) {
				key = externalKeys[member]
			}
			keys[member] = &wire.MemberKeys{ActiveKey: key.Signer.GetPublicKey()}
			receipt.Signatures, chains = append(receipt.Signatures, &wire.MemberSignature{Member: uint32(member)}), append(chains, key.Chain)
		}
		epoch, err := genesis.BuildNext(1, wire.Digest{1}, genesis.MemberList, keys)
		require.NoError(t, err)
		return operation.VerifyReceiptSigners(receipt, epoch, chains)
	}
	var externalKeys []pkitest.Key
	for _, company := range cluster.Companies[:3] {
		externalKeys = append(externalKeys, company.GetExternalRoot().CreateAuthority("secrets CA", company.GenerateKey()).Issue(pki.RoleReplicaSigning, ""))
	}
	require.NoError(t, verifySigners(externalKeys[:2]...))
	require.ErrorIs(t, verifySigners(externalKeys...), pki.ErrUntrustedChain)

	company := cluster.Companies[0]
	authorityKey := company.GenerateKey()
	encodedRequest, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: "workloads"}}, authorityKey)
	require.NoError(t, err)
	request, err := x509.ParseCertificateRequest(encodedRequest)
	require.NoError(t, err)
	authorityChain, err := company.Root.SignWorkloadAuthority(request, pki.NewValidity(cluster.Time, time.Hour, time.Hour))
	require.NoError(t, err)
	authority, err := pki.NewAuthority(pki.KeyPair{PrivateKey: authorityKey, Chain: authorityChain})
	require.NoError(t, err)
	key := company.ActiveKey
	key.Chain, err = authority.Issue(pki.RoleReplicaSigning, "", key.Signer.GetPublicKey(), pki.NewValidity(cluster.Time, time.Hour, 0))
	require.NoError(t, err)
	require.ErrorContains(t, verifySigners(key), "certifies workloads")
}
