package rules

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestEarlierRevisionSkipsEachLaterField(t *testing.T) {
	for name, feature := range fieldFeatures {
		messageType, err := protoregistry.GlobalTypes.FindMessageByName(name.Parent())
		require.NoError(t, err, name)
		field := messageType.Descriptor().Fields().ByName(name.Name())
		require.NotNil(t, field, name)
		require.NotEqual(t, protoreflect.Fixed32Kind, field.Kind(), name)
		encoded := protowire.AppendFixed32(protowire.AppendTag(nil, field.Number(), protowire.Fixed32Type), 0)
		message := messageType.New().Interface().(wire.BoundedMessage)
		require.NoError(t, Revision(feature-1).Decode(encoded, message), name)
		require.Error(t, Revision(feature).Decode(encoded, message), name)
	}
}

func TestLaterFieldsDoNotCountTowardDecodedSizeOfEarlierRevision(t *testing.T) {
	const maxPutCount = 1820 // The most empty puts that v0.3.0 decodes.
	put := wire.Encode(&wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Put{Put: &wire.Put{}}}}})
	require.NoError(t, Revision2.Decode(bytes.Repeat(put, maxPutCount), &wire.Transaction{}))
	require.ErrorIs(t, Revision2.Decode(bytes.Repeat(put, maxPutCount+1), &wire.Transaction{}), wire.ErrDecodedSize)
}

func FuzzHideLaterFields(f *testing.F) {
	f.Add(wire.Encode(&wire.Transaction{Operations: []*wire.Operation{
		{Kind: &wire.Operation_Put{Put: &wire.Put{Key: "key", ScopeLength: 1}}},
		{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: "scope"}}},
	}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var current, earlier wire.Transaction
		original := bytes.Clone(encoded)
		earlierErr := Revision2.Decode(encoded, &earlier)
		require.Equal(t, original, encoded)
		if Current.Decode(encoded, &current) == nil {
			require.NoError(t, earlierErr)
			require.Len(t, earlier.Operations, len(current.Operations))
		}
		for _, operation := range earlier.Operations {
			require.Nil(t, operation.GetCreateScope())
			require.Zero(t, operation.GetPut().GetScopeLength())
		}
	})
}

func TestEachNewFieldOfAWriteHasAFeature(t *testing.T) {
	const releasedFieldCount = 212 // That of v0.3.0.
	fieldCount := 0
	for _, message := range []wire.BoundedMessage{
		&wire.RequestBody{}, &wire.Transaction{}, &wire.MembershipCommand{}, &wire.ClusterChange{},
	} {
		fieldCount += countFields(message.ProtoReflect().Descriptor(), Revision2)
	}
	require.Equal(t, releasedFieldCount, fieldCount, "expected each later field in fieldFeatures")
}

func countFields(descriptor protoreflect.MessageDescriptor, revision Revision) (fieldCount int) {
	for index := range descriptor.Fields().Len() {
		if field := descriptor.Fields().Get(index); revision.HasField(field) {
			fieldCount++
			if field.Message() != nil {
				fieldCount += countFields(field.Message(), revision)
			}
		}
	}
	return fieldCount
}
