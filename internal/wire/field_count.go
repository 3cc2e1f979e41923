package wire

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// These constants are part of the replicated rules.
const (
	// maxTransactionFieldCount leaves room for full custom metadata in each operation that a client can send.
	maxTransactionFieldCount = 240_000
	// messageFieldCount is how many fields a nested message counts as, because it is allocated.
	messageFieldCount = 4
	minFieldBytes     = 2
)

var transactionDescriptor = sync.OnceValue(func() protoreflect.MessageDescriptor { return (&Transaction{}).ProtoReflect().Descriptor() })

// IsTransactionCheapToDecode allocates nothing. A request can hold a million empty messages, whose
// decoding would take a hundred megabytes. A large transaction that is malformed is not cheap either.
func IsTransactionCheapToDecode(encoded []byte) bool {
	return len(encoded) <= minFieldBytes*maxTransactionFieldCount/messageFieldCount ||
		subtractFields(maxTransactionFieldCount, encoded, transactionDescriptor()) >= 0
}

// subtractFields returns budget less the fields of a message at any depth, or a negative number if they
// exceed it or are malformed. Each byte of a packed list counts as a field.
func subtractFields(budget int, encoded []byte, message protoreflect.MessageDescriptor) int {
	for ; len(encoded) > 0 && budget >= 0; budget-- {
		number, fieldType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return -1
		}
		if field := message.Fields().ByNumber(number); field != nil && fieldType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			if field.Message() != nil {
				budget = subtractFields(budget-(messageFieldCount-1), content, field.Message())
			} else if field.IsPacked() {
				budget -= len(content)
			}
		}
		encoded = encoded[fieldBytes:]
	}
	return budget
}
