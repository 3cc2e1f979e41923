package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestConcurrentRevocationVoidsNeitherInstallNorFreshKey(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildGrant("org2", "spiffe://org2.example/", permissionRead))
	revokeWorkload := func(name string) {
		f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeID("spiffe://org2.example/"+name))
		require.True(t, f.readDataKeyStatus().IsStale)
	}
	buildVersionedPut := func(version uint64, isFresh bool) *wire.Operation {
		return wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: version, IsDataKeyFresh: isFresh})
	}
	revokeWorkload("first")
	install := f.buildInstall(f.owner, testNamespace)
	revokeWorkload("second")
	f.applyOperations(install, buildVersionedPut(2, false))

	revokeWorkload("third")
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, buildVersionedPut(2, false))
	f.applyOperations(buildVersionedPut(2, true))
	require.True(t, f.readDataKeyStatus().IsStale, "a write that begins now needs another key")
	f.installDataKey(f.owner, testNamespace)
	f.applyOperations(buildVersionedPut(2, true))
	for _, version := range []uint64{0, 4} {
		f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, buildVersionedPut(version, true))
	}
}

func TestNewWrappingKeyVoidsInstallAndIsRateLimited(t *testing.T) {
	f := newFixture(t)
	issuer := f.issueKey(1, pki.RoleIssuer, "")
	f.applyOperations(f.buildGrant("org2", "spiffe://org2.example/", permissionRead))
	publish := wrapPublish(&wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(f.Companies[1], pki.RoleIssuer)})
	for range publicationBurstCount {
		install := f.buildInstall(f.owner, testNamespace)
		f.requireWrite(wire.Code_CODE_OK, issuer, publish)
		f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, install)
	}
	install := f.buildInstall(f.owner, testNamespace)
	f.requireWrite(wire.Code_CODE_RATE_LIMITED, issuer, publish)
	f.applyOperations(install)
	f.advanceTime(publicationInterval)
	f.requireWrite(wire.Code_CODE_OK, issuer, publish)
}
