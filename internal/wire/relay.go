package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The messages of relayed reads (R8) have fixed-width big-endian fields instead of protobuf, because a
// read takes about twenty of them, and these are decoded without allocation. The ALPN protocol name
// carries their version.

// Sizes of the encodings.
const (
	RelayMACSize       = 16
	RelayTicketSize    = 1 + 8 + RelayMACSize
	RelayStatementSize = 2*len(Digest{}) + 2*8
	RelayedAnswerSize  = 2 + RelayStatementSize + RelayMACSize
	// RelayBatchHeaderSize is the length of the tag that starts each frame between a relay and a member.
	RelayBatchHeaderSize = 8
	// RelayReplySize is the length of a read's handle and a RelayedAnswer.
	RelayReplySize = 8 + RelayedAnswerSize

	relayedReadHeaderSize = 8 + RelayTicketSize + 8 + 4 + 8 + 2
)

// ErrMalformedRelayMessage reports a truncated message of a relayed read.
var ErrMalformedRelayMessage = errors.New("malformed relay message")

// RelayMAC is a truncated HMAC-SHA-256.
type RelayMAC [RelayMACSize]byte

// RelayTicket lets a relay pass a read to one member as if it had arrived on the client's own
// connection to that member.
type RelayTicket struct {
	Member       uint8
	ConnectionID uint64
	// MAC covers the ticket number, the session number and the query.
	MAC RelayMAC
}

// Append appends RelayTicketSize bytes.
func (t *RelayTicket) Append(output []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(output, t.Member), t.ConnectionID), t.MAC[:]...)
}

// DecodeRelayTicket requires RelayTicketSize bytes.
func DecodeRelayTicket(input []byte) RelayTicket {
	return RelayTicket{Member: input[0], ConnectionID: binary.BigEndian.Uint64(input[1:]), MAC: RelayMAC(input[9:])}
}

// RelayStatement is a ReadAnswer without a result.
type RelayStatement struct {
	EpochDigest, ResultDigest    Digest
	LastChange, ExecutedSequence uint64
}

// NewRelayStatement returns the statement of a replica's own answer.
func NewRelayStatement(answer *ReadAnswer) RelayStatement {
	statement := RelayStatement{LastChange: answer.LastChange, ExecutedSequence: answer.ExecutedSequence}
	copy(statement.EpochDigest[:], answer.EpochDigest)
	copy(statement.ResultDigest[:], answer.ResultDigest)
	return statement
}

// Matches compares the fields in which the answers of a quorum agree (R3).
func (s *RelayStatement) Matches(other *RelayStatement) bool {
	return s.LastChange == other.LastChange && s.ResultDigest == other.ResultDigest && s.EpochDigest == other.EpochDigest
}

// Append appends RelayStatementSize bytes.
func (s *RelayStatement) Append(output []byte) []byte {
	output = append(append(output, s.EpochDigest[:]...), s.ResultDigest[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output, s.LastChange), s.ExecutedSequence)
}

// RelayedAnswer is a member's answer to a ticket.
type RelayedAnswer struct {
	Member uint8
	// HasStatement is false for an empty answer: the client must send the read itself.
	HasStatement bool
	RelayStatement
	// MAC covers the ticket number and the statement.
	MAC RelayMAC
}

// Append appends RelayedAnswerSize bytes.
func (a *RelayedAnswer) Append(output []byte) []byte {
	flag := byte(0)
	if a.HasStatement {
		flag = 1
	}
	return append(a.RelayStatement.Append(append(output, a.Member, flag)), a.MAC[:]...)
}

// Decode requires RelayedAnswerSize bytes.
func (a *RelayedAnswer) Decode(input []byte) {
	a.Member, a.HasStatement, a.EpochDigest, a.ResultDigest = input[0], input[1] != 0, Digest(input[2:]), Digest(input[34:])
	a.LastChange, a.ExecutedSequence, a.MAC = binary.BigEndian.Uint64(input[66:]), binary.BigEndian.Uint64(input[74:]), RelayMAC(input[82:])
}

// RelayedRead asks a member for the digest of a result.
type RelayedRead struct {
	// Handle is chosen by the relay and repeated before the answer.
	Handle       uint64
	Ticket       RelayTicket
	TicketNumber uint64
	Session      uint32
	// AsOfSequence, if not 0, asks a second time. FirstAnswer is then the member's own first answer.
	AsOfSequence uint64
	FirstAnswer  RelayedAnswer
	// Query is an encoded Query of at most MaxRelayedReadBytes.
	Query []byte
}

// Append appends the encoding.
func (r *RelayedRead) Append(output []byte) []byte {
	output = r.Ticket.Append(binary.BigEndian.AppendUint64(output, r.Handle))
	output = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(output, r.TicketNumber), r.Session)
	output = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(output, r.AsOfSequence), uint16(len(r.Query)))
	if r.AsOfSequence != 0 {
		output = r.FirstAnswer.Append(output)
	}
	return append(output, r.Query...)
}

// Decode decodes the first read of input, which Query aliases, and returns the rest.
func (r *RelayedRead) Decode(input []byte) (rest []byte, err error) {
	if len(input) < relayedReadHeaderSize {
		return nil, fmt.Errorf("%w: a read has %d bytes, expected at least %d", ErrMalformedRelayMessage, len(input), relayedReadHeaderSize)
	}
	r.Handle, r.Ticket = binary.BigEndian.Uint64(input), DecodeRelayTicket(input[8:])
	fields := input[8+RelayTicketSize:]
	r.TicketNumber, r.Session, r.AsOfSequence = binary.BigEndian.Uint64(fields), binary.BigEndian.Uint32(fields[8:]), binary.BigEndian.Uint64(fields[12:])
	queryStart := relayedReadHeaderSize
	if r.AsOfSequence != 0 {
		queryStart += RelayedAnswerSize
	}
	queryLength := int(binary.BigEndian.Uint16(fields[20:]))
	if queryLength > MaxRelayedReadBytes || len(input) < queryStart+queryLength {
		return nil, fmt.Errorf("%w: a read of %d bytes states a query of %d, limit %d", ErrMalformedRelayMessage, len(input), queryLength, MaxRelayedReadBytes)
	}
	if r.AsOfSequence != 0 {
		r.FirstAnswer.Decode(input[relayedReadHeaderSize:])
	}
	r.Query = input[queryStart : queryStart+queryLength]
	return input[queryStart+queryLength:], nil
}
