// Package wire defines Heptad's messages, their size limits, and the domain-separated bytes that
// are hashed and signed.
package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Digest is a SHA-256 value.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ParseDigest converts a message field to a Digest.
func ParseDigest(field []byte) (Digest, error) {
	if len(field) != len(Digest{}) {
		return Digest{}, fmt.Errorf("digest has %d bytes, expected %d", len(field), len(Digest{}))
	}
	return Digest(field), nil
}

// Domain separates the uses of a hash or a signing key. It contains no NUL byte, and each value
// is declared once, beside the code that hashes or signs it.
type Domain string

const domainPrefix = "heptad/1/"

func appendDomain(output []byte, domain Domain) []byte {
	return append(append(append(output, domainPrefix...), domain...), 0)
}

// ComputeDigest hashes the concatenation of parts within a domain. Only the last part may vary
// in length.
func ComputeDigest(domain Domain, parts ...[]byte) Digest {
	// Each call of Write costs about as much as a block, so short parts are joined first.
	var buffer [4 * sha256.BlockSize]byte
	pending, hash := appendDomain(buffer[:0], domain), sha256.New()
	for _, part := range parts {
		if len(part) <= cap(pending)-len(pending) {
			pending = append(pending, part...)
			continue
		}
		hash.Write(pending)
		hash.Write(part)
		pending = pending[:0]
	}
	hash.Write(pending)
	var digest Digest
	hash.Sum(digest[:0])
	return digest
}

// BuildSignedBytes returns what a signature covers (K5): the domain, the cluster ID and the
// concatenation of parts. Only the last part may vary in length.
func BuildSignedBytes(domain Domain, clusterID Digest, parts ...[]byte) []byte {
	output := append(appendDomain(make([]byte, 0, 192), domain), clusterID[:]...)
	for _, part := range parts {
		output = append(output, part...)
	}
	return output
}
