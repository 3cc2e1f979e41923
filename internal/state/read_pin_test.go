package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPinnedPointIsReadableOnlyByItsReaderWhileItHasAccess(t *testing.T) {
	f := newFixture(t)
	reader := f.issueKey(0, pki.RoleWorkload, "app")
	f.applyOperations(buildPut(testKey, "earlier"), f.buildGrant("org1", reader.Identity.ID, permissionRead))
	point := f.getLogPoint()
	point.IsPinned = true
	f.requireRead(wire.Code_CODE_OK, reader, &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: testPrefix, IsStart: true, PinsStart: true}}})
	f.applyOperations(buildPurge(testKey))

	query := &wire.Query{Kind: &wire.Query_MultiGet{MultiGet: &wire.MultiGetQuery{Gets: []*wire.GetQuery{{Key: testKey}}}}, Point: point}
	for range 3 { // Each read renews the pin.
		f.advanceTime(40 * time.Second)
		result, _ := f.readAt(reader, query, mvcc.Latest)
		require.Equal(t, "earlier", string(result.Values[0].Ciphertext))
	}
	_, err := f.machine.Read(f.owner.Identity, query, mvcc.Latest)
	require.ErrorIs(t, err, mvcc.ErrHistoryUnavailable)
	get := buildGet(testKey, 0)
	get.Point = point
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, reader, get)

	f.applyOperations(buildRemoveGrant(reader.Identity.ID))
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, reader, query)
}
