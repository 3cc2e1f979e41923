package client_test

import (
	"crypto/x509"
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testCluster) parseChain(chain *wire.CertificateChain) []*x509.Certificate {
	certificates, err := x509.ParseCertificates(slices.Concat(chain.Certificates...))
	require.NoError(c.t, err)
	return certificates
}

func TestSubjectOfExternalCertificateDoesNotDecideWhatIsRevoked(t *testing.T) {
	c := startCluster(t)
	company, operator := c.Companies[0], c.openOperator(0)
	external := company.GetExternalRoot().CreateAuthority("workloads", company.GenerateKey())
	impostor := external.CreateAuthority("issuer", company.GenerateKey())
	for _, victim := range []*x509.Certificate{company.Root.Certificate, company.Issuer.Certificate} {
		nameVictim := func(template *x509.Certificate) {
			fingerprint := pki.ComputeFingerprint(victim)
			template.Subject.OrganizationalUnit = []string{"first-key:" + base64.RawURLEncoding.EncodeToString(fingerprint[:])}
		}
		key := external.Issue(pki.RoleWorkload, "web", nameVictim)
		session := c.openSession(0, convertKey(key))
		require.NoError(t, session.CheckAdmission(c.ctx))
		c.requireWritten(operator.RevokeCertificate(c.ctx, c.parseChain(key.Chain)[0]))
		require.ErrorIs(t, session.CheckAdmission(c.ctx), client.ErrDenied)

		chain := c.parseChain(impostor.Issue(pki.RoleWorkload, "web", nameVictim).Chain)
		_, err := operator.RevokeCertificate(c.ctx, chain[0])
		require.ErrorContains(t, err, "pass its whole chain")
		c.requireWritten(operator.RevokeCertificate(c.ctx, chain[0], chain[1:]...))
		require.NoError(t, c.openWorkload(0).CheckAdmission(c.ctx))
	}
}

func TestRenewedCertificateWithoutItsChainRevokesItsSeries(t *testing.T) {
	c := startCluster(t)
	company := c.Companies[0]
	first := company.Issue(pki.RoleWorkload, "web", time.Now())
	renewed, err := company.Issuer.Renew(first.Chain, company.GenerateKey()[32:], pki.NewValidity(time.Now(), time.Hour, time.Minute))
	require.NoError(t, err)
	c.requireWritten(c.openOperator(0).RevokeCertificate(c.ctx, c.parseChain(renewed)[0]))
	require.ErrorIs(t, c.openSession(0, convertKey(first)).CheckAdmission(c.ctx), client.ErrDenied)
}

func TestRevocationThatWouldEndNothingNamesAnotherCommand(t *testing.T) {
	c := startCluster(t)
	operator, keys := c.openOperator(0), c.Genesis.Message.Members[0]
	for command, chain := range map[string]*wire.CertificateChain{
		"member revoke": keys.ActiveKey, "replace-wrapping-key": keys.IssuerWrappingKey.Chain, "create-root": keys.RecoveryWrappingKey.Chain,
	} {
		_, err := operator.RevokeCertificate(c.ctx, c.parseChain(chain)[0])
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, command)
	}
	require.Empty(t, c.ListExecutedRequests())
}

func TestRevokedEnrollmentCredentialObtainsNoAdmittedKey(t *testing.T) {
	c := startCluster(t)
	operator := c.openOperator(0)
	caller := issuerapi.NewCaller(issuerapi.Config{Address: c.getIssuerAddress(0), ClusterID: c.Genesis.ClusterID, Members: c.Genesis.Epoch.MemberList, Company: "org1"})
	defer caller.Close()
	certifyKey := func(role pki.Role) (certified issuerapi.Certified) {
		require.Eventually(t, func() bool {
			var err error
			certified, err = caller.CertifyReplicaKey(c.ctx, c.enrollments[0].Credential, role, signature.NewEd25519Signer(c.Companies[0].GenerateKey()))
			return err == nil
		}, testTimeout, 10*time.Millisecond)
		return certified
	}
	checkAdmission := func(certified issuerapi.Certified) error {
		identity, err := c.Machine.VerifyChain(certified.Chain, time.Now(), certified.Identity.Role)
		require.NoError(t, err)
		return c.Machine.CheckBinding(&membership.Binding{Channel: identity, Signing: identity})
	}
	earlier := certifyKey(pki.RoleReplicaSigning)
	c.requireWritten(operator.RevokeCertificate(c.ctx, c.parseChain(certifyKey(pki.RoleReplicaChannel).Chain)[0]))
	require.NoError(t, checkAdmission(earlier), "a channel certificate is revoked alone")

	c.requireWritten(operator.RevokeCertificate(c.ctx, c.parseChain(c.enrollments[0].Chain)[0]))
	for _, certified := range []issuerapi.Certified{earlier, certifyKey(pki.RoleReplicaSigning), certifyKey(pki.RoleReplicaChannel)} {
		require.ErrorContains(t, checkAdmission(certified), "revoked")
	}
}
