package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A request can be denied before it is validated. The executor here has no state, so any read of it panics.
func FuzzAddDeniedWrite(f *testing.F) {
	encodeField := func(number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
	}
	f.Add(encodeField(1, nil))
	f.Add(encodeField(999, nil))
	fields := (&wire.Operation{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		f.Add(encodeField(1, encodeField(fields.Get(index).Number(), nil)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		e := &executor{head: &wire.HeadRecord{}, signer: &membership.Identity{}}
		e.addDeniedWrite(&wire.RequestBody{Transaction: encoded}, 0)
		e.addDeniedWrite(&wire.RequestBody{MembershipCommand: encoded}, 0)
		require.Len(t, e.deniedWrites, 2)
		require.LessOrEqual(t, len(e.deniedWrites[0].Target), audit.MaxNameBytes)
	})
}
