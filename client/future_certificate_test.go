package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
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

func TestO8StatusRenewsCertificateFromBeforeClockCorrection(t *testing.T) {
	c := startCluster(t)
	for isRenewalDisabled, expectedQuorum := range map[bool]bool{false: true, true: false} {
		// A scripted replica answers a status request without a session, and a real one does not.
		var isRenewed atomic.Bool
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if request.GetStatus() && !isRenewed.Load() {
				return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
			}
			return reply
		}, allMembers...)
		session, err := c.newHost().NewSession(client.SessionConfig{
			Credential:    convertKey(c.Companies[0].IssueFor(pki.RoleWorkload, "app", time.Now().Add(time.Hour), time.Hour)),
			IssuerAddress: c.getIssuerAddress(0), IsRenewalDisabled: isRenewalDisabled,
			OnRenew: func(client.Credential) error {
				isRenewed.Store(true)
				return nil
			},
		})
		require.NoError(t, err)
		status, err := session.GetStatus(c.ctx)
		require.NoError(t, err)
		require.Equal(t, expectedQuorum, status.HasQuorum)
	}
}

func TestO8AuditOfReadsRenewsCertificateFromBeforeClockCorrection(t *testing.T) {
	c := startCluster(t)
	for _, isRenewalDisabled := range []bool{false, true} {
		session, err := c.newHost().NewSession(client.SessionConfig{
			Credential:    convertKey(c.Companies[0].IssueFor(pki.RoleOperator, "admin", time.Now().Add(time.Hour), time.Hour)),
			IssuerAddress: c.getIssuerAddress(0), IsRenewalDisabled: isRenewalDisabled,
		})
		require.NoError(t, err)
		failures, err := session.ListAuditReads(c.ctx, client.AuditReadOptions{Replica: "org2"}, func(client.AuditRead) error { return nil })
		require.NoError(t, err)
		if isRenewalDisabled {
			require.ErrorContains(t, failures["org2"], "not_admitted")
		} else {
			require.Empty(t, failures)
		}
	}
}
