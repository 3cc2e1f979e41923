package channel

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
func (e Exporter) DeriveRelayKey() RelayKey {
	id := wire.ComputeDigest(relayIDDomain, e)
	return RelayKey{ConnectionID: binary.BigEndian.Uint64(id[:]), secret: wire.ComputeDigest(relayKeyDomain, e)}
}

// MAC is a truncated HMAC-SHA-256.
type MAC = [wire.RelayMACSize]byte

// ComputeTicketMAC authenticates the reads of a frame.
func (k *RelayKey) ComputeTicketMAC(frameNumber uint64, readsDigest wire.Digest) MAC {
	return k.computeMAC(ticketMACKind, frameNumber, readsDigest)
}

// ComputeAnswerMAC authenticates an answer to a frame.
func (k *RelayKey) ComputeAnswerMAC(frameNumber uint64, answer *wire.FrameAnswer) MAC {
	return k.computeMAC(answerMACKind, frameNumber, answer.ComputeDigest())
}

// VerifyTicket reports whether the other end sent a frame with this number and these reads.
func (k *RelayKey) VerifyTicket(frameNumber uint64, readsDigest wire.Digest, mac []byte) bool {
	expected := k.ComputeTicketMAC(frameNumber, readsDigest)
	return subtle.ConstantTimeCompare(expected[:], mac) == 1
}

// VerifyAnswer reports whether the other end gave this answer to the frame.
func (k *RelayKey) VerifyAnswer(frameNumber uint64, answer *wire.FrameAnswer) bool {
	expected := k.ComputeAnswerMAC(frameNumber, answer)
	return subtle.ConstantTimeCompare(expected[:], answer.Mac) == 1
}

// computeMAC is HMAC-SHA-256 on the stack. crypto/hmac makes six allocations per key, and an instance
// for each of a thousand connections is never in the CPU cache. A test compares the two.
func (k *RelayKey) computeMAC(kind byte, frameNumber uint64, digest wire.Digest) MAC {
	var buffer [2 * sha256.BlockSize]byte
	message := binary.BigEndian.AppendUint64(append(k.appendPaddedKey(buffer[:0], innerPad), kind), frameNumber)
	inner := sha256.Sum256(append(message, digest[:]...))
	outer := sha256.Sum256(append(k.appendPaddedKey(buffer[:0], outerPad), inner[:]...))
	return MAC(outer[:])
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
