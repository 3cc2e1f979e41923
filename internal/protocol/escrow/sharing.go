// Package escrow has the formats and checks of secrets that no company can read alone (E1 to E6). A value's key is
// split among the issuers by Shamir's scheme, and each issuer releases its share only on signed approvals.
package escrow

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	coefficientDomain wire.Domain = "escrow-coefficient"
	valueKeyDomain    wire.Domain = "escrow-value-key"
	commitmentDomain  wire.Domain = "escrow-commitment"

	// uniformBytes is the input length from which edwards25519 reduces a scalar without bias.
	uniformBytes = 64
)

// share is the canonical encoding of a scalar. Its type keeps it out of logs.
type share = envelope.DataKey

func generateKey(random io.Reader) (*edwards25519.Scalar, error) {
	var seed [uniformBytes]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("generate an escrow key: %w", err)
	}
	return edwards25519.NewScalar().SetUniformBytes(seed[:])
}

func deriveBytes(key *edwards25519.Scalar, domain wire.Domain, index, length int) []byte {
	info := wire.BuildSignedBytes(domain, wire.Digest{}, encodeIndex(index))
	derived, err := hkdf.Key(sha256.New, key.Bytes(), nil, string(info), length)
	if err != nil {
		panic(err) // It fails only for a length above 8,160.
	}
	return derived
}

func deriveValueKey(key *edwards25519.Scalar) envelope.DataKey {
	return envelope.DataKey(deriveBytes(key, valueKeyDomain, 0, envelope.DataKeySize))
}

// splitKey returns holderCount shares, of which any threshold determine key. The coefficients derive from key, so
// whoever has recovered it can compute every share again.
func splitKey(key *edwards25519.Scalar, threshold, holderCount int) []share {
	coefficients := []*edwards25519.Scalar{key}
	for degree := 1; degree < threshold; degree++ {
		uniform := deriveBytes(key, coefficientDomain, degree, uniformBytes)
		coefficient, _ := edwards25519.NewScalar().SetUniformBytes(uniform) // It checks only the length.
		coefficients = append(coefficients, coefficient)
	}
	shares := make([]share, holderCount)
	for holder := range shares {
		point, sum := getPoint(holder), edwards25519.NewScalar()
		for degree := threshold - 1; degree >= 0; degree-- {
			sum.MultiplyAdd(sum, point, coefficients[degree])
		}
		shares[holder] = share(sum.Bytes())
	}
	return shares
}

// interpolateKey returns the value at 0 of the polynomial of the lowest degree through shares, whose keys are the
// holders' indexes.
func interpolateKey(shares map[int]share) (*edwards25519.Scalar, error) {
	key := edwards25519.NewScalar()
	for holder, encoded := range shares { // The sum does not depend on the order.
		term, err := edwards25519.NewScalar().SetCanonicalBytes(encoded[:])
		if err != nil {
			return nil, err
		}
		for other := range shares {
			if other != holder {
				divisor := edwards25519.NewScalar().Subtract(getPoint(other), getPoint(holder))
				term.Multiply(term, getPoint(other)).Multiply(term, divisor.Invert(divisor))
			}
		}
		key.Add(key, term)
	}
	return key, nil
}

// getPoint returns holder+1, at which the polynomial is evaluated for that holder.
func getPoint(holder int) *edwards25519.Scalar {
	var encoded [32]byte
	binary.LittleEndian.PutUint32(encoded[:], uint32(holder+1))
	point, _ := edwards25519.NewScalar().SetCanonicalBytes(encoded[:]) // It is below the order of the field.
	return point
}

func computeCommitment(holder int, committed share) []byte {
	digest := wire.ComputeDigest(commitmentDomain, encodeIndex(holder), committed[:])
	return digest[:]
}

func encodeIndex(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }
