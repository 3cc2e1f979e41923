package signature

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateSigners(t *testing.T) []Signer {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	p256Signer, err := NewSigner(privateKey)
	require.NoError(t, err)
	return []Signer{NewEd25519Signer(GenerateKey(rand.Reader)), p256Signer}
}

func TestCachedSignatureIsValidOnlyForItsKeyAndMessage(t *testing.T) {
	message := []byte("message")
	otherSigners := generateSigners(t)
	for index, signer := range generateSigners(t) {
		key, signature := signer.GetPublicKey(), signer.Sign(message)
		require.Equal(t, signature, signer.Sign(message))
		for _, verifier := range []*Verifier{nil, NewVerifier(8)} {
			for range 2 {
				require.True(t, verifier.Verify(key, message, signature))
				require.False(t, verifier.Verify(key, []byte("other"), signature))
				require.False(t, verifier.Verify(otherSigners[index].GetPublicKey(), message, signature))
				require.False(t, verifier.Verify(key, message, nil))
				// The same concatenation, split at other offsets.
				require.False(t, verifier.Verify(key, message[1:], slices.Concat(signature, message[:1])))
				require.False(t, verifier.Verify(slices.Concat(key, signature[:1]), message, signature[1:]))
			}
		}
	}
}

func TestCacheIsBounded(t *testing.T) {
	const capacity = 4
	verifier, signer := NewVerifier(capacity), generateSigners(t)[0]
	for index := range 10 * capacity {
		message := fmt.Append(nil, index)
		require.True(t, verifier.Verify(signer.GetPublicKey(), message, signer.Sign(message)))
		require.LessOrEqual(t, verifier.validDigests.CountEntries(), 2*capacity)
	}
}

func TestSmallOrderKeyIsRefused(t *testing.T) {
	// With the identity point as the key, R = identity and S = 0 satisfy the equation for any message.
	identityPoint := append([]byte{1}, make([]byte, 31)...)
	require.False(t, Verify(identityPoint, []byte("message"), slices.Concat(identityPoint, make([]byte, 32))))
}

func TestUnsupportedKeysAreRefused(t *testing.T) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	_, err = NewSigner(privateKey)
	require.ErrorIs(t, err, ErrUnsupportedKey)
	for _, size := range []int{0, 31, 33, p256KeySize} {
		_, err := DecodePublicKey(make([]byte, size))
		require.ErrorIs(t, err, ErrUnsupportedKey)
		require.False(t, Verify(make([]byte, size), nil, make([]byte, ed25519.SignatureSize)))
	}
}

func FuzzVerify(f *testing.F) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer, verifier := NewEd25519Signer(privateKey), NewVerifier(16)
	f.Add(signer.GetPublicKey(), []byte("message"), signer.Sign([]byte("message")))
	f.Add(make([]byte, p256KeySize), []byte{}, []byte{0x30, 0})
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		isValid := verifier.Verify(key, message, signature)
		require.Equal(t, Verify(key, message, signature), isValid)
		require.Equal(t, isValid, NewVerifier(1).VerifyMemberSignature(key, message, signature))
		if bytes.Equal(key, signer.GetPublicKey()) {
			require.Equal(t, bytes.Equal(signature, ed25519.Sign(privateKey, message)), isValid)
		}
	})
}

func TestBatchFindsExactlyTheInvalidEntries(t *testing.T) {
	identityPoint := append([]byte{1}, make([]byte, 31)...)
	corruptions := map[string]func(*Entry){
		"message":   func(entry *Entry) { entry.Message = []byte("other") },
		"signature": func(entry *Entry) { entry.Signature[len(entry.Signature)/2+2] ^= 1 },
		"empty key": func(entry *Entry) { entry.PublicKey = nil },
		"small-order key": func(entry *Entry) {
			entry.PublicKey, entry.Signature = identityPoint, slices.Concat(identityPoint, make([]byte, 32))
		},
	}
	signers := generateSigners(t)
	for name, corrupt := range corruptions {
		for _, entryCount := range []int{2, 2 * MinBatchSize, 200} {
			for invalidIndex := range len(signers) {
				entries := make([]Entry, entryCount)
				for index := range entries {
					signer, message := signers[index%len(signers)], fmt.Append(nil, index)
					entries[index] = Entry{PublicKey: signer.GetPublicKey(), Message: message, Signature: signer.Sign(message)}
				}
				require.Nil(t, NewVerifier(8).FindInvalid(entries))
				corrupt(&entries[invalidIndex])
				verifier := NewVerifier(entryCount)
				for range 2 {
					require.Equal(t, []int{invalidIndex}, verifier.FindInvalid(entries), name)
				}
				invalid := entries[invalidIndex]
				require.False(t, verifier.VerifyMemberSignature(invalid.PublicKey, invalid.Message, invalid.Signature), name)
			}
		}
	}
}
