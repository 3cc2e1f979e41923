package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

func TestWorkloadEnrollsOnceAndIsRevoked(t *testing.T) {
	c := startCluster(t)
	operator := c.openOperator(0)
	token, err := operator.CreateEnrollmentToken(c.ctx, "billing", time.Hour)
	require.NoError(t, err)
	credential, err := client.Enroll(c.ctx, c.trust, c.getIssuerAddress(0), token)
	require.NoError(t, err)
	require.Equal(t, "Credential(redacted)", fmt.Sprintf("%+v", credential))
	_, err = client.Enroll(c.ctx, c.trust, c.getIssuerAddress(0), token)
	require.ErrorIs(t, err, client.ErrDenied)

	workload := c.openSession(0, credential)
	c.requireWritten(operator.Grant(c.ctx, "org1/default", client.Grant{Grantee: workload.GetID(), Permission: client.PermissionReadWrite}))
	c.requirePut(workload, "value")
	c.requireWritten(operator.RevokeWorkload(c.ctx, workload.GetID()))
	_, err = workload.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = workload.Delete(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown, "W5: no receipt records a signer that is not admitted")
	c.requireValue(operator, "value")
}

func TestOpenRenewsCertificateAndSavesIt(t *testing.T) {
	c := startCluster(t)
	directory := t.TempDir()
	file := config.Client{TrustFile: c.trustFile, CredentialFile: filepath.Join(directory, "operator.pem"), IssuerAddress: config.AddressList{c.getIssuerAddress(0)}}
	configPath := filepath.Join(directory, "client.toml")
	require.NoError(t, config.Save(configPath, &file))
	aged := convertKey(c.Companies[0].IssueFor(pki.RoleOperator, "admin", time.Now().Add(-50*time.Minute), time.Hour))
	linkTarget := filepath.Join(directory, "target.pem")
	require.NoError(t, aged.Save(linkTarget))
	require.NoError(t, os.Symlink(linkTarget, file.CredentialFile))

	session, err := client.Open(configPath)
	require.NoError(t, err)
	c.requirePut(session, "before")
	require.Eventually(t, func() bool {
		saved, err := client.LoadCredential(linkTarget)
		return err == nil && string(saved.Chain[0]) != string(aged.Chain[0])
	}, testTimeout, 10*time.Millisecond)
	c.requirePut(session, "after")
	c.requireValue(session, "after")
	require.NoError(t, session.Close())
	_, err = session.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrClosed)

	expired := convertKey(c.Companies[0].IssueFor(pki.RoleOperator, "admin", time.Now().Add(-2*time.Hour), time.Hour))
	require.NoError(t, expired.Save(file.CredentialFile))
	_, err = client.Open(configPath)
	require.ErrorIs(t, err, client.ErrDenied)
}

func TestR1SessionsShareConnectionsButNotIdentity(t *testing.T) {
	c := startCluster(t)
	operator := c.openOperator(0)
	require.NoError(t, operator.Prefetch(c.ctx))
	c.requirePut(operator, "value")
	untrusted := pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[0].Operator
	for _, key := range []pkitest.Key{c.Companies[0].Issue(pki.RoleWorkload, "web", time.Now()), untrusted} {
		session, err := operator.GetClient().NewSession(client.SessionConfig{Credential: convertKey(key), IssuerAddress: c.getIssuerAddress(0)})
		require.NoError(t, err)
		_, err = session.Get(c.ctx, testKey)
		require.ErrorIs(t, err, client.ErrDenied)
		require.NoError(t, session.Close())
	}
	c.requireValue(operator, "value")
	require.Equal(t, uint64(7), operator.GetClient().GetStatistics().HandshakeCount)
}
