package issuer

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// A later first issuance would escape a cutoff of revoke-issued-before between the two enrollments.
func TestRepeatedEnrollmentKeepsItsFirstIssuanceTime(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	first, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	time.Sleep(time.Second) // The resolution of a certificate's times.
	second, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	require.Equal(t, first.Identity.FirstIssuedUnix, second.Identity.FirstIssuedUnix)
	require.Greater(t, second.Identity.NotAfter, first.Identity.NotAfter)
}

func TestTokenThatEarlierReleaseSpentHasUnknownFirstIssuanceTime(t *testing.T) {
	spentStore, id, publicKey := newFixture(t).service.store, tokenID{1}, []byte("key")
	spentStore.mutex.Lock()
	err := spentStore.setValue(append([]byte(spentTokenPrefix), id[:]...), publicKey, 1)
	spentStore.mutex.Unlock()
	require.NoError(t, err)
	firstIssuedUnix, err := spentStore.spendToken(id, publicKey, time.Now().Unix())
	require.NoError(t, err)
	require.Zero(t, firstIssuedUnix)
}

func TestRepeatedEnrollmentKeepsItsFirstIssuanceTimeAfterRollback(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	snapshot := f.disk.CrashClone(vfs.CrashCloneCfg{})
	first, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	f.stopService()
	f.disk = snapshot
	f.startService(maxConnectionCount)
	time.Sleep(time.Second) // The resolution of a certificate's times.
	second, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	require.LessOrEqual(t, second.Identity.FirstIssuedUnix, first.Identity.FirstIssuedUnix)
	require.InDelta(t, first.Identity.FirstIssuedUnix, second.Identity.FirstIssuedUnix, 60,
		"expected the token's creation time, which no earlier cutoff covers")
}

func TestEnrollmentOfEarlierReleaseKeepsItsFirstIssuanceTimeAfterRollback(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	id, _, err := verifyUnboundToken(f.service.tokens, token, time.Now())
	require.NoError(t, err)
	snapshot := f.disk.CrashClone(vfs.CrashCloneCfg{})
	first, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	markerID := spendAttempt{}.buildOperations(id)[1].GetSpendToken().TokenId
	_, hadMarker := f.spentTokens.LoadAndDelete(string(markerID)) // v0.4.0 spent none.
	require.True(t, hadMarker)
	f.stopService()
	f.disk = snapshot
	f.startService(maxConnectionCount)
	time.Sleep(time.Second) // The resolution of a certificate's times.
	second, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, `^"\d{10}" is not less than or equal to "\d{10}"`, func(t require.TestingT) {
		require.LessOrEqual(t, second.Identity.FirstIssuedUnix, first.Identity.FirstIssuedUnix)
	})
}

// A cutoff between a token's creation and its first use must not cover the enrollment.
func TestFirstEnrollmentAfterRestartIsDatedFromItsIssuance(t *testing.T) {
	f := newFixture(t)
	token, signer := f.createToken("web", time.Hour), f.generateSigner()
	f.stopService()
	f.startService(maxConnectionCount)
	time.Sleep(time.Second) // The resolution of a certificate's times.
	first, err := f.caller.Enroll(t.Context(), token, signer)
	require.NoError(t, err)
	require.Equal(t, first.Identity.NotBefore.Unix(), first.Identity.FirstIssuedUnix)
}
