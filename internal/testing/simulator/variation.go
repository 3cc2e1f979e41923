package simulator

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rivenmoor/heptad/internal/wire"
)

const rememberedValueCount = 32

// encodedFields gives the type of the message that a field of bytes holds.
var encodedFields = map[protoreflect.FullName]proto.Message{
	"heptad.v1.Proposal.block":             &wire.Block{},
	"heptad.v1.LogResponse.blocks":         &wire.Block{},
	"heptad.v1.PeerMessage.block_response": &wire.Block{},
	"heptad.v1.PeerMessage.own_request":    &wire.Request{},
	"heptad.v1.Forward.requests":           &wire.Request{},
	"heptad.v1.Block.requests":             &wire.Request{},
	"heptad.v1.ClientMessage.write":        &wire.Request{},
	"heptad.v1.ReplicaMessage.epoch":       &wire.Epoch{},
	"heptad.v1.Request.writes":             &wire.RequestBody{},
	"heptad.v1.Request.body":               &wire.RequestBody{},
	"heptad.v1.MemberListStep.change":      &wire.ClusterChange{},
}

// mutator makes one small change to a valid message. It works by reflection, so a field that is
// added to the protocol is covered without a change here.
type mutator struct {
	random random
	// earlierValues holds recent values of each field.
	earlierValues map[protoreflect.FullName][]protoreflect.Value
}

func newMutator(r random) mutator {
	return mutator{random: r, earlierValues: map[protoreflect.FullName][]protoreflect.Value{}}
}

type fieldReference struct {
	message protoreflect.Message
	field   protoreflect.FieldDescriptor
}

// listFields returns the fields of message and of its sub-messages, in declaration order.
func listFields(message protoreflect.Message, references []fieldReference) []fieldReference {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.ContainingOneof() != nil && !message.Has(field) {
			continue
		}
		references = append(references, fieldReference{message, field})
		switch {
		case field.Message() == nil || !message.Has(field):
		case field.IsList():
			list := message.Get(field).List()
			for element := range list.Len() {
				references = listFields(list.Get(element).Message(), references)
			}
		default:
			references = listFields(message.Get(field).Message(), references)
		}
	}
	return references
}

// rememberValues makes the fields of an immutable message available to later variations.
func (m *mutator) rememberValues(message proto.Message) {
	for _, reference := range listFields(message.ProtoReflect(), nil) {
		if reference.field.IsList() || !reference.message.Has(reference.field) {
			continue
		}
		name, value := reference.field.FullName(), reference.message.Get(reference.field)
		if values := m.earlierValues[name]; len(values) < rememberedValueCount {
			m.earlierValues[name] = append(values, value)
		} else {
			values[m.random.IntN(len(values))] = value
		}
	}
}

// mutateField changes one field of message, which the caller owns.
func (m *mutator) mutateField(message proto.Message) {
	references := listFields(message.ProtoReflect(), nil)
	if len(references) == 0 {
		return
	}
	reference := drawElement(m.random, references...)
	target, field := reference.message, reference.field
	earlierValues := m.earlierValues[field.FullName()]
	prototype := encodedFields[field.FullName()]
	isNested := prototype != nil && target.Has(field) && m.random.drawBool(0.7)
	switch {
	case isNested && field.IsList():
		list := target.Mutable(field).List()
		index := m.random.IntN(list.Len())
		list.Set(index, protoreflect.ValueOfBytes(m.mutateEncoded(list.Get(index).Bytes(), prototype)))
	case isNested:
		target.Set(field, protoreflect.ValueOfBytes(m.mutateEncoded(target.Get(field).Bytes(), prototype)))
	case field.IsList():
		m.mutateList(target.Mutable(field).List())
	case len(earlierValues) > 0 && m.random.drawBool(0.4):
		target.Set(field, cloneValue(drawElement(m.random, earlierValues...)))
	case field.Message() != nil || m.random.drawBool(0.05):
		target.Clear(field)
	default:
		target.Set(field, m.mutateScalar(target.Get(field)))
	}
}

// mutateEncoded changes one field of an encoded message that has the type of prototype.
func (m *mutator) mutateEncoded(encoded []byte, prototype proto.Message) []byte {
	message := prototype.ProtoReflect().New().Interface()
	if proto.Unmarshal(encoded, message) != nil {
		return m.mutateBytes(encoded)
	}
	m.mutateField(message)
	return wire.Encode(message.(interface{ MarshalVT() ([]byte, error) }))
}

func cloneValue(value protoreflect.Value) protoreflect.Value {
	if message, isMessage := value.Interface().(protoreflect.Message); isMessage {
		return protoreflect.ValueOfMessage(proto.Clone(message.Interface()).ProtoReflect())
	}
	return value
}

func (m *mutator) mutateList(list protoreflect.List) {
	if list.Len() == 0 {
		return
	}
	first, second := m.random.IntN(list.Len()), m.random.IntN(list.Len())
	firstValue, secondValue := cloneValue(list.Get(first)), cloneValue(list.Get(second))
	switch m.random.IntN(4) {
	case 0:
		list.Set(first, list.Get(list.Len()-1))
		list.Truncate(list.Len() - 1)
	case 1:
		list.Append(firstValue)
	case 2:
		list.Set(first, secondValue)
	default:
		list.Set(first, secondValue)
		list.Set(second, firstValue)
	}
}

// mutateScalar adds or subtracts one. One change in ten gives an extreme value instead.
func (m *mutator) mutateScalar(value protoreflect.Value) protoreflect.Value {
	step := drawElement[int64](m.random, -1, 1)
	if m.random.drawBool(0.1) {
		step = drawElement[int64](m.random, 1<<20, 1<<62, -1<<62)
	}
	switch scalar := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOfBool(!scalar)
	case uint32:
		return protoreflect.ValueOfUint32(scalar + uint32(step))
	case uint64:
		return protoreflect.ValueOfUint64(scalar + uint64(step))
	case int64:
		return protoreflect.ValueOfInt64(scalar + step)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(scalar + protoreflect.EnumNumber(step))
	case []byte:
		return protoreflect.ValueOfBytes(m.mutateBytes(scalar))
	default:
		return value
	}
}

func (m *mutator) mutateBytes(original []byte) []byte {
	if len(original) == 0 {
		return []byte{1}
	}
	mutated := slices.Clone(original)
	if m.random.drawBool(0.2) {
		return mutated[:len(mutated)-1]
	}
	mutated[m.random.IntN(len(mutated))] ^= 1 << m.random.IntN(8)
	return mutated
}
