package client_test

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReissueRevokesEveryCertificateAlthoughLaterStepsFail(t *testing.T) {
	c := startCluster(t)
	company := c.Companies[0]
	stolen, err := company.Root.IssueKeyPair(pki.RoleOperator, "stolen", company.GenerateKey(),
		pki.NewValidity(time.Now(), time.Hour, time.Hour))
	require.NoError(t, err)
	thief := c.openSession(0, client.Credential{PrivateKey: stolen.PrivateKey, Chain: stolen.Chain.Certificates})
	c.requirePut(thief, "value")
	authority, _ := c.replaceIssuer()
	chains := [][]*x509.Certificate{{authority.Certificate}, c.parseChain(stolen.Chain)}

	c.refuseForRate(func(query *wire.Query) bool { return query.GetEpoch().GetIncludeCertificates() })
	_, err = c.openOperator(0).CompleteReissue(c.ctx, []byte("invalid description"), chains)
	require.ErrorContains(t, err, "company description")
	_, err = thief.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
	require.NotEmpty(t, c.Machine.GetHead().Epoch.GetActiveKey(0), "expected the key revocation to fail")
}

func TestReissueRefusesToRevokeItsOwnCredential(t *testing.T) {
	c := startCluster(t)
	company, sequence := c.Companies[0], c.Machine.GetHead().Sequence
	operator := c.openSession(0, convertKey(company.Issue(pki.RoleOperator, "other", time.Now())))
	_, err := operator.CompleteReissue(c.ctx, nil, [][]*x509.Certificate{{company.Issuer.Certificate}})
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, "that is in use")
	require.Equal(t, sequence, c.Machine.GetHead().Sequence)
}
