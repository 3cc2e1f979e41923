package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestShortClockStepPurgesNoToken(t *testing.T) {
	f := newFixture(t)
	token, now := f.createToken("web", time.Hour), time.Now()
	steppedTime := now.Add(2 * spentTokenRetention)
	for _, times := range [][2]time.Time{{now, steppedTime}, {steppedTime, now}} {
		_, err := f.service.runMaintenanceStep(times[0], times[1])
		require.NoError(t, err)
	}
	_, err := f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.NoError(t, err)

	_, err = f.service.runMaintenanceStep(steppedTime, steppedTime.Add(time.Hour))
	require.NoError(t, err)
	require.Zero(t, f.service.store.summary.TokenRecordCount)
}

func TestClockStepOfOverOneHourPurgesNoToken(t *testing.T) {
	f := newFixture(t)
	token, steppedTime := f.createToken("web", time.Hour), time.Now().Add(2*spentTokenRetention)
	laterTime := steppedTime.Add(ownCertificateLifetime / 2)
	for _, times := range [][2]time.Time{{steppedTime, laterTime}, {laterTime, time.Now()}} {
		_, err := f.service.runMaintenanceStep(times[0], times[1])
		require.NoError(t, err)
	}
	_, err := f.caller.Enroll(t.Context(), token, f.generateSigner())
	knownbugtest.ExpectFailure(t, `has no record of the enrollment token`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}

// The workload enrolled an hour ago, and the cutoff, which covers earlier first issuances, followed 30 minutes later.
func TestEnrollmentWhileClocksWereAheadIsCoveredByLaterCutoff(t *testing.T) {
	f := newFixture(t)
	enrollmentTime, cutoff := time.Now().Add(-time.Hour), time.Now().Add(-30*time.Minute)
	getRenewedFirstIssuance := func(clockOffset time.Duration) int64 {
		signer := f.generateSigner()
		validity := pki.NewValidity(enrollmentTime.Add(clockOffset), 24*time.Hour, f.service.clockSkew)
		chain, err := f.service.authority.Enroll(pki.RoleWorkload, "web", signer.GetPublicKey(), validity)
		require.NoError(t, err)
		credential := membership.Credential{Signer: signer, Chain: chain}
		renewed, err := f.caller.Renew(t.Context(), credential, f.generateSigner())
		require.NoError(t, err)
		return renewed.Identity.FirstIssuedUnix
	}
	require.Less(t, getRenewedFirstIssuance(0), cutoff.Unix())
	firstIssuance := getRenewedFirstIssuance(2 * time.Hour)
	knownbugtest.ExpectFailure(t, `^"\d{10}" is not less than "\d{10}"`, func(t require.TestingT) {
		require.Less(t, firstIssuance, cutoff.Unix())
	})
}
