package leafca

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// maxCSRKeyBits bounds the work of verifying a CSR.
const maxCSRKeyBits = 8192

var curvesByBits = map[int]elliptic.Curve{256: elliptic.P256(), 384: elliptic.P384(), 521: elliptic.P521()}

// Request describes one certificate.
type Request struct {
	Names
	// TTL is 0 for the role's default.
	TTL time.Duration
	// CSR, in PEM, supplies the public key. If it is empty, Issue generates a key.
	CSR string
}

// Leaf is the result of Issue. PrivateKey is nil for a request with a CSR.
type Leaf struct {
	Certificate *x509.Certificate
	PrivateKey  crypto.Signer
	Warnings    []string
}

// Issue returns a certificate for request, or an error that names what role does not allow.
func (a *Authority) Issue(role *Role, request Request, now time.Time) (leaf Leaf, err error) {
	var publicKey crypto.PublicKey
	if request.CSR != "" {
		csr, err := role.parseCSR(request.CSR)
		if err != nil {
			return Leaf{}, err
		}
		var dropsName bool
		if request.Names, dropsName, err = role.mergeCSR(request.Names, csr); err != nil {
			return Leaf{}, err
		}
		if publicKey = csr.PublicKey; dropsName {
			leaf.Warnings = append(leaf.Warnings, "The role takes the names from the CSR, which lacks a requested one.")
		}
	}
	template := &x509.Certificate{
		NotBefore: now.Add(-time.Duration(role.NotBeforeDuration)), BasicConstraintsValid: role.HasBasicConstraints,
	}
	template.KeyUsage, template.ExtKeyUsage, err = role.listUsages()
	if err := cmp.Or(err, role.addNames(template, request.Names)); err != nil {
		return Leaf{}, err
	}
	ttl := cmp.Or(request.TTL, min(cmp.Or(time.Duration(role.TTL), role.GetMaxTTL()), role.GetMaxTTL()))
	remaining := a.GetExpiryTime().Sub(now)
	if remaining <= 0 {
		return Leaf{}, fmt.Errorf("the CA's chain expired at %s", a.GetExpiryTime().Format(time.RFC3339))
	}
	if limit := min(role.GetMaxTTL(), remaining); ttl > limit {
		leaf.Warnings = append(leaf.Warnings, fmt.Sprintf("The TTL %s is shortened to %s, by the role's max_ttl or the "+
			"CA's expiry.", ttl, limit.Truncate(time.Second)))
		ttl = limit
	}
	if template.NotAfter = now.Add(ttl); publicKey == nil {
		if leaf.PrivateKey, err = generateKey(role.KeyType, role.KeyBits); err != nil {
			return Leaf{}, err
		}
		publicKey = leaf.PrivateKey.Public()
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.Chain[0], publicKey, a.key)
	if err == nil {
		leaf.Certificate, err = x509.ParseCertificate(encoded)
	}
	return leaf, err
}

// parseCSR returns a CSR whose signature is valid, and whose key the role allows.
func (r *Role) parseCSR(text string) (*x509.CertificateRequest, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("csr contains no PEM block")
	}
	csr, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, errors.New("csr is not a valid certificate request")
	}
	keyType, keyBits := "", 0
	switch key := csr.PublicKey.(type) {
	case *rsa.PublicKey:
		keyType, keyBits = "rsa", key.N.BitLen()
	case *ecdsa.PublicKey:
		keyType, keyBits = "ec", key.Params().BitSize
	case ed25519.PublicKey:
		keyType = "ed25519"
	}
	if keyType == "" || (keyType != r.KeyType && r.KeyType != "any") {
		return nil, fmt.Errorf("role requires keys of type %s, but the CSR has %s", r.KeyType, csr.PublicKeyAlgorithm)
	}
	if minBits := max(r.KeyBits, keyBitsByType[keyType][0]); keyBits < minBits || keyBits > maxCSRKeyBits {
		return nil, fmt.Errorf("the CSR's key has %d bits, expected %d to %d", keyBits, minBits, maxCSRKeyBits)
	}
	if err := csr.CheckSignature(); err != nil {
		return nil, fmt.Errorf("the CSR's signature is invalid: %w", err)
	}
	return csr, nil
}

func generateKey(keyType string, keyBits int) (crypto.Signer, error) {
	switch keyType {
	case "rsa":
		return rsa.GenerateKey(rand.Reader, keyBits)
	case "ec":
		return ecdsa.GenerateKey(curvesByBits[keyBits], rand.Reader)
	case "ed25519":
		_, key, err := ed25519.GenerateKey(rand.Reader)
		return key, err
	}
	return nil, fmt.Errorf("a role with key_type=%s only signs CSRs", keyType)
}

// EncodePrivateKey returns key in PKCS #8 if isPKCS8 is set or it is Ed25519, and otherwise in PKCS #1 or SEC 1.
func EncodePrivateKey(key crypto.Signer, isPKCS8 bool) (block *pem.Block, err error) {
	block = &pem.Block{Type: "PRIVATE KEY"}
	if rsaKey, isRSA := key.(*rsa.PrivateKey); isRSA && !isPKCS8 {
		block.Type, block.Bytes = "RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey)
	} else if ecdsaKey, isECDSA := key.(*ecdsa.PrivateKey); isECDSA && !isPKCS8 {
		block.Type = "EC PRIVATE KEY"
		block.Bytes, err = x509.MarshalECPrivateKey(ecdsaKey)
	} else {
		block.Bytes, err = x509.MarshalPKCS8PrivateKey(key)
	}
	return block, err
}
