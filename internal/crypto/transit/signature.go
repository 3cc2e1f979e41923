package transit

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	_ "crypto/sha1" // These three register their values of crypto.Hash.
	_ "crypto/sha3"
	_ "crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// DefaultHashName is the algorithm of a request that names none.
const DefaultHashName = "sha2-256"

var hashesByName = map[string]crypto.Hash{
	"none": 0, "sha1": crypto.SHA1,
	"sha2-224": crypto.SHA224, DefaultHashName: crypto.SHA256, "sha2-384": crypto.SHA384, "sha2-512": crypto.SHA512,
	"sha3-224": crypto.SHA3_224, "sha3-256": crypto.SHA3_256, "sha3-384": crypto.SHA3_384, "sha3-512": crypto.SHA3_512,
}

// ListHashNames returns the sorted names that ParseHash accepts.
func ListHashNames() []string { return slices.Sorted(maps.Keys(hashesByName)) }

// ParseHash returns 0 for the name none.
func ParseHash(name string) (crypto.Hash, error) {
	hash, isKnown := hashesByName[name]
	if !isKnown {
		return 0, fmt.Errorf("unsupported hash algorithm %.40q: expected one of %v", name, ListHashNames())
	}
	return hash, nil
}

// SignatureOptions holds the inputs that a verification must repeat.
type SignatureOptions struct {
	// Hash is not used by Ed25519. IsPrehashed makes the input the digest.
	Hash        crypto.Hash
	IsPrehashed bool
	// IsJWS selects unpadded URL-safe base64, and for ECDSA the concatenation of r and s instead of ASN.1.
	IsJWS bool
	// IsPKCS1v15 replaces PSS, for an RSA key. SaltLength is as in rsa.PSSOptions.
	IsPKCS1v15 bool
	SaltLength int
	// Context is used only by a derived key.
	Context []byte
}

func (o *SignatureOptions) getEncoding() *base64.Encoding {
	if o.IsJWS {
		return base64.RawURLEncoding
	}
	return base64.StdEncoding
}

// prepareMessage returns what the algorithm of s signs for input.
func (s Spec) prepareMessage(input []byte, options *SignatureOptions) ([]byte, error) {
	switch family := s.getFamily(); {
	case !s.SupportsSigning():
		return nil, fmt.Errorf("signatures are not supported for the key type %s", s.Type)
	case family == familyEd25519 && (options.IsPrehashed || options.Hash == crypto.SHA512):
		return nil, errors.New("prehashed and hash_algorithm=sha2-512 are not supported for the key type ed25519")
	case family == familyEd25519:
		return input, nil
	case options.Hash == 0 && (!options.IsPrehashed || !options.IsPKCS1v15):
		return nil, errors.New("hash_algorithm=none needs prehashed=true and signature_algorithm=pkcs1v15")
	case options.IsPrehashed:
		return input, nil
	}
	hash := options.Hash.New()
	hash.Write(input)
	return hash.Sum(nil), nil
}

// loadSigner returns the private key of v for context.
func (s Spec) loadSigner(v *version, context []byte) (crypto.Signer, error) {
	if !s.IsDerived {
		primitives, err := s.loadPrimitives(v)
		return primitives.signer, err
	}
	seed, err := v.deriveBytes(context, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// AppendSignature signs input under requestedVersion, or the latest for 0, and also returns that version.
func (k *Key) AppendSignature(
	destination, input []byte, requestedVersion int, options SignatureOptions,
) (_ []byte, number int, err error) {
	message, err := k.record.prepareMessage(input, &options)
	if err != nil {
		return nil, 0, err
	}
	number, v, err := k.selectVersion(requestedVersion)
	if err != nil {
		return nil, 0, err
	}
	signer, err := k.record.loadSigner(v, options.Context)
	var signature []byte
	switch key := signer.(type) {
	case ed25519.PrivateKey:
		signature = ed25519.Sign(key, message)
	case *ecdsa.PrivateKey:
		signature, err = signWithECDSA(key, message, options.IsJWS)
	case *rsa.PrivateKey:
		if options.IsPKCS1v15 {
			signature, err = rsa.SignPKCS1v15(nil, key, options.Hash, message)
		} else {
			signature, err = rsa.SignPSS(rand.Reader, key, options.Hash, message,
				&rsa.PSSOptions{SaltLength: options.SaltLength})
		}
	}
	if err != nil {
		return nil, 0, err
	}
	return appendEnvelope(destination, number, options.getEncoding(), signature), number, nil
}

func countScalarBytes(key *ecdsa.PrivateKey) int { return (key.Params().BitSize + 7) / 8 }

func signWithECDSA(key *ecdsa.PrivateKey, digest []byte, isJWS bool) ([]byte, error) {
	if !isJWS {
		return ecdsa.SignASN1(rand.Reader, key, digest)
	}
	r, s, err := ecdsa.Sign(rand.Reader, key, digest)
	if err != nil {
		return nil, err
	}
	scalarBytes := countScalarBytes(key)
	return append(r.FillBytes(make([]byte, scalarBytes)), s.FillBytes(make([]byte, scalarBytes))...), nil
}

// VerifySignature reports whether text is a signature of input. It returns an error if the key cannot decide that.
func (k *Key) VerifySignature(input, text []byte, options SignatureOptions) (bool, error) {
	message, err := k.record.prepareMessage(input, &options)
	if err != nil {
		return false, err
	}
	v, signature, err := k.parseEnvelope("signature", options.getEncoding(), text)
	if err != nil {
		return false, err
	}
	signer, err := k.record.loadSigner(v, options.Context)
	switch key := signer.(type) {
	case ed25519.PrivateKey:
		return ed25519.Verify(key.Public().(ed25519.PublicKey), message, signature), nil
	case *ecdsa.PrivateKey:
		if !options.IsJWS {
			return ecdsa.VerifyASN1(&key.PublicKey, message, signature), nil
		}
		scalarBytes := countScalarBytes(key)
		return len(signature) == 2*scalarBytes && ecdsa.Verify(&key.PublicKey, message,
			new(big.Int).SetBytes(signature[:scalarBytes]), new(big.Int).SetBytes(signature[scalarBytes:])), nil
	case *rsa.PrivateKey:
		if options.IsPKCS1v15 {
			return rsa.VerifyPKCS1v15(&key.PublicKey, options.Hash, message, signature) == nil, nil
		}
		pssOptions := &rsa.PSSOptions{SaltLength: options.SaltLength}
		return rsa.VerifyPSS(&key.PublicKey, options.Hash, message, signature, pssOptions) == nil, nil
	}
	return false, err
}

// FormatPublicKey returns the public key of a version of a signing key: base64 for Ed25519, and otherwise PEM. It also
// returns Vault's name of the algorithm. A derived key has no public key without a context.
func (k *Key) FormatPublicKey(number int, context []byte) (text, algorithm string, err error) {
	spec := k.record.Spec
	if spec.IsDerived && len(context) == 0 {
		return "", spec.Type, nil
	}
	signer, err := spec.loadSigner(k.getVersion(number), context)
	if err != nil {
		return "", "", err
	}
	algorithm = spec.Type
	switch key := signer.Public().(type) {
	case ed25519.PublicKey:
		return base64.StdEncoding.EncodeToString(key), algorithm, nil
	case *ecdsa.PublicKey:
		algorithm = key.Params().Name
	}
	encoded, err := x509.MarshalPKIXPublicKey(signer.Public())
	return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})), algorithm, err
}

func (v *version) computeHMAC(hash crypto.Hash, input []byte) ([]byte, error) {
	if hash == 0 {
		return nil, errors.New("the hash algorithm none is not supported for an HMAC")
	}
	mac := hmac.New(hash.New, v.HMACKey)
	mac.Write(input)
	return mac.Sum(nil), nil
}

// AppendHMAC authenticates input under requestedVersion, or the latest for 0. Every key type has an HMAC key.
func (k *Key) AppendHMAC(destination, input []byte, requestedVersion int, hash crypto.Hash) ([]byte, error) {
	number, v, err := k.selectVersion(requestedVersion)
	if err != nil {
		return nil, err
	}
	tag, err := v.computeHMAC(hash, input)
	return appendEnvelope(destination, number, base64.StdEncoding, tag), err
}

// VerifyHMAC is VerifySignature for a result of AppendHMAC.
func (k *Key) VerifyHMAC(input, text []byte, hash crypto.Hash) (bool, error) {
	v, tag, err := k.parseEnvelope("HMAC", base64.StdEncoding, text)
	if err != nil {
		return false, err
	}
	expected, err := v.computeHMAC(hash, input)
	return err == nil && hmac.Equal(tag, expected), err
}
