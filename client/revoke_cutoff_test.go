package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

func TestCutoffEndsOnlyEarlierEnrollments(t *testing.T) {
	c := startCluster(t)
	enrollWorkload := func(age time.Duration) *client.Session {
		key, validity := c.Companies[0].GenerateKey(), pki.NewValidity(time.Now(), 24*time.Hour, age)
		publicKey := signature.NewEd25519Signer(key).GetPublicKey()
		chain, err := c.Companies[0].Issuer.Enroll(pki.RoleWorkload, "app", publicKey, validity)
		require.NoError(t, err)
		return c.openSession(0, client.Credential{PrivateKey: key, Chain: chain.Certificates})
	}
	owner, earlier, later := c.openOperator(0), enrollWorkload(time.Hour), enrollWorkload(time.Minute)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: later.GetID(), Permission: client.PermissionRead}))
	c.requirePut(owner, "value")
	c.requireValue(earlier, "value")
	for _, cutoff := range []time.Time{{}, time.Now().Add(time.Hour)} {
		_, err := owner.RevokeWorkloadsIssuedBefore(c.ctx, cutoff)
		require.ErrorIs(t, err, client.ErrInvalid)
	}

	c.requireWritten(owner.RevokeWorkloadsIssuedBefore(c.ctx, time.Now().Add(-10*time.Minute)))
	_, err := earlier.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
	c.requireValue(later, "value")
}

func TestCutoffEndsOnlyEarlierOperators(t *testing.T) {
	c := startCluster(t)
	createOperator := func(name string, age time.Duration) *client.Session {
		// A shorter lifetime than the backdating would make the session renew the certificate at once.
		validity := pki.NewValidity(time.Now().Add(-age), 3*provisioning.MaxCreationSpread, provisioning.MaxCreationSpread)
		pair, err := c.Companies[0].Root.IssueKeyPair(pki.RoleOperator, name, c.Companies[0].GenerateKey(), validity)
		require.NoError(t, err)
		return c.openSession(0, client.Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.Certificates})
	}
	earlier, later, signer := createOperator("a", time.Hour), createOperator("b", time.Minute), createOperator("c", 0)
	_, err := earlier.RevokeOperatorsIssuedBefore(c.ctx, time.Now().Add(-10*time.Minute))
	require.ErrorIs(t, err, client.ErrDenied)
	c.requireWritten(signer.RevokeOperatorsIssuedBefore(c.ctx, time.Now().Add(-10*time.Minute)))
	require.ErrorIs(t, earlier.CheckAdmission(c.ctx), client.ErrDenied)
	require.NoError(t, later.CheckAdmission(c.ctx))
}
