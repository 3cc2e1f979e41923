package issuer

import (
	"testing"
	"time"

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
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, first.Identity.FirstIssuedUnix, second.Identity.FirstIssuedUnix)
	})
}
