package quorum_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// signWithTorsion adds a point of order 8 to R, which only the cofactored equation ignores.
func signWithTorsion(t *testing.T, privateKey ed25519.PrivateKey, message []byte) []byte {
	expanded := sha512.Sum512(privateKey.Seed())
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, err := scalar.NewFromBytesModOrder(expanded[:32])
	require.NoError(t, err)
	encodedPoint, err := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[1]).MarshalBinary() // The nonce is 1.
	require.NoError(t, err)
	digest := sha512.Sum512(slices.Concat(encodedPoint, privateKey[ed25519.SeedSize:], message))
	response, err := scalar.NewFromBytesModOrderWide(digest[:])
	require.NoError(t, err)
	encodedResponse, err := response.Add(response.Mul(response, secret), scalar.NewFromUint64(1)).MarshalBinary()
	require.NoError(t, err)
	return append(encodedPoint, encodedResponse...)
}

func TestW3ReceiptOmitsSignatureThatStandardLibraryRefuses(t *testing.T) {
	f := newFixture(t, 4)
	replies, key := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult), f.Companies[0].ActiveKey
	message := operation.BuildExecutedBytes(f.Genesis.ClusterID, replies[0].Proof.Executed)
	replies[0].Signature = signWithTorsion(t, key.PrivateKey, message)
	require.True(t, signature.Verify(key.Signer.GetPublicKey(), message, replies[0].Signature))
	require.False(t, ed25519.Verify(key.Signer.GetPublicKey(), message, replies[0].Signature))

	write := f.startWrite(t, replies[:2]...)
	requireRejection(t, write, replies[2], 0, membership.ErrInvalidSignature)
	handleWriteReplies(t, write, replies[3])
	f.requireSaved(t, write)
}
