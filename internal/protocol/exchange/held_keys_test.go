package exchange

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestHeldKeysMatchTheSetOfAddedVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxVersion = 3 * trackedVersionCount
		var held HeldKeys
		isAdded := map[uint64]bool{}
		for _, version := range rapid.SliceOf(rapid.Uint64Range(1, maxVersion)).Draw(t, "versions") {
			held.AddVersion(version)
			isAdded[version] = true
		}
		require.Equal(t, map[int]HeldKeys{7: held}, maps.Collect(IterateHeldKeys(AppendHeldKeys(nil, 7, held))))
		for version := uint64(1); version <= maxVersion; version++ {
			isTracked := version+trackedVersionCount >= held.Latest
			require.Equal(t, isTracked && !isAdded[version], held.IsMissing(version), version)
		}
	})
}

func TestNeededKeyIsThatOfAValueOrOfACurrentStatus(t *testing.T) {
	value := &wire.KeyValue{
		Code: wire.Code_CODE_OK, Ciphertext: []byte("ciphertext"),
		Version: &wire.VersionMetadata{Version: 3, CreatedAtNs: 1 << 60, DataKeyVersion: 300, ScopeLength: 20},
	}
	current, stale := &wire.DataKeyStatus{Version: 300}, &wire.DataKeyStatus{Version: 300, IsStale: true}
	for result, isNeeded := range map[*wire.QueryResult]bool{
		{Code: wire.Code_CODE_OK, Value: value}:                                                          true,
		{Code: wire.Code_CODE_OK, DataKeyStatus: current, Namespace: &wire.Namespace{}, ScopeLength: 20}: true,
		{Code: wire.Code_CODE_NOT_FOUND, Value: value}:                                                   false,
		{Code: wire.Code_CODE_OK, DataKeyStatus: stale}:                                                  false,
		{Code: wire.Code_CODE_OK, Values: []*wire.KeyValue{value}}:                                       false,
	} {
		version, scopeLength := FindNeededKey(wire.Encode(result))
		if isNeeded {
			require.Equal(t, []uint64{300, 20}, []uint64{version, uint64(scopeLength)}, result)
		} else {
			require.Zero(t, version, result)
		}
	}
}

func FuzzHeldKeys(f *testing.F) {
	f.Add(AppendHeldKeys(nil, 1, HeldKeys{Latest: 9, MissingMask: 5}))
	f.Add(wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_OK, DataKeyStatus: &wire.DataKeyStatus{Version: 1}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		version, _ := FindNeededKey(input)
		for _, held := range IterateHeldKeys(input) {
			held.AddVersion(version)
			require.False(t, held.IsMissing(version))
		}
	})
}
