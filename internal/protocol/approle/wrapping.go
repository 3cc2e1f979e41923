package approle

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"strings"
)

const (
	// WrappingTokenPrefix starts each wrapping token.
	WrappingTokenPrefix = "hpw1."
	// WrappingIDBytes is the length of Request.WrappingID.
	WrappingIDBytes = 32

	wrappingKeyBytes = 32
)

// IsGenerated reports whether secretID is of this product's form, which Vault does not generate.
func IsGenerated(secretID string) bool { return strings.HasPrefix(secretID, SecretIDPrefix) }

// DeriveWrapping returns the ID under which issuers store the secret ID of a wrapping token, and the cipher that seals
// it. The ID reveals nothing about the cipher's key, so only the token's holder can open the stored secret ID.
func DeriveWrapping(token string) (id []byte, sealer cipher.AEAD, err error) {
	derived, err := hkdf.Key(sha256.New, []byte(token), nil, "heptad/1/approle-wrapping", WrappingIDBytes+wrappingKeyBytes)
	if err != nil {
		return nil, nil, err
	}
	block, err := aes.NewCipher(derived[WrappingIDBytes:])
	if err != nil {
		return nil, nil, err
	}
	sealer, err = cipher.NewGCMWithRandomNonce(block)
	return derived[:WrappingIDBytes], sealer, err
}
