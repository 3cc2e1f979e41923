package endtoend

import (
	"crypto"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

func TestClientAcceptsExternalCertificateWithOneURIWithinClockSkew(t *testing.T) {
	const key = "org1/default/external"
	cluster := StartCluster(t, Options{})
	company, operator := cluster.Companies[0], cluster.OpenSession(0)
	authority, id := agenttest.NewExternalAuthority(t, company.Directory), "spiffe://"+company.TrustDomain+"/billing"
	PutValue(t, operator, key, []byte("value"))
	_, err := operator.Grant(NewContext(t), "org1/default", client.Grant{Grantee: id, Permission: client.PermissionRead})
	require.NoError(t, err)
	// The certificate has no common name, and the validity that an issuer with this clock would choose.
	readValue := func(clockOffset time.Duration, ids ...string) error {
		validity := pki.NewValidity(time.Now().Add(clockOffset), time.Hour, time.Duration(cluster.Genesis.Message.Parameters.MaxClockSkewNs))
		certificate := authority.IssueCertificate(t, validity.NotBefore, validity.NotAfter, ids...)
		session, err := cluster.OpenSession(0).GetClient().NewSession(client.SessionConfig{
			Credential:    client.Credential{PrivateKey: certificate.PrivateKey.(crypto.Signer), Chain: certificate.Certificate},
			IssuerAddress: company.IssuerAddress, IsRenewalDisabled: true,
		})
		if err == nil {
			_, err = session.Get(NewContext(t), key)
		}
		return err
	}
	require.NoError(t, readValue(0, id))
	require.ErrorIs(t, readValue(0, id, id+"-other"), client.ErrInvalid)
	require.NoError(t, readValue(20*time.Second, id))
	err = readValue(10*time.Minute, id)
	require.ErrorIs(t, err, client.ErrDenied)
	require.ErrorContains(t, err, "clock")
}
