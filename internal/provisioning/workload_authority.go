package provisioning

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/pki"
)

// SignWorkloadAuthority writes the certificate of an external CA to outputPath, which must not exist.
// requestPath holds that CA's PEM certificate signing request.
func SignWorkloadAuthority(rootPath, requestPath, outputPath string, now time.Time, lifetime time.Duration) error {
	if lifetime <= 0 || lifetime > rootLifetime {
		return fmt.Errorf("%w: lifetime is %s, expected more than 0 and at most %s", ErrInvalidOptions, lifetime, rootLifetime)
	}
	root, err := config.LoadAuthority(rootPath)
	if err != nil {
		return err
	}
	request, err := config.LoadFile(requestPath, func(content []byte) (*x509.CertificateRequest, error) {
		for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
			if strings.HasSuffix(block.Type, "CERTIFICATE REQUEST") { // Windows writes NEW CERTIFICATE REQUEST.
				return x509.ParseCertificateRequest(block.Bytes)
			}
		}
		return nil, fmt.Errorf("%w: no PEM CERTIFICATE REQUEST block", ErrInvalidOptions)
	})
	if err != nil {
		return err
	}
	chain, err := root.SignWorkloadAuthority(request, pki.NewValidity(now, lifetime, MaxCreationSpread))
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidOptions, requestPath, err)
	}
	return config.CreateFile(outputPath, pki.EncodeChain(chain))
}
