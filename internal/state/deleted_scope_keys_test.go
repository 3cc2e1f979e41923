package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestScopeUsesNoDataKeyOfDeletedScope(t *testing.T) {
	const namespace, key = "org1/team", "org1/team/a"
	for revision, expected := range map[rules.Revision]struct {
		code     wire.Code
		versions []uint64
	}{
		rules.Base:    {wire.Code_CODE_OK, []uint64{1, 2}},
		rules.Current: {wire.Code_CODE_STALE_DATA_KEY, []uint64{2}},
	} {
		f := newFixture(t)
		f.rules = revision
		f.applyOperations(buildCreateNamespace(namespace))
		f.installDataKey(f.owner, namespace)
		f.applyOperations(buildDeleteScope(namespace))
		f.applyOperations(buildCreateNamespace(namespace))
		put := &wire.Put{Key: key, Ciphertext: []byte("value"), DataKeyVersion: 1, IsDataKeyFresh: true}
		f.requireWrite(expected.code, f.owner, wrapPut(put))

		f.installDataKey(f.owner, namespace)
		f.requireWrite(expected.code, f.owner, wrapPut(put))
		list := &wire.Query{Kind: &wire.Query_DataKeyList{DataKeyList: &wire.DataKeyListQuery{Namespace: namespace}}}
		require.Equal(t, expected.versions, f.readAsOwner(list).DataKeyVersions)
		put.DataKeyVersion = 2
		f.applyOperations(wrapPut(put))
	}
}
