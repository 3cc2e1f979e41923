package envelope

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	circlhpke "github.com/cloudflare/circl/hpke"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	commitmentDomain wire.Domain = "data-key-commitment"
	wrapDomain       wire.Domain = "data-key-wrap"

	// WrapSize is the length of a wrap: version, encapsulated key, data key and tag.
	WrapSize = 1 + 32 + DataKeySize + 16
)

// ErrInvalidWrap reports a wrap that does not open to the committed data key. Its author is at fault.
var ErrInvalidWrap = errors.New("invalid data key wrap")

var kem = hpke.DHKEM(ecdh.X25519())

// DataKeyID names one version of one namespace's data key.
type DataKeyID struct {
	// ClusterID stays that of the first cluster after a restore.
	ClusterID wire.Digest
	// Namespace is "company/namespace".
	Namespace string
	Version   uint64
}

// Recipient names the holder of a wrapping key.
type Recipient struct {
	Company string
	// Role is pki.RoleIssuer or pki.RoleRecovery.
	Role pki.Role
}

// ComputeCommitment binds id to exactly one key, so that a writer cannot give different companies
// different keys.
func ComputeCommitment(id DataKeyID, key DataKey) wire.Digest {
	return wire.ComputeDigest(commitmentDomain, id.ClusterID[:], binary.BigEndian.AppendUint64(nil, id.Version), key[:], []byte(id.Namespace))
}

// CheckCommitment returns ErrInvalidWrap unless key is the one that commitment names.
func CheckCommitment(id DataKeyID, key DataKey, commitment []byte) error {
	if actual := ComputeCommitment(id, key); !bytes.Equal(actual[:], commitment) {
		return fmt.Errorf("%w: the key does not match the commitment: namespace=%s version=%d", ErrInvalidWrap, id.Namespace, id.Version)
	}
	return nil
}

// WrapDataKey encrypts key to publicKey, which the caller has verified to be the recipient's. HPKE's ephemeral
// key is derived from the arguments, so any holder of key can verify another's wrap by computing it again. That
// is as secret as a random one because key is random (the Encrypt-with-Hash construction).
func WrapDataKey(id DataKeyID, key DataKey, recipient Recipient, publicKey []byte) ([]byte, error) {
	wrap, err := sealDataKey(key, buildInfo(id, recipient), publicKey)
	if err != nil {
		return nil, fmt.Errorf("%w: company=%s: %w", ErrInvalidWrappingKey, recipient.Company, err)
	}
	return wrap, nil
}

// sealDataKey uses CIRCL because crypto/hpke accepts no source of randomness.
func sealDataKey(key DataKey, info, publicKey []byte) ([]byte, error) {
	const kemID = circlhpke.KEM_X25519_HKDF_SHA256 //nolint:staticcheck // The published wrapping keys are X25519.
	parsedKey, err := kemID.Scheme().UnmarshalBinaryPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	seed, err := hkdf.Key(sha256.New, key[:], publicKey, string(info), kemID.Scheme().EncapsulationSeedSize())
	if err != nil {
		return nil, err
	}
	sender, err := circlhpke.NewSuite(kemID, circlhpke.KDF_HKDF_SHA256, circlhpke.AEAD_ChaCha20Poly1305).NewSender(parsedKey, info)
	if err != nil {
		return nil, err
	}
	encapsulatedKey, sealer, err := sender.Setup(bytes.NewReader(seed))
	if err != nil {
		return nil, err
	}
	sealed, err := sealer.Seal(key[:], nil)
	return slices.Concat([]byte{formatVersion}, encapsulatedKey, sealed), err
}

// UnwrapDataKey opens a wrap and checks the result against the commitment of the same record.
func (k *PrivateWrappingKey) UnwrapDataKey(id DataKeyID, recipient Recipient, wrap, commitment []byte) (DataKey, error) {
	if len(wrap) != WrapSize || wrap[0] != formatVersion {
		return DataKey{}, fmt.Errorf("%w: expected %d bytes in format version %d: namespace=%s version=%d", ErrInvalidWrap, WrapSize, formatVersion, id.Namespace, id.Version)
	}
	opened, err := k.openWrap(buildInfo(id, recipient), wrap)
	if err != nil {
		return DataKey{}, fmt.Errorf("%w: authentication failed: namespace=%s version=%d", ErrInvalidWrap, id.Namespace, id.Version)
	}
	if err := CheckCommitment(id, DataKey(opened), commitment); err != nil {
		return DataKey{}, err
	}
	return DataKey(opened), nil
}

// openWrap requires a wrap that is not empty.
func (k *PrivateWrappingKey) openWrap(info, wrap []byte) ([]byte, error) {
	return hpke.Open(k.privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, wrap[1:])
}

func buildInfo(id DataKeyID, recipient Recipient) []byte {
	fields := binary.BigEndian.AppendUint64(nil, id.Version)
	for _, field := range []string{id.Namespace, recipient.Company, string(recipient.Role)} {
		fields = append(binary.BigEndian.AppendUint32(fields, uint32(len(field))), field...)
	}
	return wire.BuildSignedBytes(wrapDomain, id.ClusterID, fields)
}
