// Package signature signs and verifies under one validity rule per algorithm (K5).
//
// A public key is a byte string: 32 bytes for Ed25519, or a 65-byte uncompressed point for ECDSA
// P-256, which only workloads and operators may use.
package signature

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

const (
	// Ed25519KeySize is the length of a replica's public keys.
	Ed25519KeySize = ed25519.PublicKeySize

	p256KeySize = 65
)

// ErrUnsupportedKey reports a key that is neither Ed25519 nor ECDSA P-256.
var ErrUnsupportedKey = errors.New("key is neither Ed25519 nor ECDSA P-256")

// Signer holds one private key. Implementations are safe for concurrent use.
type Signer interface {
	GetPublicKey() []byte
	Sign(message []byte) []byte
}

// NewSigner returns a deterministic Signer for an Ed25519 or ECDSA P-256 private key.
func NewSigner(privateKey crypto.Signer) (Signer, error) {
	publicKey, err := EncodePublicKey(privateKey.Public())
	if err != nil {
		return nil, err
	}
	switch key := privateKey.(type) {
	case ed25519.PrivateKey:
		return NewEd25519Signer(key), nil
	case *ecdsa.PrivateKey:
		return p256Signer{privateKey: key, publicKey: publicKey}, nil
	default:
		return nil, fmt.Errorf("%w: type=%T", ErrUnsupportedKey, privateKey)
	}
}

// GenerateKey returns a new Ed25519 key. random must be a source that cannot fail, as crypto/rand is.
func GenerateKey(random io.Reader) ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		panic(fmt.Errorf("read a key seed: %w", err))
	}
	return ed25519.NewKeyFromSeed(seed)
}

// NewEd25519Signer returns a Signer for privateKey.
func NewEd25519Signer(privateKey ed25519.PrivateKey) Signer { return ed25519Signer(privateKey) }

// EncodePublicKey converts a certificate's public key to its byte string form.
func EncodePublicKey(publicKey crypto.PublicKey) ([]byte, error) {
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
		return key, nil
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			return key.Bytes()
		}
	}
	return nil, fmt.Errorf("%w: type=%T", ErrUnsupportedKey, publicKey)
}

// DecodePublicKey is the inverse of EncodePublicKey.
func DecodePublicKey(publicKey []byte) (crypto.PublicKey, error) {
	if len(publicKey) == Ed25519KeySize {
		return ed25519.PublicKey(publicKey), nil
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), publicKey)
	if err != nil {
		return nil, fmt.Errorf("%w: length=%d", ErrUnsupportedKey, len(publicKey))
	}
	return key, nil
}

type ed25519Signer voi.PrivateKey

func (s ed25519Signer) GetPublicKey() []byte       { return s[voi.SeedSize:] }
func (s ed25519Signer) Sign(message []byte) []byte { return voi.Sign(voi.PrivateKey(s), message) }

func (ed25519Signer) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "Signer") }
func (ed25519Signer) MarshalText() ([]byte, error)   { return redact.MarshalPlaceholder("Signer") }

type p256Signer struct {
	redact.Marker
	privateKey *ecdsa.PrivateKey
	publicKey  []byte
}

func (s p256Signer) GetPublicKey() []byte { return s.publicKey }

func (s p256Signer) Sign(message []byte) []byte {
	digest := sha256.Sum256(message)
	signature, err := s.privateKey.Sign(nil, digest[:], crypto.SHA256) // RFC 6979.
	if err != nil {
		panic(fmt.Errorf("sign with a validated P-256 key: %w", err))
	}
	return signature
}

// ed25519Options is the cofactored verification equation, with which single and batch verification
// agree, and it refuses small-order and non-canonical public keys.
var ed25519Options = &voi.Options{Verify: voi.VerifyOptionsDefault}

// cofactorlessOptions accepts a subset of what ed25519Options does: it also refuses a small-order R, as libsodium does.
var cofactorlessOptions = &voi.Options{Verify: &voi.VerifyOptions{CofactorlessVerify: true}}

// Verify reports whether signature is valid for message under publicKey.
func Verify(publicKey, message, signature []byte) bool {
	switch len(publicKey) {
	case Ed25519KeySize:
		return voi.VerifyWithOptions(publicKey, message, signature, ed25519Options)
	case p256KeySize:
		key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), publicKey)
		digest := sha256.Sum256(message)
		return err == nil && ecdsa.VerifyASN1(key, digest[:], signature)
	default:
		return false
	}
}
