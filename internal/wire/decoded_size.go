package wire

import (
	"cmp"
	"io"
	"sync"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Sizes of the generated Go types on a 64-bit machine. They are constants, not unsafe.Sizeof, so that
// every replica accepts the same encodings.
const (
	messageHeaderBytes = 40
	wordBytes          = 8
	stringHeaderBytes  = 16
	sliceHeaderBytes   = 24
)

// maxNestingDepth bounds recursion. No message type contains itself, and none nests this deep.
const maxNestingDepth = 16

// fieldLayout is what one occurrence of a field makes the decoder allocate.
type fieldLayout struct {
	isKnown        bool
	isPackable     bool
	allocatedBytes int
	message        messageLayout // Nil unless the field is a sub-message.
}

// messageLayout is indexed by field number.
type messageLayout []fieldLayout

// Schema is a comparable value that selects the fields which an earlier release knew. Nil selects all.
type Schema interface {
	HasField(field protoreflect.FieldDescriptor) bool
}

type layoutKey struct {
	descriptor protoreflect.MessageDescriptor
	schema     Schema
}

var layoutsByKey sync.Map

func getLayout(descriptor protoreflect.MessageDescriptor, schema Schema) messageLayout {
	layout, isCached := layoutsByKey.Load(layoutKey{descriptor, schema})
	if !isCached {
		layout, _ = layoutsByKey.LoadOrStore(layoutKey{descriptor, schema}, buildLayout(descriptor, schema, 0))
	}
	return layout.(messageLayout)
}

func listFields(descriptor protoreflect.MessageDescriptor, schema Schema) (fields []protoreflect.FieldDescriptor) {
	for index := range descriptor.Fields().Len() {
		if field := descriptor.Fields().Get(index); schema == nil || schema.HasField(field) {
			fields = append(fields, field)
		}
	}
	return fields
}

func buildLayout(descriptor protoreflect.MessageDescriptor, schema Schema, depth int) messageLayout {
	if depth > maxNestingDepth {
		panic("message type " + descriptor.FullName() + " is recursive or nested too deeply")
	}
	layout := messageLayout{} // Not nil, even without fields.
	for _, field := range listFields(descriptor, schema) {
		entry := fieldLayout{isKnown: true, isPackable: field.IsPacked()}
		if field.Cardinality() == protoreflect.Repeated || field.ContainingOneof() != nil {
			entry.allocatedBytes = getValueBytes(field)
		}
		if child := field.Message(); child != nil {
			entry.allocatedBytes += computeStructBytes(child, schema)
			entry.message = buildLayout(child, schema, depth+1)
		}
		for len(layout) <= int(field.Number()) {
			layout = append(layout, fieldLayout{})
		}
		layout[field.Number()] = entry
	}
	return layout
}

func getValueBytes(field protoreflect.FieldDescriptor) int {
	switch field.Kind() {
	case protoreflect.BytesKind:
		return sliceHeaderBytes
	case protoreflect.StringKind:
		return stringHeaderBytes
	default:
		return wordBytes
	}
}

func computeStructBytes(descriptor protoreflect.MessageDescriptor, schema Schema) int {
	byteCount := messageHeaderBytes + descriptor.Oneofs().Len()*2*wordBytes
	for _, field := range listFields(descriptor, schema) {
		switch {
		case field.Cardinality() == protoreflect.Repeated:
			byteCount += sliceHeaderBytes
		case field.ContainingOneof() == nil:
			byteCount += getValueBytes(field)
		}
	}
	return byteCount
}

// chargeFields subtracts from budget what decoding encoded would allocate, and stops once it is
// negative. Strings and bytes alias the encoding, so only their headers count. It must find the field
// boundaries that the generated decoder finds, which accepts more than protowire does.
func (layout messageLayout) chargeFields(encoded []byte, budget int) (remaining int, err error) {
	for len(encoded) > 0 && budget >= 0 {
		fieldLength, err := protohelpers.Skip(encoded)
		if err != nil || fieldLength > len(encoded) {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		tag, value := consumeVarint(encoded[:fieldLength])
		encoded = encoded[fieldLength:]
		number := uint32(tag >> 3)
		if number >= uint32(len(layout)) || !layout[number].isKnown {
			budget -= fieldLength // The decoder copies unknown fields.
			continue
		}
		field := &layout[number]
		budget -= field.allocatedBytes
		if protowire.Type(tag&7) != protowire.BytesType {
			continue
		}
		switch _, content := consumeVarint(value); {
		case field.message != nil:
			budget, err = field.message.chargeFields(content, budget)
		case field.isPackable:
			budget, err = chargePackedNumbers(content, budget)
		}
		if err != nil {
			return 0, err
		}
	}
	return budget, nil
}

// consumeVarint requires a complete varint. Like the generated decoder, it ignores bits above the 64th.
func consumeVarint(encoded []byte) (value uint64, rest []byte) {
	for index := 0; ; index++ {
		value |= uint64(encoded[index]&0x7f) << (7 * index)
		if encoded[index] < 0x80 {
			return value, encoded[index+1:]
		}
	}
}

func chargePackedNumbers(packed []byte, budget int) (remaining int, err error) {
	// The generated decoder would finish the last number in the next field, and continue from there.
	if len(packed) > 0 && packed[len(packed)-1] >= 0x80 {
		return 0, io.ErrUnexpectedEOF
	}
	for _, value := range packed {
		if value < 0x80 {
			budget -= wordBytes
		}
	}
	return budget, nil
}
