package issuer

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
