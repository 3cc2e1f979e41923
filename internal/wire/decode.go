package wire

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A decoded form must fit both limits. They decide which transactions execute, so they are replicated rules.
const (
	// The densest valid messages hold metadata entries with one-letter names.
	baseDecodedBytes  = 256 << 10
	maxSmallExpansion = 16
	// The most elements are in a transaction that replaces the metadata of every key, and in a manifest.
	largeBaseDecodedBytes = 8 << 20
	maxLargeExpansion     = 2
	// maxUncheckedBytes is a length at which no encoding can exceed baseDecodedBytes.
	maxUncheckedBytes = 1 << 10
)

// ErrDecodedSize reports an encoding with more elements than a valid message of its length can have.
var ErrDecodedSize = errors.New("decoded message would be too large")

// BoundedMessage is any generated message of this package.
type BoundedMessage interface {
	UnmarshalVTUnsafe(encoded []byte) error
	ProtoReflect() protoreflect.Message
}

// DecodeBounded decodes bytes from another party. Two bytes can encode a sub-message of 200, so it first
// computes the size of the decoded form, without allocating, and refuses one above the limit. The message's
// fields alias encoded, which must not change afterwards. Sub-messages that are already set are reused.
func DecodeBounded(encoded []byte, message BoundedMessage) error {
	return DecodeBoundedBySchema(encoded, message, nil)
}

// DecodeBoundedBySchema is DecodeBounded with the decoded size that the release of schema computed.
func DecodeBoundedBySchema(encoded []byte, message BoundedMessage, schema Schema) error {
	limit := min(baseDecodedBytes+maxSmallExpansion*len(encoded), largeBaseDecodedBytes+maxLargeExpansion*len(encoded))
	return decodeWithinLimit(encoded, message, schema, limit)
}

// decodeWithinLimit requires maxDecodedBytes >= baseDecodedBytes.
func decodeWithinLimit(encoded []byte, message BoundedMessage, schema Schema, maxDecodedBytes int) error {
	if len(encoded) > maxUncheckedBytes {
		descriptor := message.ProtoReflect().Descriptor()
		remaining, err := getLayout(descriptor, schema).chargeFields(encoded, maxDecodedBytes)
		if err != nil {
			return fmt.Errorf("decode %s: %w", descriptor.Name(), err)
		}
		if remaining < 0 {
			return fmt.Errorf("%w: %s of %d bytes needs more than %d", ErrDecodedSize, descriptor.Name(), len(encoded), maxDecodedBytes)
		}
	}
	return message.UnmarshalVTUnsafe(encoded)
}

// ErrFormatVersion reports a message in a format that this build does not read.
var ErrFormatVersion = errors.New("unsupported format version")

// VersionedMessage is a message with a format_version field.
type VersionedMessage interface {
	BoundedMessage
	GetFormatVersion() uint32
}

// DecodeVersioned is DecodeBounded and CheckFormatVersion.
func DecodeVersioned(encoded []byte, message VersionedMessage) error {
	if err := DecodeBounded(encoded, message); err != nil {
		return err
	}
	return CheckFormatVersion(message)
}

// CheckFormatVersion returns ErrFormatVersion unless this build reads the message's format.
func CheckFormatVersion(message VersionedMessage) error {
	if version := message.GetFormatVersion(); version != FormatVersion {
		return fmt.Errorf("%w: got %d, expected %d", ErrFormatVersion, version, FormatVersion)
	}
	return nil
}
