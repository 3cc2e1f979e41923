package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// singlePut is reused memory for the most frequent transaction, which otherwise takes four allocations to decode.
type singlePut struct {
	operations [1]*wire.Operation
	operation  wire.Operation
	kind       wire.Operation_Put
	put        wire.Put
}

// cutFirstField returns the content of a leading field with number 1, or nil, and the bytes after it.
// Transaction.operations, Operation.put and Put.key all have that number.
func cutFirstField(encoded []byte) (content, rest []byte) {
	if len(encoded) == 0 || uint64(encoded[0]) != protowire.EncodeTag(1, protowire.BytesType) {
		return nil, nil
	}
	content, byteCount := protowire.ConsumeBytes(encoded[1:])
	return content, encoded[1+max(byteCount, 0):]
}

// decodeOperations returns the operations of a transaction, which are valid until the next call.
func (s *singlePut) decodeOperations(encoded []byte, revision rules.Revision) ([]*wire.Operation, error) {
	operation, laterOperations := cutFirstField(encoded)
	put, laterFields := cutFirstField(operation)
	// Scopes has added the latest field of a put, except for repeats_value, which only revision.Decode can hide.
	if revision.Has(rules.Scopes) && put != nil && len(laterOperations)+len(laterFields) == 0 {
		s.put = wire.Put{}
		if s.put.UnmarshalVTUnsafe(put) == nil && s.put.ProtoReflect().GetUnknown() == nil && !s.put.RepeatsValue {
			s.kind.Put, s.operation.Kind, s.operations[0] = &s.put, &s.kind, &s.operation
			return s.operations[:], nil
		}
	}
	var transaction wire.Transaction
	err := revision.Decode(encoded, &transaction)
	return transaction.Operations, err
}
