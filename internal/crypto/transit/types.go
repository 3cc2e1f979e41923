package transit

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

// DefaultType is the type of a key whose creator names none.
const DefaultType = "aes256-gcm96"

// family is the kind of algorithm of a key type.
type family int

const (
	familyAEAD family = iota + 1
	familyEd25519
	familyECDSA
	familyRSA
	familyHMAC
)

type keyType struct {
	family family
	// materialBytes is 0 if the size varies.
	materialBytes int
	newAEAD       func(key []byte) (cipher.AEAD, error)
	curve         elliptic.Curve
	modulusBits   int
}

var keyTypes = map[string]keyType{
	"aes128-gcm96":      {family: familyAEAD, materialBytes: 16, newAEAD: newGCM},
	DefaultType:         {family: familyAEAD, materialBytes: 32, newAEAD: newGCM},
	"chacha20-poly1305": {family: familyAEAD, materialBytes: 32, newAEAD: chacha20poly1305.New},
	"ed25519":           {family: familyEd25519, materialBytes: ed25519.PrivateKeySize},
	"ecdsa-p256":        {family: familyECDSA, curve: elliptic.P256()},
	"ecdsa-p384":        {family: familyECDSA, curve: elliptic.P384()},
	"ecdsa-p521":        {family: familyECDSA, curve: elliptic.P521()},
	"rsa-2048":          {family: familyRSA, modulusBits: 2048},
	"rsa-3072":          {family: familyRSA, modulusBits: 3072},
	"rsa-4096":          {family: familyRSA, modulusBits: 4096},
	"hmac":              {family: familyHMAC},
}

var errMissingContext = errors.New("missing 'context' for key derivation: the key is derived")

// ListTypes returns the sorted names of the supported key types.
func ListTypes() []string { return slices.Sorted(maps.Keys(keyTypes)) }

func (s Spec) getFamily() family { return keyTypes[s.Type].family }

// SupportsEncryption reports whether the key encrypts and decrypts.
func (s Spec) SupportsEncryption() bool {
	return s.getFamily() == familyAEAD || s.getFamily() == familyRSA
}

// SupportsSigning reports whether the key signs, and so has a public key.
func (s Spec) SupportsSigning() bool {
	return slices.Contains([]family{familyEd25519, familyECDSA, familyRSA}, s.getFamily())
}

// SupportsDerivation reports whether a key of this type can be derived.
func (s Spec) SupportsDerivation() bool {
	return s.getFamily() == familyAEAD || s.getFamily() == familyEd25519
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (s Spec) generateMaterial() ([]byte, error) {
	switch keyType := keyTypes[s.Type]; keyType.family {
	case familyEd25519:
		return ed25519.NewKeyFromSeed(generateBytes(ed25519.SeedSize)), nil
	case familyECDSA:
		key, err := ecdsa.GenerateKey(keyType.curve, rand.Reader)
		if err != nil {
			return nil, err
		}
		return x509.MarshalECPrivateKey(key)
	case familyRSA:
		key, err := rsa.GenerateKey(rand.Reader, keyType.modulusBits)
		if err != nil {
			return nil, err
		}
		return x509.MarshalPKCS1PrivateKey(key), nil
	default:
		return generateBytes(keyType.materialBytes + s.HMACKeyBytes), nil
	}
}

// primitiveCache holds what the first use of a version that is not derived builds from its material.
type primitiveCache struct {
	once   sync.Once
	aead   cipher.AEAD
	signer crypto.Signer
	err    error
}

// loadPrimitives returns the cipher or the private key of v.
func (s Spec) loadPrimitives(v *version) (*primitiveCache, error) {
	cache := &v.primitives
	cache.once.Do(func() {
		switch keyType := keyTypes[s.Type]; keyType.family {
		case familyAEAD:
			cache.aead, cache.err = keyType.newAEAD(v.Material)
		case familyEd25519:
			cache.signer = ed25519.NewKeyFromSeed(v.Material[:ed25519.SeedSize])
		case familyECDSA:
			if key, err := x509.ParseECPrivateKey(v.Material); err == nil && key.Curve == keyType.curve {
				cache.signer = key
			}
		case familyRSA:
			if key, err := x509.ParsePKCS1PrivateKey(v.Material); err == nil && key.N.BitLen() == keyType.modulusBits {
				cache.signer = key
			}
		case familyHMAC:
			return
		}
		if cache.aead == nil && cache.signer == nil {
			cache.err = fmt.Errorf("the key material is not valid for the type %s", s.Type)
		}
	})
	return cache, cache.err
}

// deriveBytes returns byteCount bytes of HKDF-SHA-256 without a salt, with context as its info.
func (v *version) deriveBytes(context []byte, byteCount int) ([]byte, error) {
	if len(context) == 0 {
		return nil, errMissingContext
	}
	return hkdf.Key(sha256.New, v.Material, nil, string(context), byteCount)
}
