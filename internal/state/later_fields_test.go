package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// v0.3.0 skipped every field of Revoke from 3 on, whatever its wire type.
func TestEarlierBlockIgnoresFieldNumbersOfLaterRevision(t *testing.T) {
	const unusedField, laterField = 1000, 3
	revokeWithField := func(number protowire.Number) (isRevoked bool) {
		f := newFixture(t)
		f.rules = rules.Revision2
		revocation := buildRevokeFingerprint(wire.Digest{1})
		revocation.GetRevoke().ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil))
		execution, err := f.machine.Execute(f.buildBlock(f.signTransaction(f.owner, revocation)))
		require.NoError(t, err)
		return execution.HasAdmissionChanged
	}
	require.True(t, revokeWithField(unusedField))
	require.True(t, revokeWithField(laterField))
}
