package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) getLogPoint() *wire.LogPoint {
	head := f.machine.GetHead()
	return &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.Time}
}

func TestPointCannotBeReadAfterAccessEnds(t *testing.T) {
	for name, endAccess := range map[string]func(reader pkitest.Key) *wire.Operation{
		"revoke ID": func(reader pkitest.Key) *wire.Operation { return buildRevokeID(reader.Identity.ID) },
		"revoke certificate": func(reader pkitest.Key) *wire.Operation {
			return buildRevokeFingerprint(reader.Identity.Fingerprints[0])
		},
		"remove grant": func(reader pkitest.Key) *wire.Operation { return buildRemoveGrant(reader.Identity.ID) },
		"block":        func(reader pkitest.Key) *wire.Operation { return buildSetBlock(reader.Identity.ID, true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			reader, issuer := f.issueKey(0, pki.RoleWorkload, "app"), f.issueKey(0, pki.RoleIssuer, "")
			f.applyOperations(buildPut(testKey, "x"), f.buildGrant("org1", reader.Identity.ID, permissionRead))
			point := f.getLogPoint()
			f.readAsOwner(buildGet(testKey, 0)) // Fills the digest cache.
			f.applyOperations(endAccess(reader))

			wrapsQuery := buildWrapsQuery(reader)
			wrapsQuery.Point = point
			f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, issuer, wrapsQuery)
			for _, query := range []*wire.Query{
				buildGet(testKey, 0), buildMetadataQuery(testKey), wrapList(&wire.ListQuery{Prefix: testPrefix}), buildChangesQuery(testPrefix, nil, 0),
				{Kind: &wire.Query_MultiGet{MultiGet: &wire.MultiGetQuery{Gets: []*wire.GetQuery{{Key: testKey}}}}},
			} {
				query.Point = point
				f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, reader, query)
				f.readAsOwner(query)
			}
		})
	}
}

func TestPointIsReadableFromItsBlockUntilItsLifetimeEnds(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "earlier"))
	query := buildGet(testKey, 0)
	query.Point = f.getLogPoint()
	result, _ := f.readAt(f.owner, query, query.Point.Sequence-1)
	require.Equal(t, wire.Code_CODE_INVALID, result.Code)

	f.applyOperations(buildPurge(testKey))
	f.advanceTime(pointLifetime)
	lastSequence := f.machine.GetHead().Sequence
	require.Equal(t, "earlier", string(f.readAsOwner(query).Value.Ciphertext))
	f.advanceTime(time.Millisecond)
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, f.owner, query)
	result, _ = f.readAt(f.owner, query, lastSequence)
	require.Equal(t, wire.Code_CODE_OK, result.Code, "a replica that leads must agree with one at sequence=%d", lastSequence)
}
