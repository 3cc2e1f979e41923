package issuer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Each issuer accepts one of the two enrollment credentials, so one of the calls begins at an issuer that denies it.
func TestReplicaAvoidsIssuerWithOtherEnrollmentCertificate(t *testing.T) {
	first := newFixture(t)
	reissued := *first.settings
	second := &fixture{TB: t, cluster: first.cluster, company: first.company, operator: first.operator, settings: &reissued, disk: vfs.NewCrashableMem()}
	second.enrollment = first.issueCredential(pki.RoleReplicaEnrollment, "")
	reissued.EnrollmentCertificateFile = filepath.Join(t.TempDir(), "enrollment.pem")
	require.NoError(t, os.WriteFile(reissued.EnrollmentCertificateFile, pki.EncodeChain(second.enrollment.Chain), 0o600))
	second.setClusterCode(wire.Code_CODE_OK)
	second.startService(maxConnectionCount)

	caller := first.newListCaller(reissued.ListenAddress)
	for _, f := range []*fixture{first, second} {
		_, err := caller.CertifyReplicaKey(t.Context(), f.enrollment, pki.RoleReplicaChannel, first.generateSigner())
		require.NoError(t, err)
	}
	_, err := caller.CertifyReplicaKey(t.Context(), first.issueCredential(pki.RoleReplicaEnrollment, ""), pki.RoleReplicaChannel, first.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
}
