package leafca

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

// Authority is a CA with its private key.
type Authority struct {
	redact.Marker
	// Chain starts with the CA's own certificate. Each later one has signed its predecessor.
	Chain []*x509.Certificate
	key   crypto.Signer
}

// ParseAuthority parses PEM with a private key, its CA certificate, and that certificate's issuers in order.
func ParseAuthority(bundle []byte) (*Authority, error) {
	var keys []*pem.Block
	var chain [][]byte
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			chain = append(chain, block.Bytes)
		} else if strings.HasSuffix(block.Type, "PRIVATE KEY") {
			keys = append(keys, block)
		}
	}
	if len(keys) != 1 || len(chain) == 0 {
		return nil, fmt.Errorf("expected a CA's private key and its certificate chain in PEM: key_count=%d "+
			"certificate_count=%d", len(keys), len(chain))
	}
	authority := &Authority{key: parsePrivateKey(keys[0])}
	if authority.key == nil {
		return nil, errors.New("expected an unencrypted private key for signatures, in PKCS #8, PKCS #1 or SEC 1")
	}
	for index, encoded := range chain {
		certificate, err := x509.ParseCertificate(encoded)
		if err == nil && index > 0 {
			err = authority.Chain[index-1].CheckSignatureFrom(certificate)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate %d of the CA's chain: %w", index+1, err)
		}
		// In the path of a leaf, each certificate before this one is an intermediate.
		canSign := certificate.IsCA && (certificate.KeyUsage == 0 || certificate.KeyUsage&x509.KeyUsageCertSign != 0)
		if !canSign || (certificate.MaxPathLen >= 0 && certificate.MaxPathLen < index) {
			return nil, fmt.Errorf("certificate %d of the chain is no CA, or permits fewer than %d intermediates",
				index+1, index)
		}
		authority.Chain = append(authority.Chain, certificate)
	}
	publicKey := authority.key.Public().(interface {
		Equal(other crypto.PublicKey) bool
	}) // Each standard key has it.
	if !publicKey.Equal(authority.Chain[0].PublicKey) {
		return nil, errors.New("the private key does not match the first certificate")
	}
	return authority, nil
}

// parsePrivateKey is the inverse of EncodePrivateKey. It returns nil for an invalid block.
func parsePrivateKey(block *pem.Block) crypto.Signer {
	var key any
	var err error
	switch block.Type {
	case "RSA PRIVATE KEY":
		key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
	case "EC PRIVATE KEY":
		key, err = x509.ParseECPrivateKey(block.Bytes)
	default:
		key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
	}
	if signer, isSigner := key.(crypto.Signer); isSigner && err == nil {
		return signer
	}
	return nil
}

// GetExpiryTime returns the earliest expiry in the chain.
func (a *Authority) GetExpiryTime() time.Time {
	earliest := a.Chain[0].NotAfter
	for _, certificate := range a.Chain {
		if certificate.NotAfter.Before(earliest) {
			earliest = certificate.NotAfter
		}
	}
	return earliest
}

// GenerateIntermediateRequest returns, in PEM, a private key and its CSR. The key is RSA only if that of parent is, so
// that it suits the same clients.
func GenerateIntermediateRequest(parent *x509.Certificate, commonName string) (keyPEM, csrPEM []byte, err error) {
	keyType, keyBits := "ec", 256
	if _, isRSA := parent.PublicKey.(*rsa.PublicKey); isRSA {
		keyType, keyBits = "rsa", 3072
	}
	key, err := generateKey(keyType, keyBits)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: commonName}}
	csr, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	if err != nil {
		return nil, nil, err
	}
	block, err := EncodePrivateKey(key, true)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(block), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: csr}), nil
}
