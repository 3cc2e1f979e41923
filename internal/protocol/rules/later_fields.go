package rules

import (
	"bytes"
	"maps"
	"slices"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rivenmoor/heptad/internal/wire"
)

// continuationBit is set in each byte of a varint but the last.
const continuationBit = 0x80

// fieldFeatures lists the fields of a write's messages that Revision3 or a later one added.
var fieldFeatures = map[protoreflect.FullName]Feature{
	"heptad.v1.ClusterChange.expel_member":             ProtocolVersion3,
	"heptad.v1.InstallKeys.member_list_version":        ProtocolVersion3,
	"heptad.v1.Member.is_expelled":                     ProtocolVersion3,
	"heptad.v1.Operation.escrow":                       ProtocolVersion3,
	"heptad.v1.Operation.confirm_trust":                ConfirmedRestore,
	"heptad.v1.Operation.create_scope":                 Scopes,
	"heptad.v1.Operation.delete_scope":                 Scopes,
	"heptad.v1.Put.scope_length":                       Scopes,
	"heptad.v1.Put.keeps_versions":                     Scopes,
	"heptad.v1.Put.repeats_value":                      ValueCreationTimes,
	"heptad.v1.DeleteScope.checks_keys_only":           EmptyRanges,
	"heptad.v1.InstallDataKey.fallbacks":               FallbackInstalls,
	"heptad.v1.Grant.permissions":                      ExtendedGrants,
	"heptad.v1.Grant.expires_at_ns":                    ExtendedGrants,
	"heptad.v1.Revoke.workloads_before_s":              BoundedRevocations,
	"heptad.v1.Revoke.operators_before_s":              BoundedRevocations,
	"heptad.v1.Revoke.certificate":                     BoundedRevocations,
	"heptad.v1.Revoke.is_leaf":                         ImmediateKeyRevocation,
	"heptad.v1.RevokeKey.barrier_digest":               ImmediateKeyRevocation,
	"heptad.v1.SetQuota.keeps_max_bytes":               PartialQuotas,
	"heptad.v1.SetQuota.keeps_max_keys":                PartialQuotas,
	"heptad.v1.SetQuota.keeps_max_requests_per_second": PartialQuotas,
	"heptad.v1.SetQuota.keeps_max_work_per_second":     PartialQuotas,
	"heptad.v1.VersionSelection.keeps_explicit_expiry": RetainedExpiry,
}

var latestFieldFeature = slices.Max(slices.Collect(maps.Values(fieldFeatures)))

// HasAllFields reports whether the revision decodes a write as Current does.
func (r Revision) HasAllFields() bool { return r.Has(latestFieldFeature) }

// HasField implements wire.Schema.
func (r Revision) HasField(field protoreflect.FieldDescriptor) bool {
	return r.Has(fieldFeatures[field.FullName()])
}

// HideLaterFields returns the encoding of a message of message's type, in which each field that the revision lacks has
// an unused number. The decoder then skips it whatever its content, as that revision's release did. The length stays,
// because it determines the limit of the decoded size. encoded is not modified.
func (r Revision) HideLaterFields(encoded []byte, message wire.BoundedMessage) []byte {
	if r.HasAllFields() {
		return encoded
	}
	fields, hasLaterField := message.ProtoReflect().Descriptor().Fields(), false
	r.visitLaterTags(encoded, fields, func([]byte, uint64) { hasLaterField = true })
	if hasLaterField { // The decoded message retains the copy.
		encoded = bytes.Clone(encoded)
		r.visitLaterTags(encoded, fields, writePaddedVarint)
	}
	return encoded
}

// visitLaterTags stops at a malformed field, which the decoder reports. No message of a write is recursive.
func (r Revision) visitLaterTags(
	encoded []byte, fields protoreflect.FieldDescriptors, visit func(encodedTag []byte, unusedTag uint64),
) {
	for len(encoded) > 0 {
		fieldBytes, err := protohelpers.Skip(encoded)
		if err != nil || fieldBytes > len(encoded) {
			return
		}
		tag, tagBytes := readVarint(encoded)
		number, wireType := protowire.Number(tag>>3), protowire.Type(tag&7) // The decoder truncates the number too.
		switch field := fields.ByNumber(number); {
		case field == nil:
		case !r.HasField(field):
			visit(encoded[:tagBytes], protowire.EncodeTag(findUnusedNumber(fields), wireType))
		case field.Message() != nil && wireType == protowire.BytesType:
			_, lengthBytes := readVarint(encoded[tagBytes:])
			r.visitLaterTags(encoded[tagBytes+lengthBytes:fieldBytes], field.Message().Fields(), visit)
		}
		encoded = encoded[fieldBytes:]
	}
}

func findUnusedNumber(fields protoreflect.FieldDescriptors) protowire.Number {
	number := protowire.MinValidNumber
	for fields.ByNumber(number) != nil {
		number++
	}
	return number
}

// readVarint requires a complete varint. Like the decoder, and unlike protowire, it drops the bits beyond 64.
func readVarint(encoded []byte) (value uint64, byteCount int) {
	for isLast := false; !isLast; byteCount++ {
		value |= uint64(encoded[byteCount]&^continuationBit) << (7 * byteCount)
		isLast = encoded[byteCount]&continuationBit == 0
	}
	return value, byteCount
}

// writePaddedVarint fills output, which must be long enough for value.
func writePaddedVarint(output []byte, value uint64) {
	for index := range output {
		output[index] = byte(value>>(7*index)) | continuationBit
	}
	output[len(output)-1] &^= continuationBit
}
