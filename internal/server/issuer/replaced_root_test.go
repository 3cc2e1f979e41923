package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

func TestIssuerIsNotReadyUnderReplacedRoot(t *testing.T) {
	f := newFixture(t)
	checkReadiness := func() error { return f.service.buildMonitoredProcess().CheckReadiness(t.Context()) }
	require.NoError(t, f.service.saveMembers(f.cluster.Genesis.Epoch.MemberList))
	require.NoError(t, checkReadiness())
	withOtherRoots := pkitest.NewCluster(pkitest.Options{Seed: 1}).Genesis.Epoch.MemberList
	require.NoError(t, f.service.saveMembers(withOtherRoots))
	require.ErrorContains(t, checkReadiness(), "the root of this company was replaced")
}
