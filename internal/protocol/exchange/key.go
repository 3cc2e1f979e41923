package exchange

import (
	"crypto/subtle"
	"encoding/binary"

	"lukechampine.com/blake3/guts"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Each tagged digest has its own domain, and each domain one direction, so no tag can be reflected or reinterpreted.
const (
	keyDomain       wire.Domain = "channel-tag-key"
	channelIDDomain wire.Domain = "channel-id"
	requestDomain   wire.Domain = "request-content"
	statementDomain wire.Domain = "claim"
	noticeDomain    wire.Domain = "notice"
)

// TagSize is the length of a Tag.
const TagSize = 16

// Tag authenticates a digest between the two ends of a channel.
type Tag [TagSize]byte

// Key is the secret of one channel. Its MAC is keyed BLAKE3, which takes no nonce, because a member answers one request
// several times. It holds no pointer, and is safe for concurrent use.
type Key struct {
	redact.Marker
	words [8]uint32
}

// DeriveChannel returns the public ID and the key of the channel with this TLS exporter value.
func DeriveChannel(exporterValue []byte) (id uint64, key Key) {
	secret, idDigest := wire.ComputeDigest(keyDomain, exporterValue), wire.ComputeDigest(channelIDDomain, exporterValue)
	for index := range key.words {
		key.words[index] = binary.LittleEndian.Uint32(secret[4*index:])
	}
	return binary.BigEndian.Uint64(idDigest[:]), key
}

// ComputeTag returns the first TagSize bytes of the keyed hash of digest. That input takes one compression.
func (k *Key) ComputeTag(digest *wire.Digest) (tag Tag) {
	node := guts.Node{
		CV: k.words, BlockLen: uint32(len(digest)),
		Flags: guts.FlagKeyedHash | guts.FlagChunkStart | guts.FlagChunkEnd | guts.FlagRoot,
	}
	for index := range len(digest) / 4 {
		node.Block[index] = binary.LittleEndian.Uint32(digest[4*index:])
	}
	output := guts.CompressNode(node)
	for index := range TagSize / 4 {
		binary.LittleEndian.PutUint32(tag[4*index:], output[index])
	}
	return tag
}

// VerifyTag reports whether tag is that of digest.
func (k *Key) VerifyTag(digest *wire.Digest, tag []byte) bool {
	expected := k.ComputeTag(digest)
	return subtle.ConstantTimeCompare(expected[:], tag) == 1
}

// ComputeRequestDigest returns what a host tags: the digest of an encoded wire.RequestContent.
func ComputeRequestDigest(content []byte) wire.Digest {
	return wire.ComputeDigest(requestDomain, content)
}

// ComputeNoticeDigest returns what a member tags in a wire.Notice. The number stands for the request, because a host
// tags no two requests with one number.
func ComputeNoticeDigest(number uint64, message []byte) wire.Digest {
	var encodedNumber [8]byte
	binary.BigEndian.PutUint64(encodedNumber[:], number)
	return wire.ComputeDigest(noticeDomain, encodedNumber[:], message)
}

// CredentialSize is the length of a Credential.
const CredentialSize = 8 + 2 + TagSize

// Credential is what one member needs to accept a request: the channel's ID, the version of the wire.BindingSet that
// the host has for it or zero, and the tag of the request's digest.
type Credential [CredentialSize]byte

// AppendCredential appends the Credential of a request.
func (k *Key) AppendCredential(output []byte, channelID uint64, bindingVersion uint16, digest *wire.Digest) []byte {
	tag := k.ComputeTag(digest)
	output = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(output, channelID), bindingVersion)
	return append(output, tag[:]...)
}

// GetChannelID returns the first result of DeriveChannel.
func (c *Credential) GetChannelID() uint64 { return binary.BigEndian.Uint64(c[:]) }

// GetBindingVersion is not authenticated. A false one only withholds or repeats bindings.
func (c *Credential) GetBindingVersion() uint16 { return binary.BigEndian.Uint16(c[8:]) }

// GetTag returns the tag of the request's digest.
func (c *Credential) GetTag() []byte { return c[10:] }
