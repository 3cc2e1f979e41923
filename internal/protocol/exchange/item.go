// Package exchange is the format of what hosts, gateways and members exchange: items, credentials, statements and tags.
// docs/internals/request-path.md has the rules. It has no I/O.
package exchange

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Kind is the first byte of an item. A receiver skips the kinds that it does not know.
type Kind byte

// Kinds of item, with their payloads and directions.
const (
	KindRequest        Kind = 1  // wire.HostRequest, from a host.
	KindDecision       Kind = 2  // wire.Decision, to a host.
	KindRequestEnd     Kind = 3  // wire.RequestEnd, to a host.
	KindReachability   Kind = 4  // wire.Reachability, to a host. From a host it is empty, and asks for one.
	KindRequestRow     Kind = 5  // wire.RequestRow, to a member.
	KindAnswerRow      Kind = 6  // wire.AnswerRow, from a member.
	KindNotice         Kind = 7  // wire.Notice, from a member and to a host.
	KindEpoch          Kind = 8  // An encoded wire.Epoch, from a member and to a host.
	KindHandshake      Kind = 9  // wire.HandshakePart, in every direction.
	KindMemberListStep Kind = 10 // wire.MemberListStep, from a member to a gateway (R7).
	KindRequestQueued  Kind = 14 // wire.RequestQueued, to a host.
	KindMissingKey     Kind = 20 // wire.MissingKey, to a host.
)

// ErrMalformed reports a message, item or packed field that no correct sender produces.
var ErrMalformed = errors.New("malformed item")

// CutItem returns the first item of a message that is not empty. An item is its kind, its length as a varint, and its
// payload.
func CutItem(message []byte) (kind Kind, payload, rest []byte, err error) {
	payload, byteCount := protowire.ConsumeBytes(message[1:])
	if byteCount < 0 {
		return 0, nil, nil, fmt.Errorf("%w: kind=%d is truncated after %d bytes", ErrMalformed, message[0], len(message))
	}
	return Kind(message[0]), payload[:len(payload):len(payload)], message[1+byteCount:], nil
}

// AppendItem appends an item to a message.
func AppendItem(message []byte, kind Kind, payload wire.Encodable) []byte {
	return appendSizedItem(message, kind, payload, payload.SizeVT())
}

func appendSizedItem(message []byte, kind Kind, payload wire.Encodable, size int) []byte {
	return wire.AppendEncoded(binary.AppendUvarint(append(message, byte(kind)), uint64(size)), payload, size)
}

// Bytes is a payload that is already encoded.
type Bytes []byte

// SizeVT returns the payload's length.
func (b Bytes) SizeVT() int { return len(b) }

// MarshalToSizedBufferVT copies the payload.
func (b Bytes) MarshalToSizedBufferVT(output []byte) (int, error) { return copy(output, b), nil }
