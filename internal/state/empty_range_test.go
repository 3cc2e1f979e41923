package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestEmptyRangeHidesNoKey(t *testing.T) {
	const namespace, prefix = "org1/range", "org1/range/inner/"
	f := newFixture(t)
	buildCreation := func(key string) *wire.Operation {
		return &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: &wire.UpdateMetadata{Key: key}}}
	}
	buildCheck := func(scope string) *wire.Operation {
		check := buildDeleteScope(scope)
		check.GetDeleteScope().ChecksKeysOnly = true
		return check
	}
	requireNotEmpty := func(scopes ...string) {
		t.Helper()
		for _, scope := range scopes {
			f.requireWrite(wire.Code_CODE_SCOPE_NOT_EMPTY, f.owner, buildDeleteScope(scope))
			f.requireWrite(wire.Code_CODE_SCOPE_NOT_EMPTY, f.owner, buildCheck(scope))
		}
	}
	f.applyOperations(buildCreateNamespace(namespace), buildCreateScope(prefix), buildCreateScope(prefix+"a"),
		buildCreation(namespace+"/z"), buildPurge(namespace+"/z"))
	for range 2 {
		require.EqualValues(t, 1, f.applyOperations(buildCheck(namespace)).Operations[0].Version)
	}

	// A key is created inside the range.
	f.applyOperations(buildCreation(prefix + "a"))
	requireNotEmpty(namespace, prefix)

	// A purge is rolled back after the check has seen its tombstone. The block still saves the company's record.
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner,
		buildPurge(prefix+"a"), buildCheck(namespace), buildCreateNamespace(namespace))
	requireNotEmpty(namespace, prefix)

	// The range of a prefix says nothing about the names before it.
	f.applyOperations(buildPurge(prefix+"a"), buildCreation(namespace+"/a"), buildCheck(prefix))
	requireNotEmpty(namespace)

	f.requireWrite(wire.Code_CODE_INVALID, f.owner, buildCheck(prefix+"a"))
	f.applyOperations(buildPurge(namespace+"/a"), buildCheck(namespace))
	f.applyOperations(buildDeleteScope(namespace))
}
