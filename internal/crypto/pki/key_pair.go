package pki

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
)

// ErrInvalidKeyPair reports PEM data that does not hold a private key with its certificate.
var ErrInvalidKeyPair = errors.New("invalid key pair")

// KeyPair is a private key and its certificate chain. They are stored in one PEM file, so that one
// rename replaces both.
type KeyPair struct {
	redact.Marker
	PrivateKey crypto.Signer
	Chain      *wire.CertificateChain
}

// EncodeChain returns a chain as PEM CERTIFICATE blocks, leaf first.
func EncodeChain(chain *wire.CertificateChain) []byte {
	var encoded []byte
	for _, der := range chain.GetCertificates() {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: der})...)
	}
	return encoded
}

// DecodeChain returns the CERTIFICATE blocks of PEM data, without parsing them.
func DecodeChain(encoded []byte) (*wire.CertificateChain, error) {
	certificates := findBlocks(encoded, certificateBlockType)
	if count := len(certificates); count == 0 || count > wire.MaxChainLength {
		return nil, fmt.Errorf("%w: %d PEM %s blocks, expected 1 to %d", ErrMalformedChain, count, certificateBlockType, wire.MaxChainLength)
	}
	return &wire.CertificateChain{Certificates: certificates}, nil
}

// Encode returns the chain followed by the PKCS #8 private key, as PEM.
func (p KeyPair) Encode() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(p.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidKeyPair, err)
	}
	return append(EncodeChain(p.Chain), pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: der})...), nil
}

// DecodeKeyPair is the inverse of KeyPair.Encode. It checks that the first certificate is for the
// private key, and does not verify the chain.
func DecodeKeyPair(encoded []byte) (KeyPair, error) {
	chain, err := DecodeChain(encoded)
	if err != nil {
		return KeyPair{}, fmt.Errorf("%w: %w", ErrInvalidKeyPair, err)
	}
	keys := findBlocks(encoded, privateKeyBlockType)
	if len(keys) != 1 {
		return KeyPair{}, fmt.Errorf("%w: %d PEM %s blocks, expected 1", ErrInvalidKeyPair, len(keys), privateKeyBlockType)
	}
	key, err := x509.ParsePKCS8PrivateKey(keys[0])
	if err != nil {
		return KeyPair{}, fmt.Errorf("%w: the private key is not in PKCS #8 format", ErrInvalidKeyPair)
	}
	privateKey, canSign := key.(crypto.Signer)
	if !canSign {
		return KeyPair{}, fmt.Errorf("%w: %w", ErrInvalidKeyPair, signature.ErrUnsupportedKey)
	}
	pair := KeyPair{PrivateKey: privateKey, Chain: chain}
	if _, err := pair.parseFirstCertificate(); err != nil {
		return KeyPair{}, err
	}
	return pair, nil
}

func (p KeyPair) parseFirstCertificate() (*x509.Certificate, error) {
	if len(p.Chain.GetCertificates()) == 0 {
		return nil, fmt.Errorf("%w: no certificate", ErrInvalidKeyPair)
	}
	certificate, err := x509.ParseCertificate(p.Chain.Certificates[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidKeyPair, err)
	}
	certifiedKey, certifiedErr := signature.EncodePublicKey(certificate.PublicKey)
	ownKey, ownErr := signature.EncodePublicKey(p.PrivateKey.Public())
	if err := errors.Join(certifiedErr, ownErr); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidKeyPair, err)
	}
	if !bytes.Equal(certifiedKey, ownKey) {
		return nil, fmt.Errorf("%w: the first certificate is for another key", ErrInvalidKeyPair)
	}
	return certificate, nil
}

func findBlocks(encoded []byte, blockType string) [][]byte {
	var contents [][]byte
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			contents = append(contents, block.Bytes)
		}
	}
	return contents
}
