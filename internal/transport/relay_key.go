package transport

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	relayKeyDomain wire.Domain = "relay-key"
	relayIDDomain  wire.Domain = "relay-connection"

	ticketMACKind = 1
	answerMACKind = 2

	// The pads of RFC 2104, repeated to 64 bits.
	innerPad = 0x3636363636363636
	outerPad = 0x5c5c5c5c5c5c5c5c
)

// RelayKey authenticates messages between the two ends of a connection that travel through a third
// party instead (R8). Only those two ends can derive it, so such a message is still direct (K6).
type RelayKey struct {
	// ConnectionID is public.
	ConnectionID uint64
	secret       wire.Digest
}

// DeriveRelayKey returns the same key at both ends.
func (c *Conn) DeriveRelayKey() RelayKey {
	id := wire.ComputeDigest(relayIDDomain, c.exporterValue)
	return RelayKey{ConnectionID: binary.BigEndian.Uint64(id[:]), secret: wire.ComputeDigest(relayKeyDomain, c.exporterValue)}
}

// ComputeTicketMAC authenticates an encoded query.
func (k *RelayKey) ComputeTicketMAC(ticketNumber uint64, session uint32, query []byte) wire.RelayMAC {
	return k.computeMAC(ticketMACKind, ticketNumber, session, query)
}

// ComputeAnswerMAC authenticates the answer to a ticket.
func (k *RelayKey) ComputeAnswerMAC(ticketNumber uint64, statement *wire.RelayStatement) wire.RelayMAC {
	var buffer [wire.RelayStatementSize]byte
	return k.computeMAC(answerMACKind, ticketNumber, 0, statement.Append(buffer[:0]))
}

// VerifyTicket reports whether the other end issued the ticket for this read.
func (k *RelayKey) VerifyTicket(read *wire.RelayedRead) bool {
	expected := k.ComputeTicketMAC(read.TicketNumber, read.Session, read.Query)
	return subtle.ConstantTimeCompare(expected[:], read.Ticket.MAC[:]) == 1
}

// VerifyAnswer reports whether the member gave this answer to the ticket.
func (k *RelayKey) VerifyAnswer(ticketNumber uint64, answer *wire.RelayedAnswer) bool {
	expected := k.ComputeAnswerMAC(ticketNumber, &answer.RelayStatement)
	return subtle.ConstantTimeCompare(expected[:], answer.MAC[:]) == 1
}

// computeMAC is HMAC-SHA-256 on the stack. crypto/hmac makes six allocations per key, and an instance
// for each of a thousand connections is never in the CPU cache. A test compares the two.
func (k *RelayKey) computeMAC(kind byte, ticketNumber uint64, session uint32, payload []byte) wire.RelayMAC {
	var buffer [4 * sha256.BlockSize]byte
	message := append(k.appendPaddedKey(buffer[:0], innerPad), kind)
	message = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(message, ticketNumber), session)
	inner := sha256.Sum256(append(message, payload...))
	outer := sha256.Sum256(append(k.appendPaddedKey(buffer[:0], outerPad), inner[:]...))
	return wire.RelayMAC(outer[:])
}

func (k *RelayKey) appendPaddedKey(output []byte, pad uint64) []byte {
	for offset := 0; offset < len(k.secret); offset += 8 {
		output = binary.LittleEndian.AppendUint64(output, binary.LittleEndian.Uint64(k.secret[offset:])^pad)
	}
	for range (sha256.BlockSize - len(k.secret)) / 8 {
		output = binary.LittleEndian.AppendUint64(output, pad)
	}
	return output
}
