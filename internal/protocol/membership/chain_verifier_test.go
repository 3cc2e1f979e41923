package membership_test

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// replaceRoot returns the cluster's member list with a changed root certificate for member 0.
func replaceRoot(t *testing.T, cluster *pkitest.Cluster, change func(root *x509.Certificate)) *membership.MemberList {
	authority := cluster.Companies[0].Root
	template := *authority.Certificate
	change(&template)
	encoded, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.GetKeyPair().PrivateKey)
	require.NoError(t, err)
	entries := append([]*wire.Member{}, cluster.Genesis.Epoch.Members...)
	entries[0] = &wire.Member{Name: entries[0].Name, TrustDomain: entries[0].TrustDomain, RootCertificate: encoded}
	members, err := membership.NewMemberList(entries)
	require.NoError(t, err)
	return members
}

func TestChainCacheAppliesRoleAndValidityOfRoot(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	company, now := cluster.Companies[0], cluster.Time
	chains := replaceRoot(t, cluster, func(root *x509.Certificate) { root.NotAfter = now.Add(time.Second) }).NewChainCache(8)
	first, second := company.Issue(pki.RoleWorkload, "first", now).Chain, company.Issue(pki.RoleWorkload, "second", now).Chain
	_, err := chains.VerifyChain(first, now, pki.RoleWorkload)
	require.NoError(t, err)
	_, err = chains.VerifyChain(first, now, pki.RoleOperator)
	require.ErrorIs(t, err, pki.ErrWrongRole)
	for _, chain := range []*wire.CertificateChain{first, second} {
		_, err = chains.VerifyChain(chain, now.Add(2*time.Second), pki.RoleWorkload)
		require.ErrorIs(t, err, pki.ErrUntrustedChain)
	}
}

func TestChainCacheAppliesNameConstraintsOfRoot(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	company := cluster.Companies[0]
	chains := replaceRoot(t, cluster, func(root *x509.Certificate) { root.ExcludedDNSDomains = []string{"excluded.example"} }).NewChainCache(8)
	_, err := chains.VerifyChain(company.Operator.Chain, cluster.Time, pki.RoleOperator)
	require.NoError(t, err)

	template, err := x509.ParseCertificate(company.Operator.Chain.Certificates[0])
	require.NoError(t, err)
	template.DNSNames = []string{"excluded.example"}
	leaf, err := x509.CreateCertificate(rand.Reader, template, company.Issuer.Certificate, template.PublicKey, company.Issuer.GetKeyPair().PrivateKey)
	require.NoError(t, err)
	_, err = chains.VerifyChain(&wire.CertificateChain{Certificates: [][]byte{leaf, company.Issuer.Certificate.Raw}}, cluster.Time, pki.RoleOperator)
	require.ErrorIs(t, err, pki.ErrUntrustedChain)
}

func BenchmarkVerifyChain(b *testing.B) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	members, company := cluster.Genesis.Epoch.MemberList, cluster.Companies[0]
	chains := []*wire.CertificateChain{company.ActiveKey.Chain, company.StandbyKey.Chain}
	for name, verifier := range map[string]membership.ChainVerifier{"uncached": members, "issuer": members.NewChainCache(1), "chain": members.NewChainCache(2)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				_, err := verifier.VerifyChain(chains[index%2], cluster.Time, pki.RoleReplicaSigning)
				require.NoError(b, err)
			}
		})
	}
}

func TestChainDigestCoversEncodingAndAllocatesOnlyForLongChains(t *testing.T) {
	for _, byteCount := range []int{0, 500, wire.MaxCertificateBytes} {
		chain := &wire.CertificateChain{Certificates: [][]byte{make([]byte, byteCount), {1}}}
		var actual wire.Digest
		allocationCount := testing.AllocsPerRun(10, func() { actual = membership.ComputeChainDigest(chain) })
		require.Equal(t, wire.ComputeDigest("chain", wire.Encode(chain)), actual)
		require.Equal(t, byteCount == wire.MaxCertificateBytes, allocationCount > 0)
	}
}
