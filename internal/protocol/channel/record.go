package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	recordKeyDomain wire.Domain = "channel-record-key"
	channelIDDomain wire.Domain = "channel-id"

	// MaxFragmentBytes is the most of a message that one record holds.
	MaxFragmentBytes = 16 << 10

	idSize                 = 8
	tagSize                = 16
	maxRecordOverheadBytes = 1 + idSize + 4*binary.MaxVarintLen64 + tagSize
)

// Flags are the bits of a record's first byte.
type Flags byte

// Flags of records.
const (
	// FlagMore marks a fragment that does not end its message.
	FlagMore Flags = 1 << iota
	// FlagAttach asks the replica to use this record's route. The channel's ID follows the flags.
	FlagAttach
	// FlagClose ends the channel.
	FlagClose
	// FlagHasSession is the replica's statement that the channel has had a session.
	FlagHasSession
	// FlagProbe marks a record that measures a gateway without moving the channel there, and the replica's reply, which
	// echoes it. Neither changes the stream. The channel's ID follows the flags.
	FlagProbe
	// FlagNoEcho marks a fragment whose echo can wait for the next record in the other direction.
	FlagNoEcho

	flagsWithID = FlagAttach | FlagProbe
)

// End is one of the two ends of a channel.
type End byte

// Ends of a channel.
const (
	HostEnd End = iota
	ReplicaEnd
)

// ErrForgedRecord reports a record that the other end of the channel did not send.
var ErrForgedRecord = errors.New("the record is malformed or its tag is wrong")

// record is one transmission of a channel.
type record struct {
	flags Flags
	// number counts the sender's records from 1, so a retransmission has a new one.
	number uint64
	// sequence is that of the fragment. Without one, it is that of the next fragment.
	sequence uint64
	// consumedCount acknowledges fragments, and echo is the highest number that the sender has received.
	consumedCount, echo uint64
	fragment            []byte
}

// recordKey authenticates records with GMAC, which is AES-GCM without a plaintext. The nonce is the sender's end and
// the record's number.
type recordKey struct {
	channelID uint64
	aead      cipher.AEAD
	// nonces is by sender. A local variable would be allocated for each call.
	nonces [2][12]byte
}

// DeriveChannelID returns the channel's public ID.
func (e Exporter) DeriveChannelID() uint64 {
	id := wire.ComputeDigest(channelIDDomain, e)
	return binary.BigEndian.Uint64(id[:])
}

func (e Exporter) deriveRecordKey() recordKey {
	secret := wire.ComputeDigest(recordKeyDomain, e)
	block, _ := aes.NewCipher(secret[:]) // The key size is valid.
	aead, _ := cipher.NewGCM(block)      // So is the block size.
	return recordKey{channelID: e.DeriveChannelID(), aead: aead}
}

func (k *recordKey) buildNonce(sender End, number uint64) []byte {
	nonce := k.nonces[sender][:]
	nonce[0] = byte(sender)
	binary.BigEndian.PutUint64(nonce[4:], number)
	return nonce
}

// encodeRecord overwrites buffer.
func (k *recordKey) encodeRecord(buffer []byte, sender End, r record) []byte {
	encoded := append(buffer[:0], byte(r.flags))
	if r.flags&flagsWithID != 0 {
		encoded = binary.BigEndian.AppendUint64(encoded, k.channelID)
	}
	for _, field := range [...]uint64{r.number, r.sequence, r.consumedCount, r.echo} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	encoded = append(encoded, r.fragment...)
	return k.aead.Seal(encoded, k.buildNonce(sender, r.number), nil, encoded)
}

// parseRecord does not verify the tag.
func parseRecord(encoded []byte) (r record, isComplete bool) {
	headerSize := 1
	if r.flags = PeekFlags(encoded); r.flags&flagsWithID != 0 {
		headerSize += idSize
	}
	if len(encoded) < headerSize+tagSize {
		return record{}, false
	}
	fields := encoded[headerSize : len(encoded)-tagSize]
	r.fragment, isComplete = cutVarints(fields, &r.number, &r.sequence, &r.consumedCount, &r.echo)
	return r, isComplete
}

// HasFragment reports whether a record carries a part of a message, without verifying it.
func HasFragment(encoded []byte) bool {
	r, _ := parseRecord(encoded)
	return len(r.fragment) > 0
}

// PeekConsumedCount returns the number of fragments that a record acknowledges, without verifying it.
func PeekConsumedCount(encoded []byte) uint64 {
	r, _ := parseRecord(encoded)
	return r.consumedCount
}

func (k *recordKey) decodeRecord(sender End, encoded []byte) (record, error) {
	r, isComplete := parseRecord(encoded)
	if !isComplete {
		return record{}, ErrForgedRecord
	}
	covered := encoded[:len(encoded)-tagSize]
	if _, err := k.aead.Open(nil, k.buildNonce(sender, r.number), encoded[len(covered):], covered); err != nil {
		return record{}, ErrForgedRecord
	}
	return r, nil
}

// PeekFlags returns the flags of a record without verifying it.
func PeekFlags(encoded []byte) Flags {
	if len(encoded) == 0 {
		return 0
	}
	return Flags(encoded[0])
}

// PeekChannelID returns the ID in an attachment or a probe without verifying it.
func PeekChannelID(encoded []byte) (id uint64, hasID bool) {
	if PeekFlags(encoded)&flagsWithID == 0 || len(encoded) < 1+idSize {
		return 0, false
	}
	return binary.BigEndian.Uint64(encoded[1:]), true
}
