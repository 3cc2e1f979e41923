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

func TestEnrollmentWhileClocksWereAheadIsCoveredByLaterCutoff(t *testing.T) {
	f := newFixture(t)
	validity := pki.NewValidity(time.Now().Add(2*time.Hour), time.Hour, f.service.clockSkew)
	signer := f.generateSigner()
	chain, err := f.service.authority.Enroll(pki.RoleWorkload, "web", signer.GetPublicKey(), validity)
	require.NoError(t, err)
	credential := membership.Credential{Signer: signer, Chain: chain}
	cutoff := time.Now().Add(-f.service.clockSkew - time.Minute) // It stands for one after the clocks' correction.
	renewed, err := f.caller.Renew(t.Context(), credential, f.generateSigner())
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, `^"\d{10}" is not less than "\d{10}"`, func(t require.TestingT) {
		require.Less(t, renewed.Identity.FirstIssuedUnix, cutoff.Unix())
	})
}
