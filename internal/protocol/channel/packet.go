package channel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

// PacketKind says what a packet's body is.
type PacketKind byte

// Kinds of packets. Only a record is authenticated from end to end.
const (
	// HandshakePacket holds bytes of a channel's TLS handshake.
	HandshakePacket PacketKind = iota + 1
	// RecordPacket holds one record.
	RecordPacket
	// ClosePacket says that the sender has forgotten the route. It has no body.
	ClosePacket
	// ReachablePacket tells a host to which members its gateway has a link, as 64 big-endian bits.
	ReachablePacket
	// MemberListPacket holds an encoded wire.MemberListStep, from a replica to a gateway.
	MemberListPacket
)

// MaxRoutedBodyBytes bounds the body of a handshake packet or a record.
const MaxRoutedBodyBytes = MaxFragmentBytes + maxRecordOverheadBytes

// ErrInvalidPacket reports a batch that cannot be parsed.
var ErrInvalidPacket = errors.New("invalid packet")

// Packet is what a gateway copies between a host and a replica. A message of their connections is a batch of packets.
type Packet struct {
	Kind PacketKind
	// Address names the route. The host chooses it on its connection, and the gateway on its link.
	Address uint64
	// Group is equal, and not zero, in all members' replies to a request that needs a quorum.
	Group byte
	Body  []byte
}

// Sink takes the packets of one connection. It is safe for concurrent use, never blocks, and may drop packets.
type Sink interface {
	// QueuePacket does not retain the body.
	QueuePacket(packet Packet)
	Flush()
	Close()
}

// BoundedSink is a Sink that drops long records once its queue is full.
type BoundedSink interface {
	// IsBacklogged reports that the queue is filling up, and that the route at address holds more than
	// MaxBackloggedRouteBytes of it. The route's sender must then wait.
	IsBacklogged(address uint64) bool
}

// MaxBackloggedRouteBytes exceeds AcknowledgementBytes, so an acknowledgement ends each wait of a route.
const MaxBackloggedRouteBytes = initialWindowBytes

// IsBacklogged is false unless sink is a BoundedSink.
func IsBacklogged(sink Sink, address uint64) bool {
	bounded, isBounded := sink.(BoundedSink)
	return isBounded && bounded.IsBacklogged(address)
}

// QueueHandshake queues bytes of the TLS handshake of the route at address.
func QueueHandshake(sink Sink, address uint64, sent []byte) {
	for chunk := range slices.Chunk(sent, MaxFragmentBytes) {
		sink.QueuePacket(Packet{Kind: HandshakePacket, Address: address, Body: chunk})
	}
}

// PingAddress belongs to no route, because serials start at 1. A gateway answers a ClosePacket for it with a
// ReachablePacket.
const PingAddress = 0

// BuildHostAddress returns the address of a host's route to member. Each route has a new serial.
func BuildHostAddress(serial uint64, member int) uint64 {
	return serial*wire.MaxMemberCount + uint64(member)
}

// GetMember returns the member of a packet on a host's connection.
func (p Packet) GetMember() int { return int(p.Address % wire.MaxMemberCount) }

// Append adds the packet to a batch.
func (p Packet) Append(batch []byte) []byte {
	return protowire.AppendBytes(binary.AppendUvarint(append(batch, byte(p.Kind), p.Group), p.Address), p.Body)
}

// CutPacket returns the first packet of batch, whose body aliases it.
func CutPacket(batch []byte) (packet Packet, rest []byte, err error) {
	if len(batch) < 2 || batch[0] == 0 || batch[0] > byte(MemberListPacket) {
		return packet, nil, fmt.Errorf("%w: it has no known kind", ErrInvalidPacket)
	}
	packet.Kind, packet.Group = PacketKind(batch[0]), batch[1]
	rest, isComplete := cutVarints(batch[2:], &packet.Address)
	body, length := protowire.ConsumeBytes(rest)
	if !isComplete || length < 0 {
		return packet, nil, fmt.Errorf("%w: it is truncated", ErrInvalidPacket)
	}
	if packet.Body = body; packet.Kind != MemberListPacket && len(body) > MaxRoutedBodyBytes {
		return packet, nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidPacket, len(body), MaxRoutedBodyBytes)
	}
	return packet, rest[length:], nil
}

func cutVarints(encoded []byte, values ...*uint64) (rest []byte, isComplete bool) {
	for _, value := range values {
		var length int
		if *value, length = binary.Uvarint(encoded); length <= 0 {
			return nil, false
		}
		encoded = encoded[length:]
	}
	return encoded, true
}

// Pipe is the driver's end of a TLS handshake that travels in packets. No method may block.
type Pipe interface {
	// Deliver takes bytes from the other end, and does not retain them.
	Deliver(received []byte)
	// Abort makes the handshake fail.
	Abort()
}

// A request ID is a counter, followed by RequestFlagBitCount flags.
const (
	RequestFlagBitCount = 4
	// QuorumRequestFlag marks an ID that a host uses toward all but at most f members, and whose replies are of no use before a quorum's.
	QuorumRequestFlag = 1
)

// These values of Packet.Group mark frequent messages that need no packet of their own.
const (
	HintGroup   = 1
	UpdateGroup = 2
	// DeferrableGroup can wait for the host's next packet.
	DeferrableGroup = 3
)

// GetMessageGroup returns the Packet.Group of a replica's message, which may be nil.
func GetMessageGroup(message *wire.ReplicaMessage) byte {
	switch message.GetBody().(type) {
	case *wire.ReplicaMessage_Hints:
		return HintGroup
	case *wire.ReplicaMessage_ReadUpdate:
		return UpdateGroup
	case *wire.ReplicaMessage_WatchStatus, *wire.ReplicaMessage_DataKeyHint:
		return DeferrableGroup
	}
	return GetReplyGroup(message.GetRequestId())
}

// GetReplyGroup returns the Packet.Group of the reply to a request.
func GetReplyGroup(requestID uint64) byte {
	if requestID&QuorumRequestFlag == 0 {
		return 0
	}
	return 0x80 | byte(requestID>>RequestFlagBitCount)
}
