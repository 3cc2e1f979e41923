package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestHasRevokedCertificateCoversMoreFingerprintsThanOneQueryHolds(t *testing.T) {
	c := startCluster(t)
	session := c.openWorkload(0)
	var fingerprints [][]byte
	for range 2*pki.MaxFingerprintCount + 1 {
		fingerprints = append(fingerprints, c.Companies[0].Issue(pki.RoleWorkload, "billing", time.Now()).Identity.Fingerprints[0][:])
	}
	for _, expected := range []bool{false, true} {
		if expected {
			revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprints[len(fingerprints)-1]}}
			c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
		}
		isRevoked, err := session.HasRevokedCertificate(c.ctx, fingerprints)
		require.NoError(t, err)
		require.Equal(t, expected, isRevoked)
	}
}

func TestRevocationSequenceRisesOnlyWithRevocationOfOwnCompany(t *testing.T) {
	c := startCluster(t)
	session := c.openWorkload(0)
	readSequence := func() uint64 {
		sequence, err := session.ReadRevocationSequence(c.ctx)
		require.NoError(t, err)
		return sequence
	}
	revokeFingerprint := func(company int, fingerprint wire.Digest) {
		revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}
		c.executeOperation(c.Companies[company].Operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	}
	for index := range byte(2) {
		previous := readSequence()
		c.requirePut(c.openOperator(0), "value")
		revokeFingerprint(1, wire.Digest{index})
		require.Equal(t, previous, readSequence())
		revokeFingerprint(0, wire.Digest{index})
		require.Greater(t, readSequence(), previous)
	}
}
