package wire

import (
	"errors"
	"sync"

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

var errGroupEncoding = errors.New("group encoding is not supported")

// fieldLayout is what one occurrence of a field makes the decoder allocate.
type fieldLayout struct {
	isKnown        bool
	isPackable     bool
	allocatedBytes int
	message        messageLayout // Nil unless the field is a sub-message.
}

// messageLayout is indexed by field number.
type messageLayout []fieldLayout

var layoutsByDescriptor sync.Map

func getLayout(descriptor protoreflect.MessageDescriptor) messageLayout {
	layout, isCached := layoutsByDescriptor.Load(descriptor)
	if !isCached {
		layout, _ = layoutsByDescriptor.LoadOrStore(descriptor, buildLayout(descriptor, 0))
	}
	return layout.(messageLayout)
}

func buildLayout(descriptor protoreflect.MessageDescriptor, depth int) messageLayout {
	if depth > maxNestingDepth {
		panic("message type " + descriptor.FullName() + " is recursive or nested too deeply")
	}
	layout := make(messageLayout, 1)
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		entry := fieldLayout{isKnown: true, isPackable: field.IsPacked()}
		if field.Cardinality() == protoreflect.Repeated || field.ContainingOneof() != nil {
			entry.allocatedBytes = getValueBytes(field)
		}
		if child := field.Message(); child != nil {
			entry.allocatedBytes += computeStructBytes(child)
			entry.message = buildLayout(child, depth+1)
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

func computeStructBytes(descriptor protoreflect.MessageDescriptor) int {
	byteCount := messageHeaderBytes + descriptor.Oneofs().Len()*2*wordBytes
	for index := range descriptor.Fields().Len() {
		switch field := descriptor.Fields().Get(index); {
		case field.Cardinality() == protoreflect.Repeated:
			byteCount += sliceHeaderBytes
		case field.ContainingOneof() == nil:
			byteCount += getValueBytes(field)
		}
	}
	return byteCount
}

// chargeFields subtracts from budget what decoding encoded would allocate, and stops once it is
// negative. Strings and bytes alias the encoding, so only their headers count.
func (layout messageLayout) chargeFields(encoded []byte, budget int) (remaining int, err error) {
	for len(encoded) > 0 && budget >= 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return 0, protowire.ParseError(tagLength)
		}
		var content []byte
		var valueLength int
		switch wireType {
		case protowire.BytesType:
			content, valueLength = protowire.ConsumeBytes(encoded[tagLength:])
		case protowire.StartGroupType:
			return 0, errGroupEncoding
		default:
			valueLength = protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		}
		if valueLength < 0 {
			return 0, protowire.ParseError(valueLength)
		}
		encoded = encoded[tagLength+valueLength:]

		if int(number) >= len(layout) || !layout[number].isKnown {
			budget -= tagLength + valueLength // The decoder copies unknown fields.
			continue
		}
		field := &layout[number]
		budget -= field.allocatedBytes
		if field.isPackable {
			budget -= countVarints(content) * field.allocatedBytes
		} else if field.message != nil {
			if budget, err = field.message.chargeFields(content, budget); err != nil {
				return 0, err
			}
		}
	}
	return budget, nil
}

func countVarints(packed []byte) int {
	count := 0
	for _, value := range packed {
		if value < 0x80 {
			count++
		}
	}
	return count
}
