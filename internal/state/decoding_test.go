package state

import (
	"slices"
	"testing"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDecodedSizeLimitsOnlyTransactionsUnderTheNewRules(t *testing.T) {
	for hasOriginalRules, expected := range map[bool]wire.Code{false: wire.Code_CODE_LIMIT_EXCEEDED, true: wire.Code_CODE_OK} {
		f := newFixture(t)
		f.hasOriginalRules = hasOriginalRules
		// Each empty put is decoded, and replaced by the next one.
		entry := &wire.Operation{}
		entry.ProtoReflect().SetUnknown(slices.Concat(slices.Repeat(wire.Encode(wrapPut(&wire.Put{})), 1<<18), wire.Encode(buildCreateNamespace(testNamespace+"2"))))
		f.requireWrite(expected, f.owner, entry)
	}
}
