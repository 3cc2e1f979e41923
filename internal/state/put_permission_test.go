package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPutPermissionDestroysNothing(t *testing.T) {
	f := newFixture(t)
	writer := f.issueKey(1, pki.RoleWorkload, "ci")
	f.applyOperations(buildPut(testKey, "first"), f.buildGrant("org2", writer.Identity.ID, permissionPut))
	for _, denied := range []*wire.Operation{
		buildPurge(testKey), buildDestroy(testKey, 1), buildDelete(testKey), buildUndelete(testKey),
		wrapUpdate(&wire.UpdateMetadata{Key: testKey, MaxVersions: new(uint32(1))}), buildSetLifetime(testKey, 1),
	} {
		f.requireWrite(wire.Code_CODE_DENIED, writer, denied)
	}
	f.requireRead(wire.Code_CODE_DENIED, writer, buildGet(testKey, 0))

	f.requireWrite(wire.Code_CODE_OK, writer, buildOperations(wire.MaxVersionCount-1, func(int) *wire.Operation { return f.buildExpiringPut(testKey, 0) })...)
	f.requireWrite(wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS, writer, buildPut(testKey, "x"))
	f.advanceTime(2 * expiredKeyRetention)
	require.Equal(t, "first", string(f.readAsOwner(buildGet(testKey, 1)).Value.Ciphertext))

	writer = f.issueKey(1, pki.RoleWorkload, "ci") // The first certificate has expired.
	f.applyOperations(buildPut(testKey, "x"))
	require.Len(t, f.readAsOwner(buildMetadataQuery(testKey)).Metadata.Versions, wire.DefaultMaxVersions)
	f.requireWrite(wire.Code_CODE_OK, writer, buildPut(testKey, "x"))
	f.applyOperations(buildRevokeID("spiffe://org1.example/other"))
	f.installDataKey(writer, testNamespace)
}

func TestPutThatKeepsVersionsFailsAtLimit(t *testing.T) {
	f := newBaseFixture(t)
	put := buildPut(testKey, "x")
	put.GetPut().KeepsVersions = true
	f.applyOperations(buildOperations(wire.MaxVersionCount, func(int) *wire.Operation { return put })...)
	f.applyOperations(put)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 1))

	f.rules = rules.Current
	f.requireWrite(wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS, f.owner, put)
	f.readAsOwner(buildGet(testKey, 2))
}
