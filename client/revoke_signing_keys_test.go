package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func TestRevokedAuthorityLeavesNoSigningKeyInTheEpoch(t *testing.T) {
	for name, previousRevocationCount := range map[string]int{"two keys": 0, "last key": 1, "interim keys": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			authority, _ := c.replaceIssuer()
			operator := c.openOperator(0)
			for range previousRevocationCount {
				c.requireWritten(operator.RevokeMemberKey(c.ctx, "org1"))
			}
			c.requireWritten(operator.RevokeCertificate(c.ctx, authority.Certificate))
			epoch, fingerprint := c.Machine.GetHead().Epoch, pki.ComputeFingerprint(authority.Certificate)
			require.Empty(t, epoch.GetActiveKey(0))
			require.Empty(t, epoch.GetMemberKeys(0).StandbyKey)
			require.Contains(t, epoch.GetAwaitedKey(0).RevokedFingerprints, fingerprint[:])

			c.requireWritten(operator.RevokeCertificate(c.ctx, authority.Certificate))
			require.Equal(t, epoch.Number, c.Machine.GetHead().Epoch.Number, "a repetition needs no barrier")
		})
	}
}

func TestRevokedAuthorityThatCertifiedNoSigningKeyEndsNoEpoch(t *testing.T) {
	c := startCluster(t)
	company := c.Companies[0]
	unused, err := company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(time.Now(), time.Hour, time.Hour))
	require.NoError(t, err)
	c.requireWritten(c.openOperator(0).RevokeCertificate(c.ctx, unused.Certificate))
	require.Zero(t, c.Machine.GetHead().Epoch.Number)
}

func TestOperatorThatRevokesItsOwnAuthorityLearnsOfRemainingKeys(t *testing.T) {
	c := startCluster(t)
	company := c.Companies[0]
	operator := c.openSession(0, convertKey(company.Issue(pki.RoleOperator, "other", time.Now())))
	_, err := operator.RevokeCertificate(c.ctx, company.Issuer.Certificate)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "may still vote")
}
