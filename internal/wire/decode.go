package wire

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// The limit on a decoded form. The densest valid messages hold metadata entries with one-letter names.
const (
	baseDecodedBytes = 256 << 10
	maxExpansion     = 16
	// maxDecodedExcessBytes bounds by how much the decoded form of a large message exceeds its length.
	maxDecodedExcessBytes = 8 << 20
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
	if len(encoded) > maxUncheckedBytes {
		descriptor := message.ProtoReflect().Descriptor()
		limit := min(baseDecodedBytes+maxExpansion*len(encoded), maxDecodedExcessBytes+len(encoded))
		remaining, err := getLayout(descriptor).chargeFields(encoded, limit)
		if err != nil {
			return fmt.Errorf("decode %s: %w", descriptor.Name(), err)
		}
		if remaining < 0 {
			return fmt.Errorf("%w: %s of %d bytes needs more than %d", ErrDecodedSize, descriptor.Name(), len(encoded), limit)
		}
	}
	return message.UnmarshalVTUnsafe(encoded)
}

// ErrFormatVersion reports a message in a format that this build does not read.
var ErrFormatVersion = errors.New("unsupported format version")

// VersionedMessage is a message with a format_version field.
type VersionedMessage interface {
	UnmarshalVTUnsafe(encoded []byte) error
	GetFormatVersion() uint32
}

// DecodeVersioned decodes a message and checks its format version. The message's fields alias
// encoded, which must not change afterwards.
func DecodeVersioned(encoded []byte, message VersionedMessage) error {
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if version := message.GetFormatVersion(); version != FormatVersion {
		return fmt.Errorf("%w: got %d, expected %d", ErrFormatVersion, version, FormatVersion)
	}
	return nil
}
