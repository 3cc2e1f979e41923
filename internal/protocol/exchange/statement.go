package exchange

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Claim is what a member states about one read, or about a write. Members agree if their claims are equal (R3).
type Claim struct {
	RequestDigest wire.Digest
	// Index is that of the read in the request, or zero for a write.
	Index       uint8
	EpochDigest wire.Digest
	// LastChange is that of R4, or zero for a write.
	LastChange uint64
	// ResultDigest is ComputeResultDigest of the encoded wire.QueryResult or wire.RangeProof.
	ResultDigest wire.Digest
}

// ComputeResultDigest returns Claim.ResultDigest. For a read, it is the digest that the state computes.
func ComputeResultDigest(result []byte) wire.Digest { return operation.ComputeResultDigest(result) }

// ComputeDigest returns what the member tags. The input, with its domain, fits two blocks of SHA-256.
func (c *Claim) ComputeDigest() wire.Digest {
	var fields [3*len(wire.Digest{}) + 1 + binary.MaxVarintLen64]byte
	encoded := append(append(fields[:0], c.RequestDigest[:]...), c.EpochDigest[:]...)
	encoded = binary.AppendUvarint(append(append(encoded, c.ResultDigest[:]...), c.Index), c.LastChange)
	return wire.ComputeDigest(statementDomain, encoded)
}

// Fingerprint is the start of a claim's digest. A gateway compares claims by it, which decides only what it forwards.
// It covers the request, so a member cannot search for a collision before that arrives.
type Fingerprint uint64

// GetFingerprint takes the digest of a Claim.
func GetFingerprint(claimDigest *wire.Digest) Fingerprint {
	return Fingerprint(binary.BigEndian.Uint64(claimDigest[:]))
}

// StatementSize is the length of a Statement.
const StatementSize = 1 + 8 + TagSize

// Statement is a Claim as a member sends it: the index, the fingerprint and the tag.
type Statement [StatementSize]byte

// AppendStatement appends the Statement of a claim.
func (k *Key) AppendStatement(output []byte, claim *Claim) []byte {
	digest := claim.ComputeDigest()
	tag := k.ComputeTag(&digest)
	return append(append(append(output, claim.Index), digest[:8]...), tag[:]...)
}

// GetIndex returns Claim.Index.
func (s *Statement) GetIndex() int { return int(s[0]) }

// GetFingerprint returns that of the claim.
func (s *Statement) GetFingerprint() Fingerprint { return Fingerprint(binary.BigEndian.Uint64(s[1:])) }

// GetTag returns the member's tag on the claim's digest.
func (s *Statement) GetTag() *Tag { return (*Tag)(s[9:]) }

// AppendResult appends an entry of wire.AnswerRow.Results.
func AppendResult(output []byte, lastChange uint64, result []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(output, lastChange), result)
}

// CutResult returns the first entry of wire.AnswerRow.Results.
func CutResult(results []byte) (lastChange uint64, result, rest []byte, err error) {
	lastChange, headerSize := protowire.ConsumeVarint(results)
	if headerSize >= 0 {
		if result, size := protowire.ConsumeBytes(results[headerSize:]); size >= 0 {
			return lastChange, result, results[headerSize+size:], nil
		}
	}
	return 0, nil, nil, fmt.Errorf("%w: a result is truncated after %d bytes", ErrMalformed, len(results))
}

// CountReads returns the number of entries in wire.RequestContent.Reads.
func CountReads(reads []byte) (readCount int, err error) {
	for ; len(reads) > 0; readCount++ {
		_, size := protowire.ConsumeBytes(reads)
		if size < 0 || readCount == wire.MaxFrameLength {
			return 0, fmt.Errorf("%w: read %d is truncated or beyond the limit of %d",
				ErrMalformed, readCount, wire.MaxFrameLength)
		}
		reads = reads[size:]
	}
	return readCount, nil
}
