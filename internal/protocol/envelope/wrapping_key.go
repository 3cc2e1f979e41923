package envelope

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	wrappingKeyDomain wire.Domain = "wrapping-key"

	wrappingKeyBlockType = "HEPTAD WRAPPING KEY"
	// publicKeyHeader is a checksum: any 32 bytes are a valid seed.
	publicKeyHeader = "Public-Key"
	// newRootHeader marks a key that supersedes those of earlier roots, although it follows them in a key file.
	newRootHeader = "New-Root"
	// replacedHeader marks a key that has a replacement, at any index of a concatenation of key files.
	replacedHeader = "Replaced"
	// replacesHeader holds the public key of the key that this one has replaced, which has no replacedHeader if it was lost.
	replacesHeader = "Replaces"
	// noPredecessor in replacesHeader distinguishes a company's first key from the keys that earlier releases wrote.
	noPredecessor = "none"
	// createdHeader accompanies replacesHeader, which links no two keys if the one between them is lost.
	createdHeader    = "Created"
	wrappingSeedSize = 32
)

// ErrInvalidWrappingKey reports a wrapping key that is malformed or not certified for its company.
var ErrInvalidWrappingKey = errors.New("invalid wrapping key")

// PrivateWrappingKey is the HPKE private key of an issuer, or a company's recovery key.
type PrivateWrappingKey struct {
	redact.Marker
	seed        []byte
	privateKey  hpke.PrivateKey
	hasChecksum bool
	isOfNewRoot bool
	isReplaced  bool
	// predecessor is the value of replacesHeader, or empty.
	predecessor string
	// creationTime is the value of createdHeader, or zero.
	creationTime time.Time
}

// NewPrivateWrappingKey derives a key from random.
func NewPrivateWrappingKey(random io.Reader) (*PrivateWrappingKey, error) {
	seed := make([]byte, wrappingSeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("generate a wrapping key: %w", err)
	}
	return deriveWrappingKey(seed)
}

// DecodePrivateWrappingKey is the inverse of PrivateWrappingKey.Encode.
func DecodePrivateWrappingKey(encoded []byte) (*PrivateWrappingKey, error) {
	block, _ := pem.Decode(encoded)
	if block == nil || block.Type != wrappingKeyBlockType || len(block.Bytes) != 1+wrappingSeedSize || block.Bytes[0] != formatVersion {
		return nil, fmt.Errorf("%w: expected a PEM %s block in format version %d", ErrInvalidWrappingKey, wrappingKeyBlockType, formatVersion)
	}
	key, err := deriveWrappingKey(block.Bytes[1:])
	if err != nil {
		return nil, err
	}
	_, key.isOfNewRoot = block.Headers[newRootHeader]
	_, key.isReplaced = block.Headers[replacedHeader]
	key.predecessor = block.Headers[replacesHeader]
	key.creationTime, _ = time.Parse(time.RFC3339Nano, block.Headers[createdHeader]) // A damaged header must not lose the key.
	var checksum string
	if checksum, key.hasChecksum = block.Headers[publicKeyHeader]; key.hasChecksum && checksum != key.encodePublicKey() {
		return nil, fmt.Errorf("%w: the key is damaged: it does not match its %s header", ErrInvalidWrappingKey, publicKeyHeader)
	}
	return key, nil
}

// HasChecksum reports whether DecodePrivateWrappingKey verified the key. Older files have no checksum.
func (k *PrivateWrappingKey) HasChecksum() bool { return k.hasChecksum }

func (k *PrivateWrappingKey) encodePublicKey() string {
	return base64.StdEncoding.EncodeToString(k.GetPublicKey())
}

func deriveWrappingKey(seed []byte) (*PrivateWrappingKey, error) {
	privateKey, err := kem.DeriveKeyPair(seed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWrappingKey, err)
	}
	return &PrivateWrappingKey{seed: seed, privateKey: privateKey}, nil
}

// Encode returns the key as PEM.
func (k *PrivateWrappingKey) Encode() []byte { return k.encodeWithHeaders(map[string]string{}) }

// EncodeForNewRoot is Encode for a key that is stored beside the keys of earlier roots.
func (k *PrivateWrappingKey) EncodeForNewRoot() []byte {
	return k.encodeWithHeaders(map[string]string{newRootHeader: "true"})
}

// SetPredecessor records in every encoding of k that it replaces the key with publicKey at now.
func (k *PrivateWrappingKey) SetPredecessor(publicKey []byte, now time.Time) {
	k.predecessor, k.creationTime = base64.StdEncoding.EncodeToString(publicKey), now
}

// MarkAsInitial records in every encoding of k that it is created at now, and replaces no key.
func (k *PrivateWrappingKey) MarkAsInitial(now time.Time) {
	k.predecessor, k.creationTime = noPredecessor, now
}

// EncodeAsReplaced is Encode for a key that is stored after its replacement.
func (k *PrivateWrappingKey) EncodeAsReplaced() []byte {
	return k.encodeWithHeaders(map[string]string{replacedHeader: "true"})
}

func (k *PrivateWrappingKey) encodeWithHeaders(headers map[string]string) []byte {
	headers[publicKeyHeader] = k.encodePublicKey()
	if k.predecessor != "" {
		headers[replacesHeader] = k.predecessor
	}
	if !k.creationTime.IsZero() {
		headers[createdHeader] = k.creationTime.UTC().Format(time.RFC3339Nano)
	}
	return pem.EncodeToMemory(&pem.Block{Type: wrappingKeyBlockType, Headers: headers, Bytes: append([]byte{formatVersion}, k.seed...)})
}

// GetPublicKey returns the key to which WrapDataKey encrypts.
func (k *PrivateWrappingKey) GetPublicKey() []byte { return k.privateKey.PublicKey().Bytes() }

// SignWrappingKey certifies publicKey with a credential of the issuer or recovery role.
func SignWrappingKey(credential membership.Credential, publicKey []byte) *wire.WrappingKey {
	return &wire.WrappingKey{PublicKey: publicKey, Chain: credential.Chain, Signature: credential.Signer.Sign(buildWrappingKeyBytes(publicKey))}
}

// VerifyWrappingKey checks that key is certified at now for this member and role, and that data keys
// can be wrapped to it. It does not know about revocations.
func VerifyWrappingKey(members *membership.MemberList, member int, role pki.Role, key *wire.WrappingKey, now time.Time) (*membership.Identity, error) {
	identity, err := members.VerifyChain(key.GetChain(), now, role)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWrappingKey, err)
	}
	if identity.Member != member {
		return nil, fmt.Errorf("%w: %s belongs to member %d, expected %d", ErrInvalidWrappingKey, identity.ID, identity.Member, member)
	}
	if !signature.Verify(identity.PublicKey, buildWrappingKeyBytes(key.PublicKey), key.Signature) {
		return nil, fmt.Errorf("%w: the signature of %s does not cover it", ErrInvalidWrappingKey, identity.ID)
	}
	if err := checkPublicKey(key.PublicKey); err != nil {
		return nil, fmt.Errorf("%w: id=%s: %w", ErrInvalidWrappingKey, identity.ID, err)
	}
	return identity, nil
}

// checkPublicKey refuses a low-order point. Every wrap to one fails, so a grantee could otherwise
// block all writes to another company's namespace. X25519 with any scalar detects such a point.
func checkPublicKey(publicKey []byte) error {
	point, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return err
	}
	scalar, err := ecdh.X25519().NewPrivateKey(make([]byte, wrappingSeedSize))
	if err != nil {
		return err
	}
	_, err = scalar.ECDH(point)
	return err
}

// The genesis record holds wrapping keys, so their signatures cannot cover the cluster ID.
func buildWrappingKeyBytes(publicKey []byte) []byte {
	return wire.BuildSignedBytes(wrappingKeyDomain, wire.Digest{}, publicKey)
}
