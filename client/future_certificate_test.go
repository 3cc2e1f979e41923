package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/pki"
)

func TestO8CertificateFromBeforeClockCorrectionIsRenewedAtItsRefusal(t *testing.T) {
	c := startCluster(t)
	owner, host := c.openOperator(0), c.newHost()
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org1.example/", Permission: client.PermissionReadWrite}))
	c.requirePut(owner, "value")
	renewals := make(chan client.Credential, 8)
	openSession := func(name string, isRenewalDisabled bool) *client.Session {
		session, err := host.NewSession(client.SessionConfig{
			Credential:    convertKey(c.Companies[0].IssueFor(pki.RoleWorkload, name, time.Now().Add(time.Hour), time.Hour)),
			IssuerAddress: c.getIssuerAddress(0), IsRenewalDisabled: isRenewalDisabled,
			OnRenew: func(renewed client.Credential) error {
				renewals <- renewed
				return nil
			},
		})
		require.NoError(t, err)
		return session
	}
	c.requireValue(openSession("reader", false), "value")
	c.requirePut(openSession("writer", false), "changed")
	require.Len(t, renewals, 2)

	revoked := openSession("revoked", false)
	c.requireWritten(owner.RevokeWorkload(c.ctx, revoked.GetID()))
	for _, session := range []*client.Session{revoked, openSession("unrenewed", true)} {
		_, err := session.Get(c.ctx, testKey)
		require.ErrorIs(t, err, client.ErrDenied)
	}
	require.Len(t, renewals, 2)
}
