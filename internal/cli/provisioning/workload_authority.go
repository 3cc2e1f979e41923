package provisioning

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// SignWorkloadAuthority writes the certificate of an external CA to outputPath, which must not exist.
// requestPath holds that CA's certificate signing request, as PEM or DER.
func SignWorkloadAuthority(rootPath, requestPath, outputPath string, now time.Time, lifetime time.Duration) error {
	if lifetime <= 0 || lifetime > rootLifetime {
		return fmt.Errorf("%w: lifetime is %s, expected more than 0 and at most %s", ErrInvalidOptions, lifetime, rootLifetime)
	}
	root, err := GetKeyDecrypter().LoadAuthority(rootPath)
	if err != nil {
		return err
	}
	request, err := config.LoadFile(requestPath, parseCertificateRequest)
	if err != nil {
		return err
	}
	chain, err := root.SignWorkloadAuthority(request, pki.NewValidity(now, lifetime, MaxCreationSpread))
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidOptions, requestPath, err)
	}
	return config.CreateFile(outputPath, pki.EncodeChain(chain))
}

func parseCertificateRequest(content []byte) (*x509.CertificateRequest, error) {
	text, err := config.DecodeText(content)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if strings.HasSuffix(block.Type, "CERTIFICATE REQUEST") { // Windows writes NEW CERTIFICATE REQUEST.
			return x509.ParseCertificateRequest(block.Bytes)
		}
	}
	request, err := x509.ParseCertificateRequest(content)
	if err != nil {
		return nil, errors.New("expected a certificate signing request, as DER or a PEM CERTIFICATE REQUEST block")
	}
	return request, nil
}
