package wire

import (
	"fmt"
	"slices"
)

// Encodable is a message that can be encoded into existing memory, as every generated one can.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(output []byte) (int, error)
}

// Encode returns the encoding of a message. It is deterministic because no message has a map field.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err)) // Generated encoders do not fail.
	}
	return encoded
}

// EncodeInto requires an output of message.SizeVT() bytes.
func EncodeInto(output []byte, message Encodable) {
	if _, err := message.MarshalToSizedBufferVT(output); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err)) // Generated encoders do not fail.
	}
}

// AppendEncoded appends the encoding of message, whose SizeVT is size.
func AppendEncoded(output []byte, message Encodable, size int) []byte {
	output = slices.Grow(output, size)[:len(output)+size]
	EncodeInto(output[len(output)-size:], message)
	return output
}
